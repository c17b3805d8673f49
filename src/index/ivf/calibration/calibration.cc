#include "index/ivf/calibration/calibration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "index/ivf/calibration/parameter_fit.h"
#include "index/ivf/calibration/recall_meter.h"
#include "index/ivf/planning/search_planner.h"
#include "index/merged_lists.h"

namespace lockstep::index {
namespace {

constexpr size_t kReportedLevel = 3;
static_assert(kCalibratedKs[kReportedLevel] == 300);
// Half as many items as sample queries are searched by id, within these bounds.
constexpr size_t kMinItemQueryCount = 150;
constexpr size_t kMaxItemQueryCount = 1500;
// Scanning more than this costs as much as an exact search, which shares all reads in a batch.
constexpr double kMaxScannedFraction = 0.65;
// A refresh that scans this many times the rows of its base, and this much of the catalog, has
// outgrown the quantizer.
constexpr double kMaxRefreshCostFactor = 3;
constexpr double kMinRefusedScannedFraction = 0.25;
// A feature's range omits this many of the sample queries at each end, and then grows by a part of
// its width. Queries outside it cost more, and must not set the p99.
constexpr double kOmittedFraction = 0.002;
constexpr float kRangeMargin = 0.05F;
// The recall gates allow a few sample queries to fail, so the range also omits those that are far
// beyond this quantile of the distances.
constexpr double kDistanceQuantile = 0.98;
// The parts of the allowed miss that the samples may have. Under skewed traffic a few queries make
// up much of the mean, and searches by id often stay within one group of items, which may be harder
// than the catalog (journal/ivf-check-and-widen.md).
constexpr double kVectorMissFactor = 0.92;
constexpr double kItemMissFactor = 0.75;
// In standard errors.
constexpr double kHeldOutMargin = 2.5;
// The held-out queries that may be below the first percentile's gate, with the full margin and with
// half of it. One in 15 samples of 1,000 has as few as the first value by chance.
constexpr double kHeldOutLowFractions[] = {0.005, 0.0075};
constexpr int kTighteningBisectionCount = 2;

struct ItemQueries {
  std::vector<float> values;
  std::vector<uint64_t> ids;
};

// Rows are ordered by cell, so equal steps sample all cells.
absl::StatusOr<ItemQueries> SampleItems(StreamedCatalog& catalog, size_t segment_count,
                                        size_t max_count) {
  const std::span<const Segment* const> segments = catalog.GetSegments().first(segment_count);
  size_t row_count = 0;
  for (const Segment* segment : segments) row_count += segment->GetRowCount();
  const size_t step = row_count / max_count + 1;
  ItemQueries items;
  std::vector<SegmentRows> ranges;
  size_t row = 0;
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    for (; row < segments[segment]->GetRowCount(); row += step) {
      ranges.push_back({segment, static_cast<uint32_t>(row), 1});
      items.ids.push_back(segments[segment]->GetIds()[row]);
    }
    row -= segments[segment]->GetRowCount();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(items.values, catalog.ReadVectors(ranges));
  return items;
}

size_t CountOutliers(std::span<const std::shared_ptr<const MergedLists>> merged_lists,
                     const Quantizer& quantizer) {
  size_t count = 0;
  for (const auto& merged : merged_lists) {
    for (const MergedLists::List& list :
         merged->GetLists().subspan(quantizer.GetModel().GetOutlierCell()))
      count += list.row_count;
  }
  return count;
}

// `values` ascend.
FeatureRange FindRange(std::span<const float> values) {
  const auto rank = static_cast<size_t>(kOmittedFraction * static_cast<double>(values.size()));
  const FeatureRange range = {values[rank], values[values.size() - 1 - rank]};
  const float width = range.max - range.min;
  const float margin = std::isfinite(width) ? kRangeMargin * width : 0;
  return {range.min - margin, range.max + margin};
}

void SetFeatureRanges(const Quantizer& quantizer, MatrixView queries, RequestParameters& request) {
  std::vector<float> alphas;
  std::vector<float> norms;
  std::vector<float> distances;
  QueryTerms terms;
  HitModel model;
  for (size_t row = 0; row < queries.GetRowCount(); ++row) {
    quantizer.GetTransform().TransformQuery(queries.GetRow(row), terms);
    model.StartQuery(GetInstructionSet(), quantizer, terms, {}, 0, 1, 1);
    alphas.push_back(terms.alpha);
    norms.push_back(terms.norm);
    distances.push_back(model.GetCentroidDistance());
  }
  std::ranges::sort(alphas);
  std::ranges::sort(norms);
  std::ranges::sort(distances);
  const float max_distance =
      kMaxDistanceRatio *
      distances[static_cast<size_t>(kDistanceQuantile * static_cast<double>(distances.size()))];
  distances.erase(std::ranges::upper_bound(distances, max_distance), distances.end());
  request.alphas = FindRange(alphas);
  request.max_norm = (1 + kRangeMargin) * FindRange(norms).max;
  request.distances = FindRange(distances);
}

// Calibrates one kind of request.
class Calibrator {
 public:
  Calibrator(const SearchedSegments& searched, MatrixView queries,
             std::vector<uint64_t> excluded_ids, const CalibrationInput& input)
      : searched_(searched),
        queries_(queries),
        meter_(queries, std::move(excluded_ids), input.target_recall),
        target_gates_(RecallGates::ForTarget(input.target_recall)),
        gates_(target_gates_.ForQueryCount(queries.GetRowCount())) {}

  // Before FitRequests, it needs its true hits, and `searched` its merged lists.
  RecallMeter& GetMeter() { return meter_; }

  // `base` may be null.
  RequestParameters FitRequests(const RequestParameters* base, double miss_factor) {
    RequestParameters request = base != nullptr ? *base : RequestParameters();
    request.allowed_miss = static_cast<float>(1 - gates_.mean);
    if (base == nullptr) SetFeatureRanges(*searched_.quantizer, queries_, request);
    // The queries of a refresh may be for its outliers.
    if (base != nullptr) meter_.SetDistanceRange(base->distances);
    const RecallGates gates = gates_.AddMargin(miss_factor);
    for (size_t level = 0; level < kCalibratedKs.size(); ++level) {
      const uint32_t k = kCalibratedKs[level];
      SearchParameters& parameters = request.levels[level];
      if (base == nullptr ||
          !gates.IsMet(meter_.MeasureRecall(searched_, k, QuerySubset::kFitting, parameters))) {
        parameters = FitParameters(meter_, searched_, k, gates);
        if (base != nullptr) TightenParameters(base->levels[level], parameters);
      }
      if (std::ranges::none_of(ListHeldOutGates(), [&](const RecallGates& held_out_gates) {
            return TightenUntilVerified(level, held_out_gates, parameters);
          })) {
        spdlog::warn("no search parameters meet the recall gates at k={}", k);
        parameters = RaiseRecall(parameters, kMaxRecallAmount);
        meets_gates_ = false;
      }
    }
    return request;
  }

  bool MeetsGates() const { return meets_gates_; }
  const RecallMeasurement& GetReportedMeasurement() const { return reported_; }

 private:
  // Training has seen the other queries, so the held-out ones may have a lower recall. Leaves
  // `parameters` unchanged if it returns false.
  bool TightenUntilVerified(size_t level, const RecallGates& gates, SearchParameters& parameters) {
    const auto meets_gates = [&](float amount) {
      return VerifyLevel(level, gates, RaiseRecall(parameters, amount));
    };
    float low = 0;
    float high = 0;
    // The steps grow, because a query of a tight cluster finds all of its hits or none.
    while (!meets_gates(high)) {
      if (high >= kMaxRecallAmount) return false;
      low = high;
      high = 2 * high + 2;
    }
    for (int step = 0; high > 0 && step < kTighteningBisectionCount; ++step) {
      const float middle = (low + high) / 2;
      (meets_gates(middle) ? high : low) = middle;
    }
    parameters = RaiseRecall(parameters, high);
    return true;
  }

  // In descending order of the first percentile's margin. The codes may lose too many of a query's
  // hits for any margin, so only the last gates, which have none, can fail a build.
  std::vector<RecallGates> ListHeldOutGates() const {
    std::vector<RecallGates> gates;
    for (const double fraction : kHeldOutLowFractions) {
      gates.emplace_back(gates_).max_low_fraction = fraction;
    }
    gates.push_back(target_gates_);
    return gates;
  }

  bool VerifyLevel(size_t level, RecallGates gates, const SearchParameters& parameters) {
    const RecallMeasurement measurement =
        meter_.MeasureRecall(searched_, kCalibratedKs[level], QuerySubset::kHeldOut, parameters);
    gates.mean_margin = kHeldOutMargin;
    spdlog::debug("held-out k {}: recall {:.4f}, first percentile {:.2f}; rows {:.0f}",
                  kCalibratedKs[level], measurement.mean, measurement.GetQuantile(0.01),
                  measurement.work.scanned_row_count);
    const bool is_met = gates.IsMet(measurement) &&
                        1 - measurement.mean <= kVectorMissFactor * (1 - gates.mean) + 1e-9;
    // The last parameters that meet the gates are the final ones.
    if (level == kReportedLevel && (is_met || !is_reported_met_)) reported_ = measurement;
    is_reported_met_ |= level == kReportedLevel && is_met;
    return is_met;
  }

  const SearchedSegments& searched_;
  MatrixView queries_;
  RecallMeter meter_;
  RecallGates target_gates_;
  // With a margin for the number of queries.
  RecallGates gates_;
  bool meets_gates_ = true;
  RecallMeasurement reported_;
  bool is_reported_met_ = false;
};

}  // namespace

std::vector<float> SelectFittingQueries(MatrixView queries) {
  std::vector<float> values;
  for (size_t row = 0; row < queries.GetRowCount(); ++row) {
    if (!IsHeldOutQuery(row)) std::ranges::copy(queries.GetRow(row), std::back_inserter(values));
  }
  return values;
}

absl::StatusOr<Calibration> CalibrateIndex(StreamedCatalog& catalog,
                                           const CalibrationInput& input) {
  if (!(input.target_recall > 0 && input.target_recall <= 1) || input.queries.values.empty() ||
      input.queries.dimension != input.quantizer->GetSchema().dimension) {
    return absl::InvalidArgumentError(fmt::format(
        "calibration needs a recall above 0 and at most 1, and queries of dimension {}; it has {}, "
        "and {} values in rows of {}",
        input.quantizer->GetSchema().dimension, input.target_recall, input.queries.values.size(),
        input.queries.dimension));
  }
  SearchedSegments searched = {input.quantizer, catalog.GetSegments(), {}, catalog.HasAllVectors()};
  LOCKSTEP_ASSIGN_OR_RETURN(
      ItemQueries items, SampleItems(catalog, input.item_segment_count,
                                     std::clamp(input.queries.GetRowCount() / 2, kMinItemQueryCount,
                                                kMaxItemQueryCount)));
  const MatrixView item_vectors =
      items.ids.empty() ? input.queries : MatrixView{items.values, input.queries.dimension};
  Calibrator vectors(searched, input.queries, {}, input);
  Calibrator by_id(searched, item_vectors, std::move(items.ids), input);
  std::vector<SearchQuery> exact_queries = vectors.GetMeter().ListExactQueries(searched);
  const size_t vector_count = exact_queries.size();
  std::ranges::move(by_id.GetMeter().ListExactQueries(searched), std::back_inserter(exact_queries));
  LOCKSTEP_ASSIGN_OR_RETURN(StreamedCatalog::ListsAndHits result,
                            catalog.MergeListsAndFindTrueHits(*input.quantizer, exact_queries));
  auto& [merged_lists, true_hits] = result;
  searched.merged_lists = merged_lists;
  vectors.GetMeter().SetTrueHits(searched, std::span(true_hits).first(vector_count));
  by_id.GetMeter().SetTrueHits(searched, std::span(true_hits).subspan(vector_count));
  std::optional<CalibratedParameters> base;
  double max_scanned_fraction = std::numeric_limits<double>::infinity();
  if (!input.base_calibration.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(base, ParseCalibration(input.base_calibration));
    max_scanned_fraction = std::max(
        kMinRefusedScannedFraction,
        kMaxRefreshCostFactor * base->vector_queries.levels[kReportedLevel].scanned_fraction);
  }
  const CalibratedParameters parameters = {
      vectors.FitRequests(base ? &base->vector_queries : nullptr, kVectorMissFactor),
      by_id.FitRequests(base ? &base->item_queries : nullptr, kItemMissFactor)};
  Calibration calibration = {.bytes = SerializeCalibration(parameters),
                             .meets_gates = vectors.MeetsGates() && by_id.MeetsGates()};
  const RecallMeasurement& reported = vectors.GetReportedMeasurement();
  calibration.recall = {.k = kCalibratedKs[kReportedLevel],
                        .query_count = static_cast<uint32_t>(reported.recalls.size()),
                        .mean = reported.mean,
                        .first_percentile = reported.GetQuantile(0.01),
                        .worst_shard = reported.worst_segment,
                        .item_mean = by_id.GetReportedMeasurement().mean};
  const size_t row_count = catalog.CountRows();
  calibration.scanned_fraction =
      reported.work.scanned_row_count / static_cast<double>(std::max<size_t>(row_count, 1));
  calibration.meets_gates &= calibration.scanned_fraction <= max_scanned_fraction;
  // Every search scans the outliers, however many rows the base has scanned.
  calibration.meets_gates &=
      !base.has_value() || static_cast<double>(CountOutliers(merged_lists, *input.quantizer)) <=
                               kMinRefusedScannedFraction * static_cast<double>(row_count);
  calibration.beats_exact =
      calibration.meets_gates && calibration.scanned_fraction <= kMaxScannedFraction;
  return calibration;
}

}  // namespace lockstep::index
