#include "index/ivf/planning/hit_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

namespace lockstep::index {
namespace {

// The key of a cell is its mean plus this many deviations, near which a selection ends.
constexpr float kKeyDeviationCount = 3;
// Bins have equal widths up to about this many deviations from the best key, and then grow
// geometrically.
constexpr float kLinearDeviationCount = 2;
// Lists that are more deviations from a score are alike.
constexpr float kMinDistance = -0.9F;
constexpr float kMaxDistance = 9;
// In rows: what a cell costs besides its rows, such as the rest of a block and the first cache
// miss.
constexpr float kCellCost = 48;
// Of PredictScore. A step is at most a factor times the last one.
constexpr int kNewtonStepCount = 5;
constexpr int kMaxSolverStepCount = 60;
constexpr float kMaxNewtonStepFactor = 8;
constexpr float kStepFactor = 4;
// Below and above every hit probability. Densities are bisected by their bits.
constexpr float kMinDensity = 0x1p-90F;
constexpr float kMaxDensity = 2;
constexpr int kDensityStepCount = 12;
// A class has no row that is more deviations from its mean norm and bias.
constexpr float kClassDeviationCount = 3;

constexpr float kInfinity = std::numeric_limits<float>::infinity();

[[gnu::always_inline]] inline Integers GetLanes(uint16_t bands) {
  constexpr Integers kBands = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return (Integers(1) << kBands & bands) != 0;
}

// The bits of a float are nearly linear in its logarithm. Unlike a processor's approximations,
// those below are the same for every instruction set.
[[gnu::always_inline]] inline Floats GetBits(const Floats& values) {
  return __builtin_convertvector(__builtin_bit_cast(Integers, values), Floats);
}

// Within 0.1%.
[[gnu::always_inline]] inline Floats ApproximateInverseRoot(const Floats& values) {
  const auto guess =
      __builtin_bit_cast(Floats, 0x5F1FFFF9 - (__builtin_bit_cast(Integers, values) >> 1));
  return guess * (1.6819139F - 0.70395225F * values * guess * guess);
}

// Returns the probability that a normal value is at least `distance` deviations above its mean,
// within 10% of it up to 3 deviations. `distance` is between kMinDistance and kMaxDistance.
[[gnu::always_inline]] inline Floats ApproximateTail(const Floats& distance) {
  constexpr float kOctave = 0x1p23F;
  const Floats bits =
      125.95F * kOctave -
      distance * (1.15F * kOctave + 0.55F * kOctave * (distance > 0 ? distance : 0));
  return __builtin_bit_cast(Floats, __builtin_convertvector(bits, Integers));
}

// Of the scores of a class in each band, in the unit of the profile.
struct ClassScores {
  Floats means;
  Floats variances;
};

// `mean` and `variance` are those of the products with the rows' directions.
[[gnu::always_inline]] inline ClassScores ComputeClassScores(const BandProfile::NormClass& rows,
                                                             float alpha, float mean,
                                                             float variance) {
  const Floats norms = LoadFloats(rows.mean_norms.data());
  const Floats terms = alpha * alpha * LoadFloats(rows.bias_variances.data()) +
                       2 * alpha * mean * LoadFloats(rows.covariances.data()) +
                       (mean * mean + variance) * LoadFloats(rows.norm_variances.data());
  return {alpha * LoadFloats(rows.mean_biases.data()) + mean * norms,
          ClampLanes(terms + variance * norms * norms, 1e-30F, 1e30F)};
}

}  // namespace

void HitModel::StartQuery(InstructionSet instruction_set, const Quantizer& quantizer,
                          const QueryTerms& query,
                          std::span<const std::span<const BandValues>> list_sizes,
                          float row_fraction, float spread_factor) {
  thread_local CellDistributions cells;
  quantizer.GetCentroidTable().ScoreCells(instruction_set, query, cells);
  instruction_set_ = instruction_set;
  model_ = &quantizer.GetModel();
  class_count_ = std::ranges::count_if(
      model_->profile.classes, [](const auto& rows) { return rows.fractions != BandValues(); });
  origin_ = cells.origin;
  unit_ = cells.unit * model_->profile.unit;
  alpha_ = query.alpha;
  query_norm_ = query.norm;
  centroid_distance_ = cells.distance;
  row_fraction_ = row_fraction;
  scanned_row_count_ = 0;
  CallVectorized(instruction_set, [&] { FillBins(cells, list_sizes, spread_factor); });
}

void HitModel::FillBins(const CellDistributions& cells,
                        std::span<const std::span<const BandValues>> list_sizes,
                        float spread_factor) {
  const float key_factor = kKeyDeviationCount * spread_factor;
  const auto load_keys = [&](size_t cell) {
    return LoadFloats(&cells.means[cell]) + key_factor * LoadFloats(&cells.deviations[cell]);
  };
  Floats best_keys = -kInfinity;
  Floats worst_keys = kInfinity;
  Floats best_deviations = 0;
  for (size_t cell = 0; cell < cells.means.size(); cell += kLaneCount) {
    const Floats keys = load_keys(cell);
    best_deviations = keys > best_keys ? LoadFloats(&cells.deviations[cell]) : best_deviations;
    best_keys = keys > best_keys ? keys : best_keys;
    worst_keys = keys < worst_keys ? keys : worst_keys;
  }
  const float best_key = __builtin_reduce_max(best_keys);
  const float key_range = best_key - __builtin_reduce_min(worst_keys);
  const float deviation = __builtin_reduce_max(best_keys == best_key ? best_deviations : 0);
  const float linear_range =
      std::max(kLinearDeviationCount * deviation, 1e-5F * key_range) + 1e-30F;
  const Floats first_bits = GetBits(linear_range);
  const Floats bin_factor = kMaxBinCount / (GetBits(linear_range + key_range) - first_bits + 256);
  bin_indexes_.resize(cells.means.size());
  for (size_t cell = 0; cell < cells.means.size(); cell += kLaneCount) {
    using Bytes = uint8_t __attribute__((ext_vector_type(kLaneCount)));
    const Floats positions = (GetBits(best_key - load_keys(cell) + linear_range) - first_bits);
    const Bytes indexes = __builtin_convertvector(
        __builtin_convertvector(ClampLanes(positions * bin_factor, 0, kMaxBinCount - 1), Integers),
        Bytes);
    std::memcpy(&bin_indexes_[cell], &indexes, sizeof(indexes));
  }

  // The number of cells, and the sums of their gaps below the best key, of the squared gaps and of
  // the deviations.
  using Moments = float __attribute__((ext_vector_type(4)));
  std::array<Moments, kMaxBinCount> moments = {};
  std::array<Floats, kMaxBinCount> row_counts = {};
  const std::span<const uint8_t> indexes = std::span(bin_indexes_).first(model_->GetCellCount());
  for (size_t cell = 0; cell < indexes.size(); ++cell) {
    const float gap = best_key - (cells.means[cell] + key_factor * cells.deviations[cell]);
    moments[indexes[cell]] += Moments{1, gap, gap * gap, cells.deviations[cell]};
  }
  for (const std::span<const BandValues> sizes : list_sizes) {
    for (size_t cell = 0; cell < indexes.size(); ++cell)
      row_counts[indexes[cell]] += LoadFloats(sizes[cell].data());
  }
  bins_.clear();
  row_count_ = 0;
  for (uint8_t index = 0; index < kMaxBinCount; ++index) {
    const float row_count = SumLanes(row_counts[index]);
    if (row_count == 0) continue;
    row_count_ += row_count;
    const Moments means = moments[index] / moments[index].x;
    const float spread = spread_factor * means.w;
    bins_.push_back({.row_counts = row_counts[index],
                     .mean = best_key - means.y - key_factor * means.w,
                     .deviation = spread,
                     .variance = spread * spread + std::max(means.z - means.y * means.y, 0.0F) / 4,
                     .cell_count = moments[index].x,
                     .index = index});
  }
}

bool HitModel::IsExhausted() const {
  return std::ranges::all_of(bins_, [](const Bin& bin) {
    return (GetLaneBits(bin.row_counts > 0) & ~bin.scanned_bands) == 0;
  });
}

HitModel::Prediction HitModel::PredictHits(float score, Offsets offsets, float tail_factor) {
  const float scanned_score = (score - origin_ - offsets.scanned) / unit_;
  const float unscanned_score = (score - origin_ - offsets.unscanned) / unit_;
  return CallVectorized(instruction_set_, [&] {
    for (Bin& bin : bins_) bin.probabilities = 0;
    Floats precision_sums = 0;
    Floats slope_sums = 0;
    Floats deviation_sums = 0;
    const float precision_factor = 1 / tail_factor;
    for (const BandProfile::NormClass& rows :
         std::span(model_->profile.classes).first(class_count_)) {
      for (Bin& bin : bins_) {
        const ClassScores scores = ComputeClassScores(rows, alpha_, bin.mean, bin.variance);
        const Floats precisions = ApproximateInverseRoot(scores.variances) * precision_factor;
        const Floats required = GetLanes(bin.scanned_bands) ? scanned_score : unscanned_score;
        const Floats distances =
            ClampLanes((required - scores.means) * precisions, kMinDistance, kMaxDistance);
        const Floats probabilities = ApproximateTail(distances) * LoadFloats(rows.fractions.data());
        bin.probabilities += probabilities;
        // The rows of a list that is far above the score do not depend on it.
        const Floats weights =
            distances > kMinDistance ? probabilities * bin.row_counts * precisions : 0;
        precision_sums += weights;
        slope_sums += weights * distances;
        deviation_sums += weights * LoadFloats(rows.mean_norms.data()) * bin.deviation;
      }
    }
    Floats scanned = 0;
    Floats unscanned = 0;
    for (const Bin& bin : bins_) {
      const Floats hit_counts = bin.probabilities * bin.row_counts;
      const Integers lanes = GetLanes(bin.scanned_bands);
      scanned += lanes ? hit_counts : 0;
      unscanned += lanes ? 0 : hit_counts;
    }
    const float hit_count = SumLanes(scanned + unscanned) + 1e-37F;
    const float precision_sum = SumLanes(precision_sums) + 1e-37F;
    return Prediction{
        .score = score,
        .scanned_hit_count = row_fraction_ * SumLanes(scanned),
        .unscanned_hit_count = row_fraction_ * SumLanes(unscanned),
        .deviation = unit_ * (SumLanes(deviation_sums) / precision_sum),
        .slope = (0.8F * precision_sum + 0.76F * SumLanes(slope_sums)) / hit_count / unit_};
  });
}

HitModel::Prediction HitModel::GuessScore(Offsets offsets) {
  const Bin& bin = bins_.front();
  const ClassScores scores =
      ComputeClassScores(model_->profile.classes[0], alpha_, bin.mean, bin.variance);
  const Floats deviations = __builtin_elementwise_sqrt(scores.variances);
  const float score =
      __builtin_reduce_max(bin.row_counts > 0 ? scores.means + deviations : -kInfinity);
  return PredictHits(origin_ + std::max(offsets.scanned, offsets.unscanned) + unit_ * score,
                     offsets);
}

// Newton's method on the logarithm of the count. Tight clusters make that a step function, for
// which the steps double until they enclose the result, and then bisect.
HitModel::Prediction HitModel::PredictScore(float hit_count, float max_ratio, Offsets offsets,
                                            const Prediction* start) {
  const float row_count = offsets.unscanned > -kInfinity ? row_count_ : scanned_row_count_;
  if (hit_count * max_ratio >= row_fraction_ * row_count) return PredictHits(kNoThreshold, offsets);
  const float target_count = hit_count * std::sqrt(max_ratio);
  Prediction last = start != nullptr ? *start : GuessScore(offsets);
  Prediction low = {.score = -kInfinity};
  float high = kInfinity;
  float step_size = 0;
  for (int step = 0; step < kMaxSolverStepCount; ++step) {
    const float count = last.GetHitCount();
    if (count >= hit_count && count <= max_ratio * hit_count) return last;
    if (count < hit_count) {
      high = last.score;
    } else {
      low = last;
    }
    const float newton_size = std::abs(std::log(count / target_count)) / last.slope;
    const float scale = std::max(step_size, last.deviation + 1e-6F * std::abs(last.score) + 1e-37F);
    step_size = step >= kNewtonStepCount ? kStepFactor * scale
                                         : std::min(kMaxNewtonStepFactor * scale, newton_size);
    float score = last.score + (count < hit_count ? -step_size : step_size);
    if (!(score > low.score && score < high)) score = low.score / 2 + high / 2;
    if (!(score > low.score && score < high)) {
      if (std::isfinite(high - low.score)) break;
      continue;
    }
    last = PredictHits(score, offsets);
  }
  return PredictHits(std::max(low.score, kNoThreshold), offsets);
}

[[gnu::always_inline]] inline float HitModel::MarkScanned(Bin& bin, const Integers& lanes) {
  const float row_count = SumLanes((lanes & ~GetLanes(bin.scanned_bands)) ? bin.row_counts : 0);
  bin.scanned_bands |= GetLaneBits(lanes);
  scanned_row_count_ += row_count;
  return row_count;
}

float HitModel::SelectLists(const Goal& goal) {
  return CallVectorized(instruction_set_, [&] {
    // Of the unscanned lists.
    struct Lists {
      Floats densities;
      Floats row_counts;
      Floats hit_counts;
    };
    std::array<Lists, kMaxBinCount> buffer;
    const std::span<Lists> bins = std::span(buffer).first(bins_.size());
    for (size_t i = 0; i < bins.size(); ++i) {
      const Bin& bin = bins_[i];
      const Floats rows = GetLanes(bin.scanned_bands) ? 0 : bin.row_counts;
      const Floats hits = rows * bin.probabilities;
      bins[i] = {bin.probabilities, rows, hits};
      if (bin.scanned_bands != 0) continue;
      // No list is denser than the best set of lists with the cost of their cells.
      const float cost = kCellCost * bin.cell_count;
      const Integers lanes = bin.probabilities >= __builtin_reduce_max(hits / (rows + cost));
      const float density = SumLanes(lanes ? hits : 0) / (SumLanes(lanes ? rows : 0) + cost);
      bins[i].densities = __builtin_elementwise_min(bin.probabilities, Floats(density));
    }
    const auto is_enough = [&](float density) {
      Floats rows = 0;
      Floats misses = 0;
      for (const Lists& lists : bins) {
        rows += lists.densities >= density ? lists.row_counts : 0;
        misses += lists.densities >= density ? 0 : lists.hit_counts;
      }
      const float row_count = SumLanes(rows);
      return row_count >= goal.min_row_count &&
             (row_count >= goal.max_row_count ||
              row_fraction_ * SumLanes(misses) <= goal.max_missed_hit_count);
    };
    if (is_enough(kMaxDensity)) return 0.0F;
    int32_t low = std::bit_cast<int32_t>(kMinDensity);
    int32_t high = std::bit_cast<int32_t>(kMaxDensity);
    float density = 0;
    for (int step = 0; step < kDensityStepCount; ++step) {
      const int32_t middle = low + (high - low) / 2;
      const bool is_low = is_enough(std::bit_cast<float>(middle));
      (is_low ? low : high) = middle;
      density = is_low ? std::bit_cast<float>(middle) : density;
    }
    float row_count = 0;
    for (size_t i = 0; i < bins.size(); ++i)
      row_count += MarkScanned(bins_[i], !(bins[i].densities < density));
    return row_count;
  });
}

float HitModel::SelectBestCells(size_t cell_count, float score) {
  return CallVectorized(instruction_set_, [&] {
    Integers lanes = class_count_ == 1 && model_->metric == Metric::kL2 ? -1 : 0;
    for (const BandProfile::NormClass& rows :
         std::span(model_->profile.classes).first(class_count_)) {
      const ClassScores scores = ComputeClassScores(rows, alpha_, query_norm_, 0);
      lanes |= scores.means + kClassDeviationCount * __builtin_elementwise_sqrt(scores.variances) >=
               (score - origin_) / unit_;
    }
    float row_count = 0;
    auto remaining_count = static_cast<float>(cell_count);
    for (Bin& bin : bins_) {
      if (remaining_count <= 0) break;
      row_count += MarkScanned(bin, lanes);
      remaining_count -= bin.cell_count;
    }
    return row_count;
  });
}

void HitModel::TakeSelection(bool repeats_lists, std::vector<CellSelection>& cells) {
  // By Bin::index, without a cell.
  std::array<CellSelection, kMaxBinCount> selections = {};
  size_t selected_count = 0;
  for (Bin& bin : bins_) {
    const uint16_t old_bands = repeats_lists ? 0 : bin.taken_bands;
    selections[bin.index] = {0, static_cast<uint16_t>(bin.scanned_bands & ~old_bands), old_bands};
    selected_count += bin.scanned_bands != old_bands ? static_cast<size_t>(bin.cell_count) : 0;
    bin.taken_bands = bin.scanned_bands;
  }
  cells.resize(selected_count);
  CellSelection* output = cells.data();
  for (uint32_t cell = 0; output != cells.data() + selected_count; ++cell) {
    const CellSelection& selection = selections[bin_indexes_[cell]];
    *output = {cell, selection.bands, selection.scanned_bands};
    output += selection.bands != 0 ? 1 : 0;
  }
}

}  // namespace lockstep::index
