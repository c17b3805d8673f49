#include "index/ivf/sharding/hit_predictor.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// Of the cells that were not ranked, this many times the ranked ones are taken to be like the worst
// quarter of those.
constexpr size_t kUnrankedCellFactor = 2;
constexpr size_t kWorstCellDivisor = 4;
constexpr size_t kRankingGrowthFactor = 3;
// A complete ranking is made for a threshold far below the final one, at which the other cells have
// many times their final hits.
constexpr float kUnrankedToleranceFactor = 3;
// A higher calibrated tolerance relies on a node's correction of the prediction by its hits.
constexpr float kMaxMissTolerance = 0.04F;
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
  if (quantizer == nullptr) {
    return absl::DataLossError("shards of cells need an ivf quantizer of format 2 or later");
  }
  auto predictor = std::make_unique<HitPredictor>(quantizer);
  const IvfModel& model = predictor->quantizer_->GetModel();
  predictor->cell_shards_.resize(model.GetCellCount());
  const bool has_wide_bands = predictor->norm_limits_.HasWideBands();
  predictor->initial_outlier_scores_.assign(shard_count, has_wide_bands ? kInfinity : -kInfinity);
  predictor->has_unscored_long_rows_ = has_wide_bands;
  std::vector<float> row_counts(model.GetCellCount());
  for (const SegmentCells& segment : segments) {
    if (!IsValid(segment, model, shard_count)) {
      return absl::DataLossError(
          fmt::format("the cells of shard {} do not fit the quantizer", segment.shard));
    }
    for (size_t i = 0; i < segment.cells.size(); ++i) {
      if (segment.cells[i] == model.GetOutlierCell()) {
        predictor->initial_outlier_scores_[segment.shard] = kInfinity;
        if (!segment.outlier_values.empty()) predictor->has_unscored_long_rows_ = true;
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
    outlier.terms = quantizer_->GetTransform().TransformRow(vectors.GetRow(row), outlier.point);
    outlier.is_long = norm_limits_.IsLongRow(vectors.GetRow(row), outlier.terms);
  }
}

void HitPredictor::ScoreQuery(std::span<const float> vector, std::string_view plan_bytes,
                              CellRanker& ranker, QueryScores& scores) const {
  const IvfModel& model = quantizer_->GetModel();
  SearchPlan& plan = scores.plan;
  scores.complete_score = kInfinity;
  const absl::Status status = ParseSearchPlan(plan_bytes, model.GetCellCount(), plan);
  LOCKSTEP_CHECK(status.ok());
  scores.miss_tolerance =
      plan.is_distant ? 0 : std::min(plan.parameters.miss_tolerance, kMaxMissTolerance);
  const QueryTerms& terms = scores.terms;
  quantizer_->GetTransform().TransformQuery(vector, scores.terms);
  // A query that is out of distribution has its hits in many cells.
  if (plan.best_cells.empty() || plan.is_out_of_distribution) {
    ranker.RankCells(*quantizer_, terms,
                     plan.parameters.GetRankingSize() * (plan.is_out_of_distribution ? 8 : 1), 0,
                     scores.cells);
  } else {
    scores.cells.clear();
    for (const uint16_t cell : plan.best_cells) scores.cells.push_back({cell});
    ScoreCentroids(GetInstructionSet(), *quantizer_, terms, scores.cells);
  }
  FitCells(scores);

  scores.outlier_scores = initial_outlier_scores_;
  scores.long_row_score = has_unscored_long_rows_ ? kInfinity : -kInfinity;
  const Eigen::Map<const Eigen::VectorXf> query(terms.vector.data(), std::ssize(terms.vector));
  for (const Outlier& outlier : outliers_) {
    const Eigen::Map<const Eigen::VectorXf> point(outlier.point.data(), query.size());
    const float score = model.metric == Metric::kL2 ? -(query - point).squaredNorm()
                                                    : terms.alpha * outlier.terms.bias +
                                                          outlier.terms.norm * query.dot(point);
    const float max_score = score + kOutlierScoreMargin * std::abs(score);
    float& highest = scores.outlier_scores[outlier.shard];
    highest = std::max(highest, max_score);
    if (outlier.is_long) scores.long_row_score = std::max(scores.long_row_score, max_score);
  }
}

void HitPredictor::FitCells(QueryScores& scores) const {
  FitScoreDistributions(
      *quantizer_,
      EstimateResidualCosine(GetInstructionSet(), *quantizer_, scores.terms, scores.cells),
      scores.plan.parameters.spread_factor, scores.cells);
}

std::string HitPredictor::CompleteRanking(float hit_count, CellRanker& ranker,
                                          QueryScores& scores) const {
  SearchPlan& plan = scores.plan;
  if (plan.best_cells.empty() || plan.is_out_of_distribution) return "";
  while (scores.cells.size() <= kMaxPlannedRankingSize) {
    const double threshold = PredictThreshold(scores, hit_count);
    std::vector<float> hits(scores.cells.size());
    PredictCellHits(scores, scores.terms.ScaleScore(threshold), hits);
    if (EstimateUnrankedHits(hits) <=
        kUnrankedToleranceFactor * scores.miss_tolerance * hit_count) {
      scores.complete_score = threshold;
      plan.is_ranking_complete = true;
      plan.best_cells.resize(scores.cells.size());
      std::ranges::transform(scores.cells, plan.best_cells.begin(), &CellScores::cell);
      return SerializeSearchPlan(plan);
    }
    const size_t count = kRankingGrowthFactor * scores.cells.size();
    if (count > kMaxPlannedRankingSize) break;
    ranker.RankCells(*quantizer_, scores.terms, count, 0, scores.cells);
    ranker.VerifyRanking(*quantizer_, scores.terms, count, hit_count, scores.cells);
    FitCells(scores);
    if (scores.cells.size() <= hits.size()) break;
  }
  return "";
}

float HitPredictor::EstimateUnrankedHits(std::span<float> hits) const {
  if (hits.size() >= cell_shards_.size()) return 0;
  const auto worst_end = hits.begin() + static_cast<ptrdiff_t>(hits.size() / kWorstCellDivisor);
  std::ranges::nth_element(hits, worst_end);
  const size_t count =
      std::min(kUnrankedCellFactor * hits.size(), cell_shards_.size() - hits.size());
  return std::reduce(hits.begin(), worst_end) * static_cast<float>(kWorstCellDivisor * count) /
         static_cast<float>(hits.size());
}

void HitPredictor::PredictCellHits(const QueryScores& scores, float threshold,
                                   std::span<float> hits) const {
  const BandProducts thresholds =
      BandThresholds(quantizer_->GetModel(), scores.terms).ComputeProducts(threshold);
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < hits.size(); ++i) {
      const CellScores& cell = scores.cells[i];
      hits[i] = SumLanes(
          LoadFloats(list_row_counts_[cell.cell].data()) *
          ApproximateProbability(ComputeLogProbability(cell.mean, cell.deviation, thresholds)));
    }
  });
}

double HitPredictor::PredictThreshold(const QueryScores& scores, float hit_count) const {
  std::vector<float> hits(scores.cells.size());
  const double threshold = scores.terms.RestoreScore(
      BisectThreshold(BandThresholds(quantizer_->GetModel(), scores.terms), scores.cells, hit_count,
                      [&](float score) {
                        PredictCellHits(scores, score, hits);
                        return std::reduce(hits.begin(), hits.end());
                      }));
  // The model's normal distributions have no upper bound.
  return quantizer_->GetModel().metric == Metric::kCosine ? std::min(threshold, 1.0) : threshold;
}

bool HitPredictor::HasLongHit(const QueryScores& scores, double threshold) {
  return scores.long_row_score >= scores.terms.ScaleScore(threshold);
}

bool HitPredictor::IsUnlistedLongHit(const QueryScores& scores, double score) const {
  // For dot, the factor is the norm of the query.
  return score > scores.terms.factor * norm_limits_.GetMaxVectorNorm() &&
         std::ranges::max(scores.outlier_scores) < scores.terms.ScaleScore(score);
}

bool HitPredictor::HasPriorWithUnequalNorms() const {
  constexpr float kMaxEqualNormRatio = 1.1F;
  const IvfModel& model = quantizer_->GetModel();
  if (model.metric != Metric::kDot || model.prior.mean_query.empty()) return false;
  return std::ranges::max(model.prior.high_norms) >
         kMaxEqualNormRatio * std::ranges::min(model.prior.low_norms);
}

float HitPredictor::PredictHits(const QueryScores& scores, double threshold,
                                std::vector<float>& hit_counts) const {
  const float scaled = scores.terms.ScaleScore(threshold);
  std::vector<float> hits(scores.cells.size());
  PredictCellHits(scores, scaled, hits);
  hit_counts.assign(scores.outlier_scores.size(), 0);
  for (size_t i = 0; i < hits.size(); ++i) {
    for (const uint32_t shard : cell_shards_[scores.cells[i].cell]) hit_counts[shard] += hits[i];
  }
  const float unranked_hits = threshold >= scores.complete_score ? 0 : EstimateUnrankedHits(hits);
  for (size_t shard = 0; shard < hit_counts.size(); ++shard) {
    hit_counts[shard] += unranked_hits / static_cast<float>(hit_counts.size());
    if (scores.outlier_scores[shard] >= scaled || std::isnan(hit_counts[shard]))
      hit_counts[shard] = kInfinity;
  }
  return std::reduce(hits.begin(), hits.end()) + unranked_hits;
}

}  // namespace lockstep::index
