#include "index/ivf/planning/hit_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "index/ivf/format/list_directory.h"

namespace lockstep::index {
namespace {

// The key of a cell is its mean plus this many deviations, near which a selection ends.
constexpr float kKeyDeviationCount = 3;
// Bins have equal widths up to about this many deviations from the best key, and then grow
// geometrically.
constexpr float kLinearDeviationCount = 2;
// Lists that are more deviations from a score are alike.
constexpr float kMinDistance = -0.9F;
constexpr float kMaxDistance = 11;
// Lists that are farther than about 8 deviations are ordered by bin: each has this probability
// more, and the next one this part of it.
constexpr float kFirstTieBreaker = 0x1p-48F;
constexpr float kTieBreakerFactor = 0.7F;
// In rows: what a cell costs besides its rows, such as the rest of a block and the first cache
// miss.
constexpr float kCellCost = 48;
// Of PredictScore. A step is at most a factor times the last one.
constexpr int kNewtonStepCount = 5;
constexpr int kMaxSolverStepCount = 60;
constexpr float kMaxNewtonStepFactor = 8;
constexpr float kStepFactor = 4;
// A result may have this many times the count, unless it is extrapolated.
constexpr float kMaxCountRatio = 1.25F;
// Below this distance, or with fewer of the hits in the lists' tails, the lists may lack the rows
// that an extrapolation expects.
constexpr float kMinSmoothDistance = 1;
constexpr float kMinSmoothFraction = 0.9F;
// Below and above every hit probability. Densities are bisected by their bits.
constexpr float kMinDensity = 0x1p-80F;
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

// The derivative of the tail's negated logarithm.
float GetTailSlope(float distance) { return 0.8F + 0.76F * distance; }

// Converts the distribution of a cell's products with its rows' directions to that of the scores of
// one class in each band, in the unit of the profile.
struct ClassTerms {
  [[gnu::always_inline]] ClassTerms(const BandProfile::NormClass& rows, float alpha,
                                    float tail_factor = 1)
      : norms(LoadFloats(rows.mean_norms.data())),
        biases(alpha * LoadFloats(rows.mean_biases.data())) {
    const float factor = tail_factor * tail_factor;
    constants = factor * alpha * alpha * LoadFloats(rows.bias_variances.data());
    mean_weights = 2 * factor * alpha * LoadFloats(rows.covariances.data());
    square_weights = factor * LoadFloats(rows.norm_variances.data());
    variance_weights = square_weights + factor * norms * norms;
    // Rounding cannot make a variance negative then.
    constants = constants * 1.0001F + 1e-30F;
    square_weights *= 1.0001F;
  }

  [[gnu::always_inline]] Floats ComputeMeans(float mean) const { return biases + mean * norms; }
  [[gnu::always_inline]] Floats ComputeVariances(float mean, float variance) const {
    return constants + mean * (mean_weights + mean * square_weights) + variance * variance_weights;
  }

  Floats norms;
  Floats biases;
  Floats constants;
  Floats mean_weights;
  Floats square_weights;
  Floats variance_weights;
};

}  // namespace

void HitModel::StartQuery(InstructionSet instruction_set, const Quantizer& quantizer,
                          const QueryTerms& query,
                          std::span<const std::span<const BandValues>> list_sizes,
                          float row_fraction, float spread_factor) {
  thread_local CellDistributions cells;
  quantizer.GetCentroidTable().ScoreCells(instruction_set, query, cells);
  instruction_set_ = instruction_set;
  model_ = &quantizer.GetModel();
  centroids_ = &quantizer.GetCentroidTable();
  query_ = &query;
  class_count_ = std::ranges::count_if(
      model_->profile.classes, [](const auto& rows) { return rows.fractions != BandValues(); });
  origin_ = cells.origin;
  unit_ = cells.unit * model_->profile.unit;
  alpha_ = query.alpha;
  centroid_distance_ = cells.distance;
  enclosing_cell_ = cells.enclosing_cell;
  row_fraction_ = row_fraction;
  scanned_row_count_ = 0;
  unreachable_cells_.clear();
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
  bin_positions_.fill(0);
  row_count_ = 0;
  for (uint8_t index = 0; index < kMaxBinCount; ++index) {
    const float row_count = SumLanes(row_counts[index]);
    if (row_count == 0) continue;
    row_count_ += row_count;
    bin_positions_[index] = static_cast<uint8_t>(bins_.size());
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

HitModel::Prediction HitModel::PredictHits(float score, Offsets offsets, float tail_factor) {
  const float scanned_score = (score - origin_ - offsets.scanned) / unit_;
  const float unscanned_score = (score - origin_ - offsets.unscanned) / unit_;
  return CallVectorized(instruction_set_, [&] {
    // The loops over the bins have few enough live vectors for the registers of AVX2.
    std::array<Floats, kMaxBinCount> required_scores;
    float tie_breaker = kFirstTieBreaker;
    for (size_t i = 0; i < bins_.size(); ++i, tie_breaker *= kTieBreakerFactor) {
      bins_[i].probabilities = tie_breaker;
      required_scores[i] = GetLanes(bins_[i].scanned_bands) ? scanned_score : unscanned_score;
    }
    Floats tail_counts = 0;
    Floats precision_sums = 0;
    Floats distance_sums = 0;
    Floats deviation_sums = 0;
    for (const BandProfile::NormClass& rows :
         std::span(model_->profile.classes).first(class_count_)) {
      const ClassTerms terms(rows, alpha_, tail_factor);
      Floats class_deviations = 0;
      for (size_t i = 0; i < bins_.size(); ++i) {
        Bin& bin = bins_[i];
        const Floats precisions =
            ApproximateInverseRoot(terms.ComputeVariances(bin.mean, bin.variance));
        const Floats distances =
            ClampLanes((required_scores[i] - terms.ComputeMeans(bin.mean)) * precisions,
                       kMinDistance, kMaxDistance);
        const Floats probabilities = ApproximateTail(distances) * LoadFloats(rows.fractions.data());
        bin.probabilities += probabilities;
        // The rows of a list that is far above the score do not depend on it.
        const Floats counts = distances > kMinDistance ? probabilities * bin.row_counts : 0;
        const Floats weights = counts * precisions;
        tail_counts += counts;
        precision_sums += weights;
        distance_sums += weights * distances;
        class_deviations += weights * bin.deviation;
      }
      deviation_sums += class_deviations * terms.norms;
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
    const float distance = SumLanes(distance_sums) / precision_sum;
    return Prediction{
        .score = score,
        .scanned_hit_count = row_fraction_ * SumLanes(scanned),
        .unscanned_hit_count = row_fraction_ * SumLanes(unscanned),
        .deviation = unit_ * (SumLanes(deviation_sums) / precision_sum),
        .slope = GetTailSlope(std::max(distance, 0.0F)) * precision_sum / hit_count / unit_,
        .distance = SumLanes(tail_counts) > kMinSmoothFraction * hit_count ? distance : 0};
  });
}

HitModel::Prediction HitModel::GuessScore(Offsets offsets) {
  const float score = CallVectorized(instruction_set_, [&] {
    const Bin& bin = bins_.front();
    const ClassTerms terms(model_->profile.classes[0], alpha_);
    const Floats scores = terms.ComputeMeans(bin.mean);
    return __builtin_reduce_max(bin.row_counts > 0 ? scores : -kInfinity);
  });
  return PredictHits(origin_ + std::max(offsets.scanned, offsets.unscanned) + unit_ * score,
                     offsets);
}

// Newton's method on the logarithm of the count, whose last step needs no evaluation where that is
// smooth. Tight clusters make it a step function, for which the steps grow until they enclose the
// result, and then bisect.
HitModel::Prediction HitModel::PredictScore(float hit_count, Offsets offsets,
                                            const Prediction* start) {
  const float row_count = offsets.unscanned > -kInfinity ? row_count_ : scanned_row_count_;
  if (hit_count * kMaxCountRatio >= row_fraction_ * row_count)
    return PredictHits(kNoThreshold, offsets);
  Prediction last = start != nullptr ? *start : GuessScore(offsets);
  float low = -kInfinity;
  float high = kInfinity;
  float step_size = 0;
  for (int step = 0; step < kMaxSolverStepCount; ++step) {
    const float ratio = hit_count / last.GetHitCount();
    const float growth = std::log(ratio);
    // The slope falls as the score does.
    const float curvature = 0.38F / std::pow(GetTailSlope(std::max(last.distance, 0.0F)), 2.0F);
    const float newton_size =
        std::abs(growth) / last.slope * std::clamp(1 + curvature * growth, 0.7F, 1.5F);
    if (last.distance >= kMinSmoothDistance && growth >= -1 && growth <= last.distance) {
      last.score -= std::copysign(newton_size, growth);
      last.distance -= growth / GetTailSlope(last.distance);
      last.slope /= 1 + 2 * curvature * growth;
      last.scanned_hit_count *= ratio;
      last.unscanned_hit_count *= ratio;
      return last;
    }
    if (ratio <= 1.02F && ratio * kMaxCountRatio >= 1) return last;
    (ratio > 1 ? high : low) = last.score;
    const float scale = std::max(step_size, last.deviation + 1e-6F * std::abs(last.score) + 1e-37F);
    step_size = step >= kNewtonStepCount ? kStepFactor * scale
                                         : std::min(kMaxNewtonStepFactor * scale, newton_size);
    float score = last.score + (ratio > 1 ? -step_size : step_size);
    if (!(score > low && score < high)) score = low / 2 + high / 2;
    if (score > low && score < high) {
      last = PredictHits(score, offsets);
    } else if (std::isfinite(high - low)) {
      break;
    }
  }
  return PredictHits(low > kNoThreshold ? low : kNoThreshold, offsets);
}

bool HitModel::HasHitsInOuterHalf(std::span<const uint32_t> list_keys, float max_hit_count) const {
  thread_local std::vector<float> probabilities;
  probabilities.clear();
  for (const uint32_t key : list_keys) {
    if (key / kBandCount >= model_->GetCellCount()) continue;
    const Bin& bin = bins_[bin_positions_[bin_indexes_[key / kBandCount]]];
    probabilities.push_back(bin.probabilities[key % kBandCount]);
  }
  if (static_cast<float>(probabilities.size()) <= max_hit_count) return false;
  const auto last = probabilities.begin() + static_cast<ptrdiff_t>(max_hit_count);
  std::ranges::nth_element(probabilities, last);
  return CallVectorized(instruction_set_, [&] {
    Floats row_counts = 0;
    for (const Bin& bin : bins_)
      row_counts +=
          (GetLanes(bin.scanned_bands) & (bin.probabilities <= *last)) ? bin.row_counts : 0;
    return 2 * SumLanes(row_counts) <= scanned_row_count_;
  });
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

[[gnu::always_inline]] inline Integers HitModel::FindReachableBands(float bound,
                                                                    float score) const {
  Integers lanes = 0;
  for (const BandProfile::NormClass& rows :
       std::span(model_->profile.classes).first(class_count_)) {
    const ClassTerms terms(rows, alpha_, kClassDeviationCount);
    const Floats scores =
        terms.ComputeMeans(bound) + __builtin_elementwise_sqrt(terms.ComputeVariances(bound, 0));
    lanes |= (LoadFloats(rows.fractions.data()) > 0) & ~(scores < score / model_->profile.unit);
  }
  return lanes;
}

float HitModel::SelectEnclosingCell(float score) {
  if (!enclosing_cell_.has_value() || bins_.empty()) return 0;
  const uint8_t index = bin_indexes_[*enclosing_cell_];
  Bin& bin = bins_[bin_positions_[index]];
  if (bin.index != index) return 0;
  return CallVectorized(instruction_set_,
                        [&] { return MarkScanned(bin, FindReachableBands(query_->norm, score)); });
}

float HitModel::SelectReachableLists(size_t cell_count, float max_row_count, float score) {
  thread_local std::vector<float> cell_bounds;
  centroids_->FindUpperBounds(instruction_set_, *query_, cell_bounds);
  std::array<float, kMaxBinCount> bounds;
  bounds.fill(-kInfinity);
  unreachable_cells_.clear();
  for (size_t cell = 0; cell < model_->GetCellCount(); ++cell)
    bounds[bin_indexes_[cell]] = std::max(bounds[bin_indexes_[cell]], cell_bounds[cell]);
  return CallVectorized(instruction_set_, [&] {
    float row_count = 0;
    size_t visited_count = 0;
    for (Bin& bin : bins_) {
      if (visited_count >= cell_count || row_count >= max_row_count) break;
      visited_count += static_cast<size_t>(bin.cell_count);
      row_count += MarkScanned(bin, FindReachableBands(bounds[bin.index], score));
    }
    // A bin has the bound of its widest cell. The score only rises, so no pass needs the others.
    for (size_t cell = 0; cell_count == SIZE_MAX && cell < model_->GetCellCount(); ++cell) {
      if (GetLaneBits(FindReachableBands(cell_bounds[cell], score)) == 0)
        unreachable_cells_.push_back(cell);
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
  if (unreachable_cells_.empty()) return;
  std::erase_if(cells, [&](const CellSelection& selection) {
    return std::ranges::binary_search(unreachable_cells_, selection.cell);
  });
}

}  // namespace lockstep::index
