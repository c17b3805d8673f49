#include "index/ivf/training/training.h"

#include <oneapi/tbb/parallel_for.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "index/ivf/calibration/calibration.h"
#include "index/ivf/training/cost_estimator.h"
#include "index/ivf/training/kmeans.h"
#include "index/ivf/training/model_fit.h"
#include "index/ivf/training/scattered_clusters.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxTrainingSizeBytes = size_t{1} << 30;
constexpr size_t kMinPointsPerCell = 32;
// The first candidate has this many cells per cube root of the rows, which suits trained
// embeddings.
constexpr double kCellsPerCubeRoot = 1.4;
// The statistics of a candidate come from this many points per cell, and at least from the second.
constexpr size_t kMeasuredPointsPerCell = 64;
constexpr size_t kMinMeasuredPointCount = 200'000;
// A prior must lower the cost by this factor. Cells that do not depend on the sample queries serve
// others better, and a small gain at the first cell count says little about the last.
constexpr double kMinPriorGain = 0.9;
// Rescoring hides that in a small catalog, where it may instead lower a scan of much of the rows.
constexpr double kMinPriorRowGain = 0.6;
constexpr double kMinPriorScannedFraction = 0.1;
// A prior whose mean query has a lower norm must also gain that much at the chosen cell count.
constexpr double kMinDecisiveMeanQueryNorm = 0.25;
// A candidate with more cells must lower the cost by this factor.
constexpr double kMinGain = 0.98;
// One that lowers the scanned rows by this factor may raise the cost by these nanoseconds.
constexpr double kMinRowGain = 0.8;
constexpr double kMaxAddedNanoseconds = 5000;
// The growth ends at this multiple of the lowest cost.
constexpr double kMaxCostRatio = 1.5;
// While a query scans more of the catalog, the cells may be too few to separate any clusters.
constexpr double kMaxScannedFraction = 0.35;
// More cells cannot gain if the scan takes less of the time, and reads less of the catalog.
constexpr double kMinScanShare = 0.06;
constexpr double kMinScannedFraction = 0.01;
// Unless the last doubling left less of the rows: cells may then still have several clusters.
constexpr double kMaxSeparatingRowRatio = 0.5;
// Of the rows that a query scans with and without the cells of scattered clusters.
constexpr double kMaxClusterRowRatio = 1.1;

absl::Status ValidateRows(const Schema& schema, MatrixView rows, std::string_view role) {
  if (rows.dimension != schema.dimension || rows.values.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("training needs a {} of dimension {}, but has {} values in rows of {}", role,
                    schema.dimension, rows.values.size(), rows.dimension));
  }
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    const absl::Status status = ValidateVector(schema.metric, rows.GetRow(row));
    if (!status.ok()) return AddContext(status, fmt::format("{} {}", role, row));
  }
  return absl::OkStatus();
}

// Cells should be compact where the hits are. The second half of the sample comes last, because the
// cost estimates use it.
std::vector<float> DrawPoints(const TrainingSample& sample) {
  const size_t row_count = sample.norms.size();
  std::vector<uint32_t> rows = DrawLikelyHits(sample, 0, row_count / 2);
  std::ranges::copy(DrawLikelyHits(sample, row_count / 2, row_count), std::back_inserter(rows));
  return GatherRows(sample.GetPoints(), rows);
}

// Cells in one basis. Not thread-safe.
class Partitioning {
 public:
  explicit Partitioning(TrainingSample sample)
      : sample_(std::move(sample)),
        estimator_(sample_),
        points_(DrawPoints(sample_)),
        kmeans_({points_, sample_.GetPoints().dimension}, sample_.schema.metric != Metric::kL2) {}

  const Prior& GetPrior() const { return sample_.prior; }
  const KMeans& GetCells() const { return kmeans_; }
  void RestoreCells(const KMeans& kmeans) { kmeans_ = kmeans; }

  CostEstimate GrowCells(size_t cell_count) {
    kmeans_.GrowCells(cell_count);
    return EstimateCost(cell_count, {});
  }

  IvfModel RefineCells() {
    kmeans_.RefineCells();
    const MatrixView centers = kmeans_.GetCenters();
    const std::vector<float> values =
        FindScatteredClusters(sample_.GetPoints(), centers, sample_.schema.metric != Metric::kL2);
    MatrixView clusters = {values, centers.dimension};
    // Clusters in components that the queries lack would mix the rows of all cells.
    if (!values.empty() && IncreasesScannedRows(clusters)) clusters.values = {};
    if (!clusters.values.empty()) {
      spdlog::info("added {} cells for small clusters that were scattered over other cells",
                   clusters.GetRowCount());
    }
    return FitModel(sample_, sample_.norms.size(), centers, clusters, /*is_final=*/true);
  }

 private:
  // Measures as many points as `cell_count` cells need.
  CostEstimate EstimateCost(size_t cell_count, MatrixView cluster_centers) const {
    const size_t point_count =
        std::max(kMeasuredPointsPerCell * cell_count, kMinMeasuredPointCount);
    return estimator_.EstimateCost(FitModel(sample_, std::min(sample_.norms.size(), point_count),
                                            kmeans_.GetCenters(), cluster_centers,
                                            /*is_final=*/false));
  }

  bool IncreasesScannedRows(MatrixView cluster_centers) const {
    const size_t cell_count = kmeans_.GetCenters().GetRowCount();
    return EstimateCost(cell_count, cluster_centers).scanned_row_count >
           kMaxClusterRowRatio * EstimateCost(cell_count, {}).scanned_row_count;
  }

  TrainingSample sample_;
  CostEstimator estimator_;
  std::vector<float> points_;
  KMeans kmeans_;
};

class Trainer {
 public:
  explicit Trainer(const TrainingInput& input)
      : input_(input),
        query_values_(SelectFittingQueries(input.queries)),
        max_cell_count_(std::clamp<size_t>(input.rows.GetRowCount() / kMinPointsPerCell, 1,
                                           kMaxCellCount / 2)) {}

  IvfModel TrainModel() {
    const double first_count = kCellsPerCubeRoot * std::cbrt(input_.total_row_count);
    cell_count_ = std::clamp<size_t>(input_.cell_count.value_or(first_count), 1, max_cell_count_);
    ChooseMetric();
    if (!input_.cell_count.has_value()) {
      ChooseCellCount();
      RecheckPrior();
    }
    IvfModel model = partitioning_->RefineCells();
    spdlog::info("chose {} cells {} a prior", model.GetCellCount(),
                 model.prior.mean_query.empty() ? "without" : "with");
    return model;
  }

 private:
  MatrixView GetQueries() const { return {query_values_, input_.schema.dimension}; }

  std::unique_ptr<Partitioning> CreatePartitioning(bool has_prior) const {
    return std::make_unique<Partitioning>(
        PrepareSample(input_.schema, input_.rows, GetQueries(), input_.total_row_count, has_prior));
  }

  void ChooseMetric() {
    for (const bool has_prior : {false, true}) {
      if (input_.schema.metric == Metric::kL2 ? has_prior : input_.has_prior == !has_prior)
        continue;
      auto partitioning = CreatePartitioning(has_prior);
      const CostEstimate cost = partitioning->GrowCells(cell_count_);
      if (partitioning_ != nullptr && !IsPriorWorthwhile(cost, cost_)) continue;
      partitioning_ = std::move(partitioning);
      cost_ = cost;
    }
  }

  // A weak prior widens the predictions of all lists. That gains while each cell has many clusters,
  // and loses once they have their own.
  void RecheckPrior() {
    const std::vector<float>& mean_query = partitioning_->GetPrior().mean_query;
    if (input_.has_prior.has_value() || mean_query.empty() ||
        ComputeNorm(mean_query) >= kMinDecisiveMeanQueryNorm) {
      return;
    }
    auto partitioning = CreatePartitioning(/*has_prior=*/false);
    const CostEstimate cost = partitioning->GrowCells(cell_count_);
    if (IsPriorWorthwhile(cost_, cost)) return;
    partitioning_ = std::move(partitioning);
    cost_ = cost;
    ChooseCellCount();
  }

  double GetScannedFraction(const CostEstimate& cost) const {
    return cost.scanned_row_count / static_cast<double>(input_.total_row_count);
  }

  bool IsPriorWorthwhile(const CostEstimate& with_prior, const CostEstimate& without_prior) const {
    return with_prior.nanoseconds <= kMinPriorGain * without_prior.nanoseconds ||
           (GetScannedFraction(without_prior) > kMinPriorScannedFraction &&
            with_prior.scanned_row_count <= kMinPriorRowGain * without_prior.scanned_row_count);
  }

  // The cost of clustered data falls only once most clusters have their own cell, so the growth
  // continues as long as the rows fall.
  void ChooseCellCount() {
    KMeans best_cells = partitioning_->GetCells();
    size_t best_cell_count = cell_count_;
    double min_nanoseconds = cost_.nanoseconds;
    CostEstimate last = cost_;
    bool separates_clusters = false;
    for (int failure_count = 0; failure_count < 2 && 3 * cell_count_ <= 2 * max_cell_count_;) {
      if (last.scan_nanoseconds < kMinScanShare * last.nanoseconds &&
          GetScannedFraction(last) <= kMinScannedFraction && !separates_clusters)
        break;
      cell_count_ = std::min(2 * cell_count_, max_cell_count_);
      const CostEstimate cost = partitioning_->GrowCells(cell_count_);
      // Fewer rows are worth a slightly higher cost: filters and idle queries read more of them.
      const bool is_affordable = cost.nanoseconds < min_nanoseconds + kMaxAddedNanoseconds ||
                                 kMinGain * cost.nanoseconds < cost_.nanoseconds ||
                                 GetScannedFraction(cost_) > kMaxScannedFraction;
      if (cost.nanoseconds < kMinGain * min_nanoseconds ||
          (is_affordable && cost.scanned_row_count < kMinRowGain * cost_.scanned_row_count)) {
        best_cells = partitioning_->GetCells();
        best_cell_count = cell_count_;
        cost_ = cost;
      } else if (cost.scanned_row_count > kMinRowGain * last.scanned_row_count &&
                 GetScannedFraction(cost) <= kMaxScannedFraction) {
        ++failure_count;
      }
      if (!is_affordable && cost.nanoseconds > kMaxCostRatio * min_nanoseconds) break;
      min_nanoseconds = std::min(min_nanoseconds, cost.nanoseconds);
      separates_clusters = cost.scanned_row_count < kMaxSeparatingRowRatio * last.scanned_row_count;
      last = cost;
    }
    partitioning_->RestoreCells(best_cells);
    cell_count_ = best_cell_count;
  }

  const TrainingInput& input_;
  std::vector<float> query_values_;
  size_t max_cell_count_;
  // The best choice so far, and its cost.
  std::unique_ptr<Partitioning> partitioning_;
  size_t cell_count_ = 0;
  CostEstimate cost_;
};

}  // namespace

size_t GetTrainingRowCount(uint64_t total_row_count, uint32_t dimension) {
  return std::min<size_t>(
      total_row_count,
      kMaxTrainingSizeBytes / (sizeof(float) * GetRotatedDimension(std::max(dimension, 128U))));
}

absl::StatusOr<std::shared_ptr<const Quantizer>> TrainQuantizer(const TrainingInput& input) {
  const Schema& schema = input.schema;
  if (schema.dimension < 1 || schema.dimension > kMaxDimension) {
    return absl::InvalidArgumentError(
        fmt::format("dimension {} is not between 1 and {}", schema.dimension, kMaxDimension));
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateRows(schema, input.rows, "training row"));
  LOCKSTEP_RETURN_IF_ERROR(ValidateRows(schema, input.queries, "sample query"));
  return std::make_shared<const Quantizer>(Trainer(input).TrainModel());
}

}  // namespace lockstep::index
