#include "index/ivf/sharding/hit_predictor.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "index/ivf/planning/normal_tail.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// The threshold is searched within this many standard deviations of the cells' means.
constexpr float kMaxDeviationCount = 6;
constexpr int kMaxBisectionStepCount = 24;
constexpr float kHitCountPrecision = 1.15F;
// The cells that were not ranked are taken to hold as many hits as this part of the ranked ones.
constexpr size_t kWorstCellDivisor = 4;
// Covers the rounding of an outlier's score in the quantizer's space.
constexpr float kOutlierScoreMargin = 1e-3F;

bool IsValid(const SegmentCells& segment, const IvfModel& model, uint32_t shard_count) {
  return segment.shard < shard_count && segment.cells.size() == segment.row_counts.size() &&
         std::ranges::all_of(
             segment.cells, [&](uint32_t cell) { return cell <= model.GetOutlierCell(); }) &&
         std::ranges::count(segment.row_counts, 0) == 0 &&
         segment.outlier_values.size() % model.dimension == 0 &&
         std::ranges::all_of(
             segment.outlier_values, [](float value) { return std::isfinite(value); });
}

}  // namespace

absl::StatusOr<std::unique_ptr<HitPredictor>> HitPredictor::Create(
    const std::shared_ptr<const Quantizer>& quantizer, uint32_t shard_count,
    std::span<const SegmentCells> segments) {
  if (quantizer == nullptr || quantizer->GetFormatVersion() != IvfQuantizer::kFormatVersion) {
    return absl::DataLossError("shards of cells need an ivf quantizer of format 2");
  }
  auto predictor = std::make_unique<HitPredictor>();
  predictor->quantizer_ = std::static_pointer_cast<const IvfQuantizer>(quantizer);
  const IvfModel& model = predictor->quantizer_->GetModel();
  predictor->cell_shards_.resize(model.GetCellCount());
  predictor->initial_outlier_scores_.assign(shard_count, -kInfinity);
  std::vector<float> row_counts(model.GetCellCount());
  for (const SegmentCells& segment : segments) {
    if (!IsValid(segment, model, shard_count)) {
      return absl::DataLossError(
          fmt::format("the cells of shard {} do not fit the quantizer", segment.shard));
    }
    for (size_t i = 0; i < segment.cells.size(); ++i) {
      if (segment.cells[i] == model.GetOutlierCell()) {
        predictor->initial_outlier_scores_[segment.shard] = kInfinity;
      } else {
        std::vector<uint32_t>& shards = predictor->cell_shards_[segment.cells[i]];
        if (shards.empty() || shards.back() != segment.shard) shards.push_back(segment.shard);
        row_counts[segment.cells[i]] += static_cast<float>(segment.row_counts[i]);
      }
    }
    predictor->AddOutliers(segment);
  }
  predictor->list_row_counts_ = model.list_fractions;
  for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) {
    BandValues& bands = predictor->list_row_counts_[cell];
    const float fraction = std::max(std::reduce(bands.begin(), bands.end()), 1e-20F);
    for (float& value : bands) value = value / fraction * row_counts[cell];
  }
  return predictor;
}

void HitPredictor::AddOutliers(const SegmentCells& segment) {
  const IvfModel& model = quantizer_->GetModel();
  const MatrixView vectors = {segment.outlier_values, model.dimension};
  for (size_t row = 0; row < vectors.GetRowCount(); ++row) {
    Outlier& outlier = outliers_.emplace_back(segment.shard);
    outlier.point.resize(model.centroids.dimension);
    outlier.norm = quantizer_->GetTransform().TransformRow(vectors.GetRow(row), outlier.point);
  }
}

void HitPredictor::ScoreQuery(std::span<const float> vector, std::string_view plan_bytes,
                              CellRanker& ranker, QueryScores& scores) const {
  const IvfModel& model = quantizer_->GetModel();
  SearchPlan plan;
  const absl::Status status = ParseSearchPlan(plan_bytes, model.GetCellCount(), plan);
  LOCKSTEP_CHECK(status.ok());
  scores.miss_tolerance = plan.parameters.miss_tolerance;
  scores.vector.resize(model.centroids.dimension);
  const double norm = quantizer_->GetTransform().TransformVector(vector, scores.vector);
  scores.score_factor = model.metric == Metric::kDot && norm > 0 ? norm : 1;

  scores.ranked_cell_count =
      ranker.ScoreBestCells(*quantizer_, scores.vector, GetFirstRankingSize(plan.parameters),
                            plan.best_cells, scores.cells);
  const float residual_cosine =
      EstimateResidualCosine(GetInstructionSet(), *quantizer_, scores.vector,
                             std::span(scores.cells).first(scores.ranked_cell_count));
  FitScoreDistributions(*quantizer_, residual_cosine, plan.parameters.spread_factor, scores.cells);

  scores.outlier_scores = initial_outlier_scores_;
  const Eigen::Map<const Eigen::VectorXf> query(scores.vector.data(), std::ssize(scores.vector));
  for (const Outlier& outlier : outliers_) {
    const Eigen::Map<const Eigen::VectorXf> point(outlier.point.data(), query.size());
    const float score = model.metric == Metric::kL2 ? -(query - point).squaredNorm()
                                                    : outlier.norm * query.dot(point);
    float& highest = scores.outlier_scores[outlier.shard];
    highest = std::max(highest, score + kOutlierScoreMargin * std::abs(score));
  }
}

void HitPredictor::PredictCellHits(const QueryScores& scores, float threshold,
                                   std::span<float> hits) const {
  CallVectorized(GetInstructionSet(), [&] {
    const Floats thresholds =
        threshold / LoadFloats(quantizer_->GetModel().bands.typical_norms.data());
    for (size_t i = 0; i < hits.size(); ++i) {
      const CellScores& cell = scores.cells[i];
      const Floats distances = ClampLanes((cell.mean - thresholds) * cell.inverse_deviation,
                                          -kMaxDistance, kMaxDistance);
      hits[i] = cell.weight * SumLanes(LoadFloats(list_row_counts_[cell.cell].data()) *
                                       ApproximateProbability(ComputeLogProbability(distances)));
    }
  });
}

double HitPredictor::PredictThreshold(const QueryScores& scores, float hit_count) const {
  const auto [min_norm, max_norm] = std::ranges::minmax(quantizer_->GetModel().bands.typical_norms);
  float low = std::numeric_limits<float>::max();
  float high = std::numeric_limits<float>::lowest();
  for (const CellScores& cell : std::span(scores.cells).first(scores.ranked_cell_count)) {
    const float top = cell.mean + kMaxDeviationCount / cell.inverse_deviation;
    const float bottom = cell.mean - 1 / cell.inverse_deviation;
    low = std::min({low, bottom * min_norm, bottom * max_norm});
    high = std::max({high, top * min_norm, top * max_norm});
  }
  std::vector<float> hits(scores.ranked_cell_count);
  for (int step = 0; step < kMaxBisectionStepCount; ++step) {
    const float middle = low / 2 + high / 2;
    PredictCellHits(scores, middle, hits);
    const float count = std::reduce(hits.begin(), hits.end());
    (count >= hit_count ? low : high) = middle;
    if (count >= hit_count && count <= kHitCountPrecision * hit_count) break;
  }
  return low * scores.score_factor;
}

void HitPredictor::PredictHits(const QueryScores& scores, double threshold,
                               std::vector<float>& hit_counts) const {
  constexpr double kLimit = std::numeric_limits<float>::max();
  const auto scaled =
      static_cast<float>(std::clamp(threshold / scores.score_factor, -kLimit, kLimit));
  std::vector<float> hits(scores.cells.size());
  PredictCellHits(scores, scaled, hits);
  hit_counts.assign(scores.outlier_scores.size(), 0);
  for (size_t i = 0; i < scores.ranked_cell_count; ++i) {
    for (const uint32_t shard : cell_shards_[scores.cells[i].cell]) hit_counts[shard] += hits[i];
  }
  float unranked_hits = 0;
  if (scores.ranked_cell_count < cell_shards_.size()) {
    const auto ranked_end = hits.begin() + static_cast<ptrdiff_t>(scores.ranked_cell_count);
    const auto worst_end =
        hits.begin() + static_cast<ptrdiff_t>(scores.ranked_cell_count / kWorstCellDivisor);
    std::nth_element(hits.begin(), worst_end, ranked_end);
    unranked_hits =
        std::max(std::reduce(hits.begin(), worst_end), std::reduce(ranked_end, hits.end()));
  }
  for (size_t shard = 0; shard < hit_counts.size(); ++shard) {
    hit_counts[shard] += unranked_hits / static_cast<float>(hit_counts.size());
    if (scores.outlier_scores[shard] >= scaled || std::isnan(hit_counts[shard]))
      hit_counts[shard] = kInfinity;
  }
}

}  // namespace lockstep::index
