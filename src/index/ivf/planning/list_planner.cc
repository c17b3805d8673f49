#include "index/ivf/planning/list_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace lockstep::index {
namespace {

// In rows of the catalog: every node reads at least a block of each cell.
constexpr float kProbeCost = 48;
// Of each doubling of the rank, this many cells are sampled to choose the threshold and the
// density.
constexpr size_t kSamplesPerOctave = 12;
constexpr float kMinLogDensity = -24;
constexpr int kDensityStepCount = 7;
// A query that is this many times farther from its best cell than the limit of the distribution has
// its hits in the cells' tails, which nothing has measured. The farthest of 1,000 ordinary queries
// has a ratio of up to 1.25 (journal/bug-drifted-query-recall.md).
constexpr float kMaxDistanceRatio = 1.35F;

// Converts ListPlanner::GetBestCentroidScore to a distance, or to the tangent of an angle.
float GetCentroidDistance(Metric metric, float score) {
  if (metric == Metric::kL2) return std::sqrt(std::max(-score, 0.0F));
  return score > 0 ? std::sqrt(std::max(1 - score * score, 0.0F)) / score
                   : std::numeric_limits<float>::infinity();
}

}  // namespace

bool IsDistantScore(Metric metric, float score, float reference_score) {
  return GetCentroidDistance(metric, score) >
         kMaxDistanceRatio * GetCentroidDistance(metric, reference_score);
}

SearchPlan ListPlanner::StartQuery(const Quantizer& quantizer, std::span<const float> vector,
                                   const SearchParameters& parameters, float hit_count,
                                   float verified_hit_count) {
  quantizer_ = &quantizer;
  parameters_ = parameters;
  samples_.clear();
  quantizer.GetTransform().TransformQuery(vector, query_);
  const size_t ranking_size = std::min(parameters.GetRankingSize(), kMaxPlannedRankingSize);
  ranker_.RankCells(quantizer, query_, ranking_size, hit_count, cells_);
  has_extended_ranking_ =
      verified_hit_count > 0 &&
      ranker_.VerifyRanking(quantizer, query_, ranking_size, verified_hit_count, cells_);
  cells_.resize(std::min(cells_.size(), kMaxPlannedRankingSize));
  parameters_.residual_cosine =
      EstimateResidualCosine(GetInstructionSet(), quantizer, query_, cells_);
  SearchPlan plan = {parameters_, std::vector<uint16_t>(cells_.size())};
  std::ranges::transform(cells_, plan.best_cells.begin(), &CellScores::cell);
  return plan;
}

float ListPlanner::GetBestCentroidScore() const {
  const auto get_score = [&](const CellScores& scores) {
    return quantizer_->GetModel().metric == Metric::kL2
               ? scores.terms.offset
               : scores.terms.centroid_product / std::max(query_.norm, 1e-6F);
  };
  return get_score(std::ranges::max(cells_, {}, get_score));
}

[[gnu::always_inline]] inline Integers ListPlanner::CellLists::SelectBands(float density) const {
  const Floats gains = (probabilities - density) * row_counts;
  return (gains > 0) & (SumLanes(gains > 0 ? gains : 0) >= density * probe_cost ? -1 : 0);
}

[[gnu::always_inline]] inline ListPlanner::CellLists ListPlanner::GetLists(size_t index,
                                                                           float weight) const {
  const IvfModel& model = quantizer_->GetModel();
  const CellScores& cell = cells_[index];
  return {
      .row_counts = weight * model.row_count * LoadFloats(model.list_fractions[cell.cell].data()),
      .mean = cell.mean,
      .deviation = cell.deviation,
      .probe_cost = index < kFreeCellCount ? 0 : weight * kProbeCost};
}

void ListPlanner::SampleCells() {
  if (!samples_.empty()) return;
  const IvfModel& model = quantizer_->GetModel();
  for (const CellScores& cell : cells_) {
    __builtin_prefetch(&model.list_fractions[cell.cell].front());
    __builtin_prefetch(&model.list_fractions[cell.cell].back());
  }
  bands_ = {model, query_};
  FitScoreDistributions(*quantizer_, parameters_.residual_cosine, parameters_.spread_factor,
                        cells_);
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t first = 0, count = 0; first < cells_.size(); first += count) {
      count = std::min(std::bit_floor(first / kSamplesPerOctave | 1), cells_.size() - first);
      samples_.push_back(GetLists(first + count / 2, static_cast<float>(count)));
    }
  });
}

float ListPlanner::PredictHits(float threshold) {
  const BandProducts products = bands_.ComputeProducts(threshold);
  return CallVectorized(GetInstructionSet(), [&] {
    Floats hit_counts = 0;
    for (CellLists& lists : samples_) {
      lists.probabilities =
          ApproximateProbability(ComputeLogProbability(lists.mean, lists.deviation, products));
      hit_counts += lists.probabilities * lists.row_counts;
    }
    return SumLanes(hit_counts);
  });
}

float ListPlanner::PredictHitCount(float score) {
  SampleCells();
  return PredictHits(query_.ScaleScore(score));
}

float ListPlanner::ChooseDensity(float hit_count) const {
  return CallVectorized(GetInstructionSet(), [&] {
    float low = kMinLogDensity;
    float high = 0;
    for (int step = 0; step < kDensityStepCount; ++step) {
      const float middle = (low + high) / 2;
      const float density = std::exp2(middle);
      Floats row_counts = 0;
      Floats hit_counts = 0;
      for (const CellLists& lists : samples_) {
        const Floats counts = lists.SelectBands(density) != 0 ? lists.row_counts : 0;
        row_counts += counts;
        hit_counts += counts * lists.probabilities;
      }
      const float tolerance = parameters_.GetTolerance(SumLanes(row_counts),
                                                       quantizer_->GetModel().row_count, hit_count);
      (SumLanes(hit_counts) > (1 - tolerance) * hit_count ? low : high) = middle;
    }
    return std::exp2(low);
  });
}

float ListPlanner::PredictThreshold(float hit_count) {
  SampleCells();
  return BisectThreshold(bands_, samples_, hit_count,
                         [&](float score) { return PredictHits(score); });
}

float ListPlanner::PredictScore(float hit_count) {
  return static_cast<float>(query_.RestoreScore(PredictThreshold(hit_count)));
}

void ListPlanner::ChooseLists(float hit_count, SearchPlan& plan) {
  parameters_.miss_tolerance = plan.parameters.miss_tolerance;
  const float threshold = PredictThreshold(hit_count);
  const float density = ChooseDensity(PredictHits(threshold));
  const BandProducts products = bands_.ComputeProducts(threshold);
  plan.best_cells.clear();
  plan.planned_cells.resize(cells_.size());
  plan.planned_cells.resize(CallVectorized(GetInstructionSet(), [&] {
    size_t count = 0;
    for (size_t i = 0; i < cells_.size(); ++i) {
      CellLists lists = GetLists(i, 1);
      lists.probabilities =
          ApproximateProbability(ComputeLogProbability(lists.mean, lists.deviation, products));
      const uint16_t band_count = std::bit_width(GetLaneBits(lists.SelectBands(density)));
      plan.planned_cells[count] = {static_cast<uint16_t>(cells_[i].cell), band_count,
                                   cells_[i].terms.centroid_product};
      count += band_count > 0 ? 1 : 0;
    }
    return count;
  }));
  std::ranges::sort(plan.planned_cells, {}, &PlannedCell::cell);
}

}  // namespace lockstep::index
