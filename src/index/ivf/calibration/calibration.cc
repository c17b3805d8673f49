#include "index/ivf/calibration/calibration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "index/ivf/calibration/parameter_fit.h"
#include "index/ivf/calibration/recall_meter.h"
#include "index/ivf/planning/list_planner.h"
#include "index/merged_lists.h"

namespace lockstep::index {
namespace {

constexpr size_t kReportedLevel = 3;
static_assert(kCalibratedKs[kReportedLevel] == 300);
// Half as many items as sample queries are searched by id, within these bounds.
constexpr size_t kMinItemQueryCount = 150;
constexpr size_t kMaxItemQueryCount = 1500;
// Scanning more than this costs as much as an exact search, which shares all reads in a batch.
constexpr double kMaxScannedFraction = 0.5;
// A refresh that scans this many times the rows of its base, and this much of the catalog, has
// outgrown the quantizer.
constexpr double kMaxRefreshCostFactor = 3;
constexpr double kMinRefusedScannedFraction = 0.25;
// This many of the sample queries count as out of distribution. They cost more, and must not set
// the p99.
constexpr double kOutOfDistributionFraction = 0.004;
// The recall gates allow a few sample queries to fail, so those that are distant from this quantile
// of the samples are out of distribution too.
constexpr double kMaxDistantFraction = 0.02;
constexpr uint32_t kMinSearchedK = 40;
constexpr int kMaxTighteningCount = 8;
// This many of the sample queries miss the minimum score of their chosen lists, and are searched
// again.
constexpr double kSecondRoundFraction = 0.001;
// The highest depth factor over the typical one. A model that predicts the k-th score less
// precisely needs the hits that a node observes.
constexpr float kMaxDepthRatio = 3;
// No node corrects the lists of a query that the model misjudges, so the gate of the worst queries
// is the one that binds, and gets this margin.
constexpr double kSplitLowMissFactor = 0.85;
// In the unit of EstimateSearchCost: a node's own choice of lists, and its part per probed cell.
constexpr double kSelectionCost = 10'000;
constexpr double kSelectionCostPerCell = 200;

struct ItemQueries {
  std::vector<float> values;
  std::vector<uint64_t> ids;
};

// Rows are ordered by cell, so equal steps sample all cells.
ItemQueries SampleItems(std::span<const Segment* const> segments, size_t max_count) {
  size_t row_count = 0;
  for (const Segment* segment : segments) row_count += segment->GetRowCount();
  const size_t step = row_count / max_count + 1;
  ItemQueries items;
  size_t row = 0;
  for (const Segment* segment : segments) {
    for (; row < segment->GetRowCount(); row += step) {
      std::ranges::copy(segment->GetVector(row), std::back_inserter(items.values));
      items.ids.push_back(segment->GetIds()[row]);
    }
    row -= segment->GetRowCount();
  }
  return items;
}

float FindMinCentroidScore(const Quantizer& quantizer, MatrixView queries) {
  std::vector<float> scores(queries.GetRowCount());
  ListPlanner planner;
  for (size_t row = 0; row < scores.size(); ++row) {
    planner.StartQuery(quantizer, queries.GetRow(row), {}, 0);
    scores[row] = planner.GetBestCentroidScore();
  }
  std::ranges::sort(scores);
  const auto get_rank = [&](double fraction) {
    return static_cast<size_t>(fraction * static_cast<double>(scores.size()));
  };
  const float reference_score = scores[get_rank(kMaxDistantFraction)];
  size_t rank = get_rank(kOutOfDistributionFraction);
  while (IsDistantScore(quantizer.GetModel().metric, scores[rank], reference_score)) ++rank;
  return scores[rank];
}

AlphaRange FindAlphaRange(const Quantizer& quantizer, MatrixView queries) {
  if (quantizer.GetModel().prior.mean_query.empty()) return {};
  std::vector<float> alphas(queries.GetRowCount());
  QueryTerms terms;
  for (size_t row = 0; row < alphas.size(); ++row) {
    quantizer.GetTransform().TransformQuery(queries.GetRow(row), terms);
    alphas[row] = terms.alpha;
  }
  std::ranges::sort(alphas);
  const auto rank =
      static_cast<size_t>(kOutOfDistributionFraction / 2 * static_cast<double>(alphas.size()));
  return {alphas[rank], alphas[alphas.size() - 1 - rank]};
}

// Calibrates one kind of request.
class Calibrator {
 public:
  Calibrator(const SearchedSegments& searched, MatrixView queries,
             std::vector<uint64_t> excluded_ids, const CalibrationInput& input)
      : searched_(searched),
        queries_(queries),
        meter_(queries, std::move(excluded_ids)),
        gates_(RecallGates::ForTarget(input.target_recall)),
        row_fraction_(input.row_fraction) {}

  // `base` may be null.
  RequestParameters FitRequests(const RequestParameters* base) {
    if (base != nullptr) return {FitLevels(&base->levels), base->min_centroid_score};
    return {FitLevels(nullptr), FindMinCentroidScore(*searched_.quantizer, queries_)};
  }

  ParametersByK FitLevels(const ParametersByK* base) {
    meter_.FindTrueHits(searched_, GetSearchedK(kCalibratedKs.size() - 1), GetThoroughParameters());
    ParametersByK levels;
    const RecallGates gates = gates_.AddMargin();
    SearchParameters hint = base != nullptr ? (*base)[kReportedLevel] : FitModelErrors(gates);
    hint = {.spread_factor = hint.spread_factor, .coarse_offset = hint.coarse_offset};
    const float coarse_offset = hint.coarse_offset;
    for (size_t level = 0; level < levels.size(); ++level) {
      const uint32_t k = GetSearchedK(level);
      // One missed row is more of a small k, and few rows are cheap to refine.
      hint.coarse_offset =
          coarse_offset + 0.3F * std::log(std::max(300.0F / kCalibratedKs[level], 1.0F));
      SearchParameters& parameters = levels[level];
      if (base != nullptr) parameters = (*base)[level];
      if (base == nullptr ||
          !gates.IsMet(meter_.MeasureRecall(searched_, k, QuerySubset::kFitting, parameters))) {
        hint = FitParameters(meter_, searched_, k, gates, QuerySubset::kFitting, hint).parameters;
        if (base == nullptr || hint.miss_tolerance < parameters.miss_tolerance) parameters = hint;
      }
      for (int i = 0; !VerifyLevel(level, parameters); ++i) {
        if (i == kMaxTighteningCount) {
          spdlog::warn("no search parameters meet the recall gates at k={}", kCalibratedKs[level]);
          meets_gates_ = false;
          break;
        }
        // The steps grow, because a query of a tight cluster finds all of its hits or none. The
        // last attempt scans all lists.
        parameters.miss_tolerance *= i + 1 < kMaxTighteningCount ? std::pow(0.7F, i + 1.0F) : 0;
        parameters.spread_factor *= 1 + 0.02F * static_cast<float>(i);
        parameters.coarse_offset += 0.1F;
        parameters.fine_margin += 0.05F * static_cast<float>(i + 1);
      }
    }
    return levels;
  }

  // `levels` are from FitLevels.
  SplitParametersByK FitSplitLevels(const ParametersByK& levels) const {
    SplitParametersByK split_levels;
    for (size_t level = 0; level < levels.size(); ++level)
      split_levels[level] = FitSplitLevel(GetSearchedK(level), levels[level]);
    return split_levels;
  }

  bool MeetsGates() const { return meets_gates_; }
  const RecallMeasurement& GetReportedMeasurement() const { return reported_; }

 private:
  SplitParameters FitSplitLevel(uint32_t k, const SearchParameters& node_parameters) const {
    SearchedSegments planned = searched_;
    const std::vector<float> factors = meter_.MeasureDepthFactors(searched_, k, node_parameters);
    const float max_depth_factor = factors[static_cast<size_t>(
        (1 - kSecondRoundFraction) * static_cast<double>(factors.size()))];
    planned.depth_factor = factors[factors.size() / 2];
    if (max_depth_factor >= kMaxDepthRatio * planned.depth_factor) return {};
    RecallGates gates = gates_.AddMargin();
    gates.low_recall = 1 - kSplitLowMissFactor * (1 - gates.low_recall);
    const ParameterFit fit =
        FitParameters(meter_, planned, k, gates, QuerySubset::kAll, node_parameters);
    const SearchWork work =
        meter_.MeasureRecall(searched_, k, QuerySubset::kAll, node_parameters).work;
    if (!fit.meets_gates) return {};
    const double added_cost = EstimateSearchCost(*searched_.quantizer, fit.measurement.work) -
                              EstimateSearchCost(*searched_.quantizer, work);
    const double selection_cost = kSelectionCost + kSelectionCostPerCell * work.probed_cell_count;
    return {fit.parameters, planned.depth_factor, max_depth_factor,
            static_cast<float>(1 + std::max(added_cost / selection_cost, 0.0))};
  }

  // Returns the spread factor and the coarse offset, which all levels share.
  SearchParameters FitModelErrors(const RecallGates& gates) const {
    const uint32_t k = GetSearchedK(kReportedLevel);
    SearchParameters errors = {
        .coarse_offset = FitCoarseOffset(meter_, searched_, k, gates, QuerySubset::kFitting)};
    errors.spread_factor =
        FitParametersAndSpread(meter_, searched_, k, gates, QuerySubset::kFitting, errors)
            .parameters.spread_factor;
    return errors;
  }

  // The hits of a level that the segments hold, or enough to judge a single query's recall.
  uint32_t GetSearchedK(size_t level) const {
    const uint32_t k = kCalibratedKs[level];
    return std::max(static_cast<uint32_t>(std::lround(k * row_fraction_)),
                    std::min(k, kMinSearchedK));
  }

  bool VerifyLevel(size_t level, const SearchParameters& parameters) {
    const RecallMeasurement measurement =
        meter_.MeasureRecall(searched_, GetSearchedK(level), QuerySubset::kHeldOut, parameters);
    if (level == kReportedLevel) reported_ = measurement;
    return gates_.IsMet(measurement);
  }

  SearchedSegments searched_;
  MatrixView queries_;
  RecallMeter meter_;
  RecallGates gates_;
  double row_fraction_;
  bool meets_gates_ = true;
  RecallMeasurement reported_;
};

}  // namespace

std::vector<float> SelectFittingQueries(MatrixView queries) {
  std::vector<float> values;
  for (size_t row = 0; row < queries.GetRowCount(); ++row) {
    if (!IsHeldOutQuery(row)) std::ranges::copy(queries.GetRow(row), std::back_inserter(values));
  }
  return values;
}

absl::StatusOr<Calibration> CalibrateIndex(const CalibrationInput& input) {
  if (!(input.target_recall > 0 && input.target_recall <= 1) || input.queries.values.empty() ||
      input.queries.dimension != input.quantizer->GetSchema().dimension) {
    return absl::InvalidArgumentError(fmt::format(
        "calibration needs a recall above 0 and at most 1, and queries of dimension {}; it has {}, "
        "and {} values in rows of {}",
        input.quantizer->GetSchema().dimension, input.target_recall, input.queries.values.size(),
        input.queries.dimension));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto merged_lists,
                            MergedLists::MergeAll(input.segments, input.quantizer));
  const SearchedSegments searched = {input.quantizer, input.segments, merged_lists};
  ItemQueries items = SampleItems(
      input.segments.first(input.item_segment_count),
      std::clamp(input.queries.GetRowCount() / 2, kMinItemQueryCount, kMaxItemQueryCount));
  const MatrixView item_vectors =
      items.ids.empty() ? input.queries : MatrixView{items.values, input.queries.dimension};
  Calibrator vectors(searched, input.queries, {}, input);
  Calibrator by_id(searched, item_vectors, std::move(items.ids), input);
  std::optional<CalibratedParameters> base;
  double max_scanned_fraction = std::numeric_limits<double>::infinity();
  if (!input.base_calibration.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(base, ParseCalibration(input.base_calibration));
    max_scanned_fraction = std::max(
        kMinRefusedScannedFraction,
        kMaxRefreshCostFactor * base->vector_queries.levels[kReportedLevel].scanned_fraction);
  }
  CalibratedParameters parameters = {vectors.FitRequests(base ? &base->vector_queries : nullptr),
                                     by_id.FitRequests(base ? &base->item_queries : nullptr),
                                     static_cast<float>(1 - input.target_recall)};
  parameters.split_queries = vectors.FitSplitLevels(parameters.vector_queries.levels);
  parameters.vector_alphas =
      base ? base->vector_alphas : FindAlphaRange(*input.quantizer, input.queries);
  parameters.item_alphas =
      base ? base->item_alphas : FindAlphaRange(*input.quantizer, item_vectors);
  Calibration calibration = {.bytes = SerializeCalibration(parameters),
                             .meets_gates = vectors.MeetsGates() && by_id.MeetsGates()};
  const RecallMeasurement& reported = vectors.GetReportedMeasurement();
  calibration.recall = {.k = kCalibratedKs[kReportedLevel],
                        .query_count = static_cast<uint32_t>(reported.recalls.size()),
                        .mean = reported.mean,
                        .first_percentile = reported.GetQuantile(0.01),
                        .worst_shard = reported.worst_segment,
                        .item_mean = by_id.GetReportedMeasurement().mean};
  size_t row_count = 0;
  for (const Segment* segment : input.segments) row_count += segment->GetRowCount();
  calibration.scanned_fraction =
      reported.work.scanned_row_count / static_cast<double>(std::max<size_t>(row_count, 1));
  calibration.meets_gates &= calibration.scanned_fraction <= max_scanned_fraction;
  calibration.beats_exact =
      calibration.meets_gates && calibration.scanned_fraction <= kMaxScannedFraction;
  return calibration;
}

}  // namespace lockstep::index
