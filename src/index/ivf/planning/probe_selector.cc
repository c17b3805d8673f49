#include "index/ivf/planning/probe_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "index/ivf/format/list_table.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {

namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// The ranking is approximate, so it lists this many times the cells that a search scans.
constexpr size_t kRankedCellsPerProbe = 3;
constexpr size_t kMinRankedCellCount = 128;
constexpr size_t kSampledCellCount = 48;
// The first round scans this fraction of a typical search, and at least this many rows per hit.
// Each later one multiplies the rows scanned by at most the growth factor, so that the threshold of
// the last is near the final one.
constexpr float kFirstRoundFraction = 0.3F;
constexpr float kMinFirstRoundRowsPerHit = 3;
constexpr float kRoundGrowthFactor = 4;
// Without a threshold, lists are ordered by their mean score plus this many standard deviations.
constexpr float kOptimism = 2.5F;
// Far fewer hits than predicted mean that a filter removes the best rows of the scanned lists,
// which says nothing about the others.
constexpr float kMinCorrection = 0.35F;
// A round that ends within this factor of the tolerance is the last.
constexpr float kToleranceSlack = 1.2F;

// Returns the probability that a standard normal value exceeds `z`, within 10% up to z = 4.
[[gnu::always_inline]] inline Floats ComputeTailProbability(const Floats& z) {
  const Floats bounded =
      __builtin_elementwise_min(__builtin_elementwise_max(z, Floats(-0.86F)), Floats(10));
  const Floats log2 = -1.0F - bounded * (1.15F + 0.55F * bounded);
  // The bits of a float are nearly linear in its logarithm.
  return __builtin_bit_cast(Floats, __builtin_convertvector((log2 + 126.95F) * 0x1p23F, Integers));
}

[[gnu::always_inline]] inline Integers GetBandBits() {
  return Integers(1) << Integers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
}

}  // namespace

void ProbeSelector::StartQuery(const IvfQuantizer& quantizer, std::span<const float> vector,
                               const QueryCodes& query_codes, const SearchParameters& parameters,
                               Workspace& workspace) {
  quantizer_ = &quantizer;
  vector_ = vector;
  query_codes_ = &query_codes;
  parameters_ = &parameters;
  residual_cosine_.reset();
  scanned_bands_.assign(quantizer.GetModel().GetCellCount(), 0);
  probed_cell_count_ = round_count_ = 0;
  scanned_rows_ = last_rows_ = passing_row_count_ = 0;
  // A low tolerance also asks for a margin against the errors of the ranking.
  const float count = std::max(kRankedCellsPerProbe * parameters.cell_count + kMinRankedCellCount,
                               8 / std::sqrt(parameters.miss_tolerance));
  RankCells(static_cast<size_t>(std::min<float>(count, kMaxCellCount)), workspace);
}

void ProbeSelector::RankCells(size_t count, Workspace& workspace) {
  const IvfModel& model = quantizer_->GetModel();
  const std::span<const uint32_t> best =
      workspace.ranker_.FindBestCells(*quantizer_, vector_, count);
  ranked_cell_count_ = best.size();
  cells_.resize(best.size());
  std::ranges::transform(best, cells_.begin(), [](uint32_t cell) { return CellScores{cell}; });
  if (best.size() < model.GetCellCount()) {
    // Training leaves the cells in random order.
    const uint32_t stride = model.GetCellCount() / kSampledCellCount + 1;
    for (uint32_t cell = 0; cell < model.GetCellCount(); cell += stride) {
      if (!std::ranges::binary_search(best, cell))
        cells_.push_back({cell, static_cast<float>(stride)});
    }
  }
  const InstructionSet instruction_set = workspace.instruction_set_;
  ScoreCentroids(instruction_set, model, vector_, cells_);
  if (!residual_cosine_.has_value()) {
    residual_cosine_ = EstimateResidualCosine(instruction_set, model, vector_,
                                              std::span(cells_).first(ranked_cell_count_));
  }
  FitScoreDistributions(model, *residual_cosine_, parameters_->spread_factor, cells_);
}

std::span<const Probe> ProbeSelector::SelectProbes(const ScanProgress& progress,
                                                   Workspace& workspace) {
  const IvfModel& model = quantizer_->GetModel();
  passing_row_count_ += progress.last_row_count;
  probes_.clear();
  last_density_ = last_rows_ > 0 ? progress.last_row_count / last_rows_ : 0;
  last_rows_ = 0;
  while (true) {
    const std::optional<float> min_priority = ChooseMinPriority(progress, workspace);
    if (!min_priority.has_value()) break;
    if (!NeedsMoreCells(*min_priority, workspace)) {
      AddProbes(*min_priority, workspace);
      break;
    }
    RankCells(kRankedCellsPerProbe * ranked_cell_count_ + kMinRankedCellCount, workspace);
  }
  if (round_count_++ == 0) {
    CellScores outliers = {model.GetOutlierCell()};
    ScoreCentroids(workspace.instruction_set_, model, vector_, {&outliers, 1});
    AddProbe(outliers, 0, kBandCount);
  }
  return probes_;
}

ProbeSelector::Totals ProbeSelector::RateLists(std::optional<float> threshold,
                                               Workspace& workspace) const {
  const IvfModel& model = quantizer_->GetModel();
  workspace.lists_.resize(std::max(workspace.lists_.size(), cells_.size()));
  return CallVectorized(workspace.instruction_set_, [&, lists = workspace.lists_.data()] {
    const Floats norms = LoadFloats(model.bands.typical_norms.data());
    const Floats limit = 1e38F;
    const Floats thresholds = threshold.value_or(0) / norms;
    Floats scanned_hits = 0;
    Floats unscanned_hits = 0;
    Floats unscanned_rows = 0;
    Floats min_priority = kInfinity;
    Floats max_priority = -kInfinity;
    for (size_t i = 0; i < cells_.size(); ++i) {
      const CellScores& scores = cells_[i];
      const Floats rows = LoadFloats(model.list_fractions[scores.cell].data()) * scores.weight;
      Floats priorities;
      Floats hits = rows;
      if (threshold.has_value()) {
        priorities = (scores.mean - thresholds) * scores.inverse_deviation;
        hits *= ComputeTailProbability(-priorities);
        // Lists this far from the threshold are alike, and a narrow range is bisected sooner.
        priorities = __builtin_elementwise_min(__builtin_elementwise_max(priorities, Floats(-12)),
                                               Floats(12));
      } else {
        priorities = norms * (scores.mean + kOptimism / scores.inverse_deviation);
      }
      priorities = __builtin_elementwise_max(__builtin_elementwise_min(priorities, limit), -limit);
      const Integers is_open = (GetBandBits() & scanned_bands_[scores.cell]) == 0 && rows > 0;
      scanned_hits += is_open ? 0 : hits;
      hits = is_open ? hits : 0;
      unscanned_hits += hits;
      unscanned_rows += is_open ? rows : 0;
      min_priority = __builtin_elementwise_min(min_priority, is_open ? priorities : kInfinity);
      priorities = is_open ? priorities : -kInfinity;
      max_priority = __builtin_elementwise_max(max_priority, priorities);
      StoreFloats(priorities, lists[i].priorities.data());
      StoreFloats(is_open ? rows : 0, lists[i].rows.data());
      StoreFloats(hits, lists[i].hits.data());
    }
    return Totals{SumLanes(scanned_hits), SumLanes(unscanned_hits), SumLanes(unscanned_rows),
                  __builtin_reduce_min(min_priority), __builtin_reduce_max(max_priority)};
  });
}

std::optional<float> ProbeSelector::ChooseMinPriority(const ScanProgress& progress,
                                                      Workspace& workspace) const {
  const Totals totals = RateLists(progress.threshold, workspace);
  const bool has_all_cells = ranked_cell_count_ == quantizer_->GetModel().GetCellCount();
  if (totals.unscanned_rows == 0) return has_all_cells ? std::nullopt : std::optional(-kInfinity);
  const auto hit_count = static_cast<float>(progress.hit_count);
  float max_rows = (kRoundGrowthFactor - 1) * scanned_rows_;
  if (round_count_ == 0) {
    max_rows = std::max(kFirstRoundFraction * parameters_->scanned_fraction,
                        kMinFirstRoundRowsPerHit * hit_count / progress.passing_row_count);
  }
  if (!progress.threshold.has_value() || parameters_->miss_tolerance == 0) {
    return FindMinPriority(totals, max_rows, -1, workspace);
  }
  // The hits per fraction of the catalog that reaches the threshold. A filter may pass more of the
  // rows near the query than of the others.
  float density = std::max(progress.passing_row_count, last_density_);
  if (scanned_rows_ > 0) {
    // The prediction for the other lists is taken to be as wrong as that for the scanned ones.
    const float predicted_count =
        totals.scanned_hits * passing_row_count_ / scanned_rows_ * progress.accepted_fraction;
    density *= std::max((static_cast<float>(progress.found_hit_count) + 1) / (predicted_count + 1),
                        kMinCorrection);
  }
  const float max_missed_hits = parameters_->miss_tolerance * hit_count / density;
  if (totals.unscanned_hits <= kToleranceSlack * max_missed_hits) return std::nullopt;
  return FindMinPriority(totals, max_rows, max_missed_hits, workspace);
}

float ProbeSelector::FindMinPriority(const Totals& totals, float max_rows, float max_missed_hits,
                                     const Workspace& workspace) const {
  const auto all_lists = std::span(workspace.lists_).first(cells_.size());
  return CallVectorized(workspace.instruction_set_, [&] {
    // The lists from `low` on are enough, and those above `high` are not.
    float low = totals.min_priority;
    float high = totals.max_priority;
    float low_rows = totals.unscanned_rows;
    float high_rows = 0;
    constexpr int kMaxStepCount = 24;
    for (int step = 0;
         step < kMaxStepCount && low_rows - high_rows > 0.04F * (scanned_rows_ + low_rows);
         ++step) {
      const float middle = low / 2 + high / 2;
      Floats rows = 0;
      Floats missed_hits = 0;
      for (const Workspace::Lists& lists : all_lists) {
        const Integers is_selected = LoadFloats(lists.priorities.data()) >= middle;
        rows += is_selected ? LoadFloats(lists.rows.data()) : 0;
        missed_hits += is_selected ? 0 : LoadFloats(lists.hits.data());
      }
      const bool is_enough = SumLanes(rows) >= max_rows || SumLanes(missed_hits) <= max_missed_hits;
      (is_enough ? low : high) = middle;
      (is_enough ? low_rows : high_rows) = SumLanes(rows);
      // The rest is a single list, or lists that differ too little to matter.
      if (max_missed_hits >= 0 && high - low < 0.03F) break;
    }
    return low;
  });
}

bool ProbeSelector::NeedsMoreCells(float min_priority, const Workspace& workspace) const {
  if (ranked_cell_count_ == quantizer_->GetModel().GetCellCount()) return false;
  return CallVectorized(workspace.instruction_set_, [&] {
    size_t selected_count = probed_cell_count_;
    for (size_t i = 0; i < cells_.size(); ++i) {
      const Floats priorities = LoadFloats(workspace.lists_[i].priorities.data());
      if (__builtin_reduce_max(priorities) < min_priority) continue;
      if (i >= ranked_cell_count_) return true;
      selected_count += scanned_bands_[cells_[i].cell] == 0 ? 1 : 0;
    }
    return 2 * selected_count > ranked_cell_count_ || min_priority == -kInfinity;
  });
}

void ProbeSelector::AddProbes(float min_priority, const Workspace& workspace) {
  CallVectorized(workspace.instruction_set_, [&] {
    Floats rows = 0;
    for (size_t i = 0; i < ranked_cell_count_; ++i) {
      const Workspace::Lists& lists = workspace.lists_[i];
      const Integers is_selected = LoadFloats(lists.priorities.data()) >= min_priority;
      uint32_t bands = __builtin_reduce_or(is_selected & GetBandBits());
      if (bands == 0) continue;
      rows += is_selected ? LoadFloats(lists.rows.data()) : 0;
      uint16_t& scanned_bands = scanned_bands_[cells_[i].cell];
      probed_cell_count_ += scanned_bands == 0 ? 1 : 0;
      scanned_bands |= bands;
      while (bands != 0) {
        const int first_band = std::countr_zero(bands);
        const int end_band = first_band + std::countr_one(bands >> first_band);
        AddProbe(cells_[i], first_band, end_band);
        bands &= ~0U << end_band;
      }
    }
    last_rows_ = SumLanes(rows);
  });
  scanned_rows_ += last_rows_;
}

void ProbeSelector::AddProbe(const CellScores& scores, uint32_t first_band, uint32_t end_band) {
  const bool is_l2 = quantizer_->GetModel().metric == Metric::kL2;
  const double code_error = query_codes_->GetFormat().GetErrorFactor() * scores.residual_weight;
  const double rounding_error = query_codes_->GetRoundingError();
  const auto error =
      static_cast<float>(std::sqrt(code_error * code_error + rounding_error * rounding_error));
  probes_.push_back({.first_key = GetListKey(scores.cell, first_band),
                     .end_key = GetListKey(scores.cell, end_band),
                     .terms = {.base = is_l2 ? scores.centroid_score : 0,
                               .bias_weight = is_l2 ? 1 : scores.centroid_score,
                               .upper_bound_offset = parameters_->upper_bound_offset * error,
                               .key_offset = parameters_->key_offset * error}});
}

}  // namespace lockstep::index
