#include "index/ivf/training/cost_estimator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "index/ivf/calibration/parameter_fit.h"
#include "index/merged_lists.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxRowCount = 400'000;
constexpr size_t kMaxQueryCount = 600;
constexpr double kMinK = 8;
constexpr double kRecall = 0.95;
// A large catalog is taken to be spread over one node per this many rows, and each node probes
// every cell of a query.
constexpr double kRowsPerNode = 8e6;
// Where a query probes many small cells, ranking and binning them costs several times the probes.
constexpr double kMinProbeFactor = 5;

MatrixView TakeLastRows(MatrixView rows, size_t max_count) {
  return {rows.values.last(std::min(rows.GetRowCount(), max_count) * rows.dimension),
          rows.dimension};
}

}  // namespace

CostEstimator::CostEstimator(const Schema& schema, MatrixView rows, MatrixView queries,
                             uint64_t total_row_count)
    : schema_(schema),
      rows_(TakeLastRows(rows, std::min(kMaxRowCount, (rows.GetRowCount() + 1) / 2))),
      ids_(rows_.GetRowCount()),
      total_row_count_(total_row_count),
      k_(static_cast<uint32_t>(std::max(kMinK, kK * ids_.size() / total_row_count))),
      meter_(TakeLastRows(queries, kMaxQueryCount), {}) {
  std::iota(ids_.begin(), ids_.end(), 0);
}

CostEstimate CostEstimator::EstimateCost(const Quantizer& quantizer) {
  const PageBuffer bytes =
      BuildSegment({.schema = schema_, .ids = ids_, .vectors = rows_, .quantizer = &quantizer})
          .value();
  const std::unique_ptr<Segment> segment = Segment::Open(bytes.GetBytes()).value();
  const Segment* const segments[] = {segment.get()};
  const auto merged_lists = MergedLists::MergeAll(segments, &quantizer).value();
  // A round for hits in the outlier cell scans whole cells, and would dominate the comparison of
  // models that have few cells.
  const SearchedSegments searched = {.quantizer = &quantizer,
                                     .segments = segments,
                                     .merged_lists = merged_lists,
                                     .ignores_outlier_hits = true};
  if (!meter_.HasTrueHits()) meter_.FindTrueHits(searched, k_, GetThoroughParameters());
  const ParameterFit fit =
      FitParametersAndSpread(meter_, searched, k_, RecallGates::ForMean(kRecall), QuerySubset::kAll,
                             {.spread_factor = spread_factor_});
  spread_factor_ = fit.parameters.spread_factor;
  const double scale = static_cast<double>(total_row_count_) / static_cast<double>(ids_.size());
  const SearchWork work = {.scanned_row_count = fit.measurement.work.scanned_row_count * scale,
                           .refined_row_count = fit.measurement.work.refined_row_count * kK / k_,
                           .rescored_row_count = fit.measurement.work.rescored_row_count * kK / k_,
                           .probed_cell_count = fit.measurement.work.probed_cell_count};
  SearchWork cluster_work = work;
  cluster_work.probed_cell_count *=
      std::max(static_cast<double>(total_row_count_) / kRowsPerNode, kMinProbeFactor);
  const double cost = EstimateSearchCost(quantizer, cluster_work);
  const IvfModel& model = quantizer.GetModel();
  spdlog::info(
      "{} cells: a query would scan {:.0f} rows in {:.0f} cells, refine {:.0f} and rescore {:.0f}, "
      "in about {:.0f} us",
      model.GetCellCount(), work.scanned_row_count, work.probed_cell_count, work.refined_row_count,
      work.rescored_row_count, cost / 1000);
  return {cost, work.scanned_row_count,
          EstimateSearchCost(quantizer, {work.scanned_row_count, work.refined_row_count}) -
              EstimateSearchCost(quantizer, {})};
}

}  // namespace lockstep::index
