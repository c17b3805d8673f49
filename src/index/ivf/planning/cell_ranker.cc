#include "index/ivf/planning/cell_ranker.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <optional>

namespace lockstep::index {
namespace {

// The best cells are among this many times their number of best coarse estimates.
constexpr size_t kCandidatesPerCell = 2;
// Candidates are scored in batches that double, until one has less than this part of the hits.
constexpr size_t kFirstBatchSize = 64;
constexpr float kNegligibleHitFraction = 0.002F;
// The sort orders cells by the logarithm of their distance from the best one, in deviations. The
// next of several tight clusters can be as far as the precision of a float allows.
constexpr int kBucketsPerOctaveLog2 = 5;
constexpr size_t kBucketCount = 24 << kBucketsPerOctaveLog2;
// The error of a coarse estimate, per norm of both vectors and over the root of the dimension.
constexpr float kEstimateError = 0.8F;
// VerifyRanking allows this part of the hits outside the ranking, or multiplies the scored cells.
constexpr float kMaxUnrankedHitFraction = 0.01F;
constexpr size_t kVerificationGrowthFactor = 4;

// Returns the standard deviation of the error of the coarse estimate of `cell`.
float GetEstimateError(const IvfModel& model, const QueryTerms& query, const CellScores& cell) {
  // For l2, the terms give the norm of the centroid; see codes.h.
  const float centroid_factor =
      model.metric == Metric::kL2
          ? 2 * std::sqrt(std::max(
                    query.norm * query.norm + cell.terms.offset - cell.terms.centroid_product,
                    0.0F))
          : model.cells[cell.cell].mean;
  return kEstimateError * query.norm * centroid_factor /
         std::sqrt(static_cast<float>(model.centroids.dimension));
}

float PredictHits(InstructionSet instruction_set, const Quantizer& quantizer,
                  std::span<const CellScores> cells, const BandThresholds& bands, float score) {
  const BandProducts thresholds = bands.ComputeProducts(score);
  const CellTable& table = quantizer.GetCellTable();
  return quantizer.GetModel().row_count * CallVectorized(instruction_set, [&] {
           Floats sums = 0;
           for (const CellScores& cell : cells) {
             sums += table.GetCell(cell.cell).row_fraction *
                     ApproximateProbability(
                         ComputeLogProbability(cell.mean, cell.deviation, thresholds));
           }
           return SumLanes(sums * LoadFloats(table.GetBandFractions().data()));
         });
}

}  // namespace

void CellRanker::RankCells(const Quantizer& quantizer, const QueryTerms& query, size_t count,
                           float hit_count, std::vector<CellScores>& cells) {
  const IvfModel& model = quantizer.GetModel();
  scored_cells_.clear();
  if (kCandidatesPerCell * count >= model.GetCellCount()) {
    scored_cells_.resize(model.GetCellCount());
    for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) scored_cells_[cell].cell = cell;
    ScoreCells(quantizer, query, scored_cells_);
    return SortCells(cells);
  }
  const float spread_weight =
      kRankingDeviationCount * query.norm / std::sqrt(static_cast<float>(model.dimension));
  quantizer.GetCellTable().GetCodes().FindBestCells(instruction_set_, query.vector, spread_weight,
                                                    kCandidatesPerCell * count, candidates_, keys_);
  const BandThresholds bands(model, query);
  std::optional<float> threshold;
  for (int64_t end_key = std::numeric_limits<int64_t>::max();;) {
    const size_t first = scored_cells_.size();
    const size_t count_after = hit_count > 0 ? std::max(kFirstBatchSize, 2 * first) : keys_.size();
    // The keys of the scored candidates are the highest, so they need no removal.
    const SortKey min_key = FindThreshold(instruction_set_, keys_, count_after, count_after / 8);
    indexes_.resize(keys_.size() + kSelectionPadding);
    indexes_.resize(SelectKeys(instruction_set_, keys_, min_key, 0, indexes_.data()));
    scored_cells_.resize(indexes_.size() + 1);
    size_t end = first;
    for (const uint32_t index : indexes_) {
      scored_cells_[end].cell = candidates_[index];
      end += keys_[index] < end_key ? 1 : 0;
    }
    scored_cells_.pop_back();
    end_key = min_key;
    ScoreCells(quantizer, query, std::span(scored_cells_).subspan(first));
    if (scored_cells_.size() == keys_.size()) break;
    std::span<const CellScores> batch = std::span(scored_cells_).subspan(first);
    if (!threshold.has_value()) {
      threshold = BisectThreshold(bands, batch, hit_count, [&](float score) {
        return PredictHits(instruction_set_, quantizer, batch, bands, score);
      });
      SortCells(cells);
      batch = std::span(cells).last(cells.size() / 2);
    }
    if (PredictHits(instruction_set_, quantizer, batch, bands, *threshold) <
        kNegligibleHitFraction * hit_count)
      break;
  }
  SortCells(cells);
  // Many cells that were not scored are better than the worst of those that were.
  cells.resize(std::min((cells.size() + 1) / kCandidatesPerCell, 2 * count));
}

bool CellRanker::VerifyRanking(const Quantizer& quantizer, const QueryTerms& query, size_t count,
                               float hit_count, std::vector<CellScores>& cells) {
  const IvfModel& model = quantizer.GetModel();
  const size_t initial_scored_count = scored_cells_.size();
  while (scored_cells_.size() < model.GetCellCount()) {
    // The last ranked cell stands for as many unscored ones as are scored.
    CellScores unscored = cells.back();
    const float error = GetEstimateError(model, query, unscored);
    // Cells that are wider than the error have their hits spread evenly, so the scored ones are a
    // sufficient sample of the others.
    if (error <= unscored.deviation) break;
    unscored.deviation = error;
    const BandThresholds bands(model, query);
    const float threshold = BisectThreshold(bands, cells, hit_count, [&](float score) {
      return PredictHits(instruction_set_, quantizer, cells, bands, score);
    });
    const float scored_fraction =
        static_cast<float>(scored_cells_.size()) / static_cast<float>(model.GetCellCount());
    const float unscored_hit_count =
        PredictHits(instruction_set_, quantizer, {&unscored, 1}, bands, threshold) *
        scored_fraction / quantizer.GetCellTable().GetCell(unscored.cell).row_fraction;
    if (unscored_hit_count <= kMaxUnrankedHitFraction * hit_count) break;
    RankCells(quantizer, query,
              kVerificationGrowthFactor * scored_cells_.size() / kCandidatesPerCell, 0, cells);
  }
  if (scored_cells_.size() == initial_scored_count) return false;
  cells.resize(std::min(cells.size(), 2 * count));
  return true;
}

void CellRanker::ScoreCells(const Quantizer& quantizer, const QueryTerms& query,
                            std::span<CellScores> cells) const {
  ScoreCentroids(instruction_set_, quantizer, query, cells);
  const auto dimension = static_cast<float>(quantizer.GetModel().dimension);
  FitScoreDistributions(quantizer, 1 / std::sqrt(dimension), 1, cells);
}

void CellRanker::SortCells(std::vector<CellScores>& cells) {
  // Unlike that of floats, the maximum of integers has no long chain of dependent instructions.
  int64_t maximum = std::numeric_limits<int64_t>::min();
  for (size_t i = 0; i < scored_cells_.size(); ++i)
    maximum =
        std::max<int64_t>(maximum, int64_t{EncodeSortKey(scored_cells_[i].GetKey())} << 32 | i);
  const CellScores best = scored_cells_[static_cast<uint32_t>(maximum)];
  const float distance_factor = 0.5F / best.deviation;
  std::array<uint32_t, kBucketCount> offsets = {};
  buckets_.resize(scored_cells_.size());
  for (size_t i = 0; i < buckets_.size(); ++i) {
    const float distance = 1 + (best.GetKey() - scored_cells_[i].GetKey()) * distance_factor;
    const uint32_t bits = std::bit_cast<uint32_t>(distance) - std::bit_cast<uint32_t>(1.0F);
    buckets_[i] = std::min<size_t>(bits >> (23 - kBucketsPerOctaveLog2), kBucketCount - 1);
    ++offsets[buckets_[i]];
  }
  std::exclusive_scan(offsets.begin(), offsets.begin() + std::ranges::max(buckets_) + 1,
                      offsets.begin(), 0U);
  cells.resize(buckets_.size());
  for (size_t i = 0; i < buckets_.size(); ++i) cells[offsets[buckets_[i]]++] = scored_cells_[i];
}

}  // namespace lockstep::index
