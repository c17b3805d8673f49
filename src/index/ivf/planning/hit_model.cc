#include "index/ivf/planning/hit_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "index/ivf/format/list_directory.h"

namespace lockstep::index {
namespace {

// The cells that are ranked first, and the factor of each later step.
constexpr size_t kFirstRankedCellCount = 80;
constexpr size_t kRankingGrowthFactor = 5;
// The unranked cells may have this part of a prediction's hits, and of a goal's missed ones.
constexpr float kMaxUnrankedHitFraction = 0.05F;
constexpr float kMaxUnrankedMissFraction = 0.5F;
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
                          std::span<const std::span<const BandValues>> list_sizes, float row_count,
                          float row_fraction, float spread_factor) {
  instruction_set_ = instruction_set;
  model_ = &quantizer.GetModel();
  centroids_ = &quantizer.GetCentroidTable();
  query_ = &query;
  list_sizes_ = list_sizes;
  spread_factor_ = spread_factor;
  class_count_ = std::ranges::count_if(
      model_->profile.classes, [](const auto& rows) { return rows.fractions != BandValues(); });
  alpha_ = query.alpha;
  row_fraction_ = row_fraction;
  row_count_ = row_count;
  if (cells_.size() > kMaxUnrankedCellCount) {
    cells_ = std::vector<CellSelection>();
    bin_indexes_ = std::vector<uint8_t>();
  }
  cells_.clear();
  ranked_cells_.clear();
  unreachable_cells_.clear();
  RankCells(kFirstRankedCellCount);
}

[[gnu::always_inline]] inline float HitModel::MarkScanned(Bin& bin, const Integers& lanes) {
  const float row_count = SumLanes((lanes & ~GetLanes(bin.scanned_bands)) ? bin.row_counts : 0);
  scanned_bands_[bin.index] = bin.scanned_bands |= GetLaneBits(lanes);
  scanned_row_count_ += row_count;
  return row_count;
}

void HitModel::RankCells(size_t count) {
  thread_local CellDistributions distributions;
  std::vector<CellSelection> scanned_cells;
  for (size_t i = 0; i < cells_.size(); ++i) {
    cells_[i].bands |= scanned_bands_[bin_indexes_[i]];
    if (cells_[i].bands != 0) scanned_cells.push_back(cells_[i]);
  }
  requested_cell_count_ = count;
  centroids_->AddBestCells(instruction_set_, query_->vector, count, ranked_cells_);
  for (const std::span<const BandValues> sizes : list_sizes_) {
    for (const uint32_t cell : ranked_cells_) {
      __builtin_prefetch(&sizes[cell].front());
      __builtin_prefetch(&sizes[cell].back());
    }
  }
  centroids_->ScoreCells(instruction_set_, *query_, ranked_cells_, distributions);
  origin_ = distributions.origin;
  unit_ = distributions.unit * model_->profile.unit;
  centroid_distance_ = distributions.distance;
  enclosing_index_ = distributions.enclosing_index;
  cells_.resize(HasUnrankedCells() ? ranked_cells_.size() : model_->GetCellCount());
  for (uint32_t i = 0; i < cells_.size(); ++i)
    cells_[i] = {HasUnrankedCells() ? ranked_cells_[i] : i};
  CallVectorized(instruction_set_, [&] { FillBins(distributions); });
  scanned_row_count_ = 0;
  scanned_bands_.fill(0);
  if (scanned_cells.empty()) return;

  for (const CellSelection& cell : scanned_cells) cells_[FindCell(cell.cell)] = cell;
  MarkScannedBins();
}

void HitModel::AddScannedLists(std::span<const CellSelection> cells) {
  for (const CellSelection& cell : cells) {
    if (cell.cell == model_->GetOutlierCell()) continue;
    while (FindCell(cell.cell) == cells_.size())
      RankCells(kRankingGrowthFactor * std::max(requested_cell_count_, cells_.size()));
    cells_[FindCell(cell.cell)] = {cell.cell, cell.bands, cell.bands};
  }
  MarkScannedBins();
}

void HitModel::MarkScannedBins() {
  std::array<uint16_t, kMaxBinCount> unscanned_bands = {};
  for (size_t i = 0; i < cells_.size(); ++i) unscanned_bands[bin_indexes_[i]] |= ~cells_[i].bands;
  CallVectorized(instruction_set_, [&] {
    for (Bin& bin : bins_) MarkScanned(bin, ~GetLanes(unscanned_bands[bin.index]));
  });
}

void HitModel::RankMoreCells() {
  RankCells(kRankingGrowthFactor * std::max(requested_cell_count_, cells_.size()));
  PredictHits(last_score_, last_offsets_, last_tail_factor_);
}

size_t HitModel::FindCell(uint32_t cell) const {
  if (!HasUnrankedCells()) return std::min<size_t>(cell, cells_.size());
  const auto found = std::ranges::lower_bound(ranked_cells_, cell);
  return found != ranked_cells_.end() && *found == cell ? found - ranked_cells_.begin()
                                                        : cells_.size();
}

void HitModel::FillBins(const CellDistributions& cells) {
  const float key_factor = kKeyDeviationCount * spread_factor_;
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
  const std::span<const uint8_t> indexes = std::span(bin_indexes_).first(cells_.size());
  for (size_t cell = 0; cell < indexes.size(); ++cell) {
    const float gap = best_key - (cells.means[cell] + key_factor * cells.deviations[cell]);
    moments[indexes[cell]] += Moments{1, gap, gap * gap, cells.deviations[cell]};
  }
  for (const std::span<const BandValues> sizes : list_sizes_) {
    for (size_t cell = 0; cell < indexes.size(); ++cell)
      row_counts[indexes[cell]] += LoadFloats(sizes[cells_[cell].cell].data());
  }
  bins_.clear();
  bin_positions_.fill(0);
  ranked_row_count_ = 0;
  // Positive in the worse half of the ranked cells, if there are others.
  float outer_cell_count = -static_cast<float>(cells_.size()) / (HasUnrankedCells() ? 2 : 1);
  for (uint8_t index = 0; index < kMaxBinCount; ++index) {
    const float row_count = SumLanes(row_counts[index]);
    outer_cell_count += moments[index].x;
    if (row_count == 0) continue;
    ranked_row_count_ += row_count;
    bin_positions_[index] = static_cast<uint8_t>(bins_.size());
    const Moments means = moments[index] / moments[index].x;
    const float spread = spread_factor_ * means.w;
    bins_.push_back({.row_counts = row_counts[index],
                     .mean = best_key - means.y - key_factor * means.w,
                     .deviation = spread,
                     .variance = spread * spread + std::max(means.z - means.y * means.y, 0.0F) / 4,
                     .cell_count = moments[index].x,
                     .outer_fraction = std::clamp(outer_cell_count / moments[index].x, 0.0F, 1.0F),
                     .index = index});
  }
  if (!HasUnrankedCells()) row_count_ = ranked_row_count_;
}

HitModel::Prediction HitModel::PredictHits(float score, Offsets offsets, float tail_factor) {
  last_score_ = score;
  last_offsets_ = offsets;
  last_tail_factor_ = tail_factor;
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
    Floats unranked = 0;
    for (const Bin& bin : bins_) {
      const Floats hit_counts = bin.probabilities * bin.row_counts;
      const Integers lanes = GetLanes(bin.scanned_bands);
      scanned += lanes ? hit_counts : 0;
      unscanned += lanes ? 0 : hit_counts;
      unranked += bin.outer_fraction * hit_counts;
    }
    unranked_hit_count_ = offsets.unscanned > -kInfinity ? row_fraction_ * SumLanes(unranked) : 0;
    const float hit_count = SumLanes(scanned + unscanned) + 1e-37F;
    const float precision_sum = SumLanes(precision_sums) + 1e-37F;
    const float distance = SumLanes(distance_sums) / precision_sum;
    return Prediction{
        .score = score,
        .scanned_hit_count = row_fraction_ * SumLanes(scanned),
        .unscanned_hit_count = row_fraction_ * SumLanes(unscanned) + unranked_hit_count_,
        .deviation = unit_ * (SumLanes(deviation_sums) / precision_sum),
        .slope = GetTailSlope(std::max(distance, 0.0F)) * precision_sum / hit_count / unit_,
        .distance = SumLanes(tail_counts) > kMinSmoothFraction * hit_count ? distance : 0};
  });
}

HitModel::Prediction HitModel::EstimateInitialScore(Offsets offsets) {
  const float score = CallVectorized(instruction_set_, [&] {
    const Bin& bin = bins_.front();
    const ClassTerms terms(model_->profile.classes[0], alpha_);
    const Floats scores = terms.ComputeMeans(bin.mean);
    return __builtin_reduce_max(bin.row_counts > 0 ? scores : -kInfinity);
  });
  return PredictHits(origin_ + std::max(offsets.scanned, offsets.unscanned) + unit_ * score,
                     offsets);
}

HitModel::Prediction HitModel::PredictScore(float hit_count, Offsets offsets,
                                            const Prediction* start) {
  for (;; RankMoreCells()) {
    const Prediction prediction = SolveScore(hit_count, offsets, start);
    // Without the unranked cells, a second score is only lower than necessary.
    if (!HasUnrankedCells() || start != nullptr || offsets.unscanned == -kInfinity ||
        (prediction.score > kNoThreshold &&
         unranked_hit_count_ <= kMaxUnrankedHitFraction * hit_count)) {
      return prediction;
    }
  }
}

// Newton's method on the logarithm of the count, whose last step needs no evaluation where that is
// smooth. Tight clusters make it a step function, for which the steps grow until they enclose the
// result, and then bisect.
HitModel::Prediction HitModel::SolveScore(float hit_count, Offsets offsets,
                                          const Prediction* start) {
  const float row_count = offsets.unscanned > -kInfinity ? ranked_row_count_ : scanned_row_count_;
  if (hit_count * kMaxCountRatio >= row_fraction_ * row_count)
    return PredictHits(kNoThreshold, offsets);
  Prediction last = start != nullptr ? *start : EstimateInitialScore(offsets);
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
  if (bins_.empty()) return false;
  thread_local std::vector<float> probabilities;
  probabilities.clear();
  for (const uint32_t key : list_keys) {
    if (key / kBandCount >= model_->GetCellCount()) continue;
    const size_t index = FindCell(key / kBandCount);
    const Bin& bin =
        index < cells_.size() ? bins_[bin_positions_[bin_indexes_[index]]] : bins_.back();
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

float HitModel::SelectLists(const Goal& goal) {
  while (HasUnrankedCells() &&
         (2 * (scanned_row_count_ + goal.min_row_count) > ranked_row_count_ ||
          unranked_hit_count_ > kMaxUnrankedMissFraction * goal.max_missed_hit_count)) {
    RankMoreCells();
  }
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
      const float cost = goal.cell_cost * bin.cell_count;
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
  if (!enclosing_index_.has_value() || bins_.empty()) return 0;
  const uint8_t index = bin_indexes_[*enclosing_index_];
  Bin& bin = bins_[bin_positions_[index]];
  if (bin.index != index) return 0;
  return CallVectorized(instruction_set_,
                        [&] { return MarkScanned(bin, FindReachableBands(query_->norm, score)); });
}

float HitModel::SelectReachableLists(size_t cell_count, float max_row_count, float score) {
  thread_local std::vector<float> cell_bounds;
  if (cell_count == SIZE_MAX && HasUnrankedCells()) RankCells(SIZE_MAX);
  centroids_->FindUpperBounds(instruction_set_, *query_, ranked_cells_, cell_bounds);
  std::array<float, kMaxBinCount> bounds;
  bounds.fill(-kInfinity);
  unreachable_cells_.clear();
  for (size_t cell = 0; cell < cells_.size(); ++cell)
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
  thread_local std::vector<CellSelection> buffer;
  buffer.resize(std::max(buffer.size(), cells_.size()));
  CellSelection* output = buffer.data();
  const uint8_t* bin_index = bin_indexes_.data();
  for (CellSelection& cell : cells_) {
    const uint16_t old_bands = repeats_lists ? 0 : cell.scanned_bands;
    const uint16_t bands = cell.bands | scanned_bands_[*bin_index++];
    *output = {cell.cell, static_cast<uint16_t>(bands & ~old_bands), old_bands};
    output += bands != old_bands ? 1 : 0;
    cell.scanned_bands = bands;
  }
  cells.assign(buffer.data(), output);
  if (unreachable_cells_.empty()) return;
  std::erase_if(cells, [&](const CellSelection& selection) {
    return std::ranges::binary_search(unreachable_cells_, selection.cell);
  });
}

}  // namespace lockstep::index
