#include "router/core/queries/shard_skipper.h"

#include <algorithm>
#include <cmath>

namespace lockstep::router {
namespace {

// A choice uses this fraction of the permitted misses, so that the check with the real score rarely
// fails.
constexpr float kChoiceSlack = 0.3F;
// The lower bound of the factor by which the searched shards' real hits correct the prediction.
constexpr float kMinCorrection = 0.5F;
// A shard's real share of the hits often exceeds the predicted one.
constexpr float kShareFactor = 2;
constexpr float kShareOffset = 0.05F;

// Nodes omit the scores below one that this many times k rows are expected to reach. That ends the
// search of a shard with few hits early.
constexpr float kMinimumScoreDepth = 8;
// The same where the ranking is complete, which makes the prediction more accurate.
constexpr float kCompleteRankingDepth = 3;

// The model does not describe a query's hits if it predicts less than this fraction of them.
constexpr float kMinPredictedHitFraction = 0.001F;

float GetMaxMissedHitCount(const Query& query) {
  return kSkippedMissShare / (1 - kSkippedMissShare) * query.cell_scores.miss_tolerance *
         static_cast<float>(query.GetK());
}

}  // namespace

void ShardSkipper::SkipShards(Query& query) {
  query.first_attempt = AttemptTree::kRoot;
  query.skipped_attempt.reset();
  query.hit_shares.clear();
  query.attempts[AttemptTree::kRoot].minimum_score = query.plan.minimum_score;
  if (query.is_lookup || query.task.version->prepared->hit_predictor == nullptr) return;
  const index::HitPredictor& predictor = *query.task.version->prepared->hit_predictor;
  const auto k = static_cast<float>(query.GetK());
  predictor.ScoreQuery(query.task.vector, query.plan.bytes, ranker_, query.cell_scores);
  float minimum_score = kNoMinimumScore;
  if (!query.has_filter && query.exclude_ids.size() <= 1) {
    query.plan.first_round_bytes =
        predictor.CompleteRanking(kCompleteRankingDepth * k, ranker_, query.cell_scores);
    minimum_score = static_cast<float>(
        query.plan.first_round_bytes.empty()
            ? predictor.PredictThreshold(query.cell_scores, kMinimumScoreDepth * k)
            : query.cell_scores.complete_score);
  }
  const double threshold = predictor.PredictThreshold(query.cell_scores, k);
  if (index::HitPredictor::HasLongHit(query.cell_scores, threshold)) {
    query.plan.first_round_bytes.clear();
    minimum_score = kNoMinimumScore;
  }
  predictor.PredictHits(query.cell_scores, threshold, hit_counts_);
  PartitionShards(query.attempts.GetShards(AttemptTree::kRoot),
                  kChoiceSlack * GetMaxMissedHitCount(query));
  query.first_attempt = SplitLeaf(query, AttemptTree::kRoot);
  query.attempts[query.first_attempt].minimum_score = minimum_score;
  query.hit_shares.resize(hit_counts_.size());
  std::ranges::transform(hit_counts_, query.hit_shares.begin(), [&](float hit_count) {
    return std::min(1.0F, kShareFactor * hit_count / k + kShareOffset);
  });
}

bool ShardSkipper::ReopenShards(Query& query, std::span<const index::Hit> hits,
                                bool has_missing_shards) {
  if (!query.skipped_attempt.has_value()) return false;
  const AttemptIndex skipped = *query.skipped_attempt;
  const index::HitPredictor& predictor = *query.task.version->prepared->hit_predictor;
  // Hits that the model does not describe may be long rows, in any shard. A node needs the search
  // without a minimum score, at which it would predict no hit either.
  if (hits.size() < query.GetK() ||
      predictor.IsUnlistedLongHit(query.cell_scores, hits.front().score) ||
      (predictor.PredictHits(query.cell_scores, hits.back().score, hit_counts_) <
           kMinPredictedHitFraction * static_cast<float>(query.GetK()) &&
       predictor.HasPriorWithUnequalNorms())) {
    query.attempts.ReopenAttempt(skipped, kNoMinimumScore);
    query.skipped_attempt.reset();
    return true;
  }
  const float threshold = hits.back().score;
  const std::span<const uint32_t> shards = query.attempts.GetShards(skipped);
  double skipped_count = 0;
  double searched_count = 0;
  for (const float count : hit_counts_) searched_count += std::isfinite(count) ? count : 0;
  for (const uint32_t shard : shards) {
    skipped_count += hit_counts_[shard];
    searched_count -= std::isfinite(hit_counts_[shard]) ? hit_counts_[shard] : 0;
  }
  // A filter may pass every row of a skipped shard, however few it passes in the searched ones.
  const double min_correction =
      query.has_filter || query.exclude_ids.size() > 1 || has_missing_shards ? 1 : kMinCorrection;
  const double correction = std::max(min_correction, (query.GetK() + 1.0) / (searched_count + 1));
  const auto max_hit_count = static_cast<float>(GetMaxMissedHitCount(query) / correction);
  if (skipped_count <= max_hit_count) return false;
  PartitionShards(shards, kChoiceSlack * max_hit_count);
  query.attempts.ReopenAttempt(
      skipped,
      index::HitPredictor::HasLongHit(query.cell_scores, threshold) ? kNoMinimumScore : threshold);
  SplitLeaf(query, skipped);
  return true;
}

void ShardSkipper::PartitionShards(std::span<const uint32_t> shards, float max_hit_count) {
  choice_.shards.assign(shards.begin(), shards.end());
  std::ranges::sort(choice_.shards, std::greater(),
                    [&](uint32_t shard) { return hit_counts_[shard]; });
  uint32_t searched_count = shards.size();
  for (float sum = 0; searched_count > 1; --searched_count) {
    sum += hit_counts_[choice_.shards[searched_count - 1]];
    if (sum >= max_hit_count) break;
  }
  choice_.groups = {{kNoNode, searched_count},
                    {kNoNode, static_cast<uint32_t>(shards.size()) - searched_count}};
}

AttemptIndex ShardSkipper::SplitLeaf(Query& query, AttemptIndex leaf) {
  query.skipped_attempt.reset();
  if (choice_.groups.back().shard_count == 0) return leaf;
  const AttemptIndex searched = query.attempts.SplitLeaf(leaf, choice_).offset;
  query.attempts.SkipLeaf(searched + 1);
  query.skipped_attempt = searched + 1;
  return searched;
}

}  // namespace lockstep::router
