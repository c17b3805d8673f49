#include "router/core/queries/merger.h"

#include <algorithm>
#include <bit>

#include "net/json/catalog_fields.h"

namespace lockstep::router {
namespace {

using index::Hit;

// Fills `output`, which is no longer than both inputs together, with their best hits. Which input
// is next is unpredictable, so the loop selects without branching.
void MergePair(std::span<const Hit> left, std::span<const Hit> right, index::RankOrder order,
               std::span<Hit> output) {
  const Hit* next_left = left.data();
  const Hit* next_right = right.data();
  const Hit* const left_end = next_left + left.size();
  const Hit* const right_end = next_right + right.size();
  size_t count = 0;
  for (; count < output.size() && next_left != left_end && next_right != right_end; ++count) {
    bool takes_left = next_left->score > next_right->score;
    if (next_left->score == next_right->score) [[unlikely]] {
      takes_left = order(*next_left, *next_right);
    }
    output[count] = *(__builtin_unpredictable(takes_left) ? next_left : next_right);
    next_left += static_cast<size_t>(takes_left);
    next_right += static_cast<size_t>(!takes_left);
  }
  std::copy_n(next_left != left_end ? next_left : next_right, output.size() - count,
              output.begin() + count);
}

}  // namespace

void Merger::MergeReplies(const Query& query) {
  cover_.clear();
  query.attempts.CollectCover(cover_);
  CheckCoverage(query);

  lists_.clear();
  missing_shards_.clear();
  for (const AttemptIndex index : cover_) {
    if (query.attempts[index].state == Attempt::State::kMissing) {
      std::ranges::copy(query.attempts.GetShards(index), std::back_inserter(missing_shards_));
    } else {
      lists_.push_back(query.GetHits(query.attempts[index]));
    }
  }
  std::ranges::sort(missing_shards_);
  MergeLists(query.GetK(), query.GetRankOrder());

  incomplete_attempts_.clear();
  for (const AttemptIndex index : cover_) {
    const Attempt& attempt = query.attempts[index];
    if (attempt.state == Attempt::State::kAnswered && MayHideHits(query, attempt)) {
      incomplete_attempts_.push_back(index);
    }
  }
}

void Merger::CheckCoverage(const Query& query) {
  is_covered_.assign(query.task.version->replicas.size(), 0);
  size_t covered_count = 0;
  for (const AttemptIndex index : cover_) {
    for (const uint32_t shard : query.attempts.GetShards(index)) {
      LOCKSTEP_CHECK(std::exchange(is_covered_[shard], 1) == 0);
      ++covered_count;
    }
  }
  LOCKSTEP_CHECK(covered_count == is_covered_.size());
}

// Treats `lists_` as a queue, which merges them as a balanced tree.
void Merger::MergeLists(size_t k, index::RankOrder order) {
  size_t hit_count = 0;
  for (const std::span<const Hit> list : lists_) hit_count += list.size();
  const size_t level_count = std::bit_width(lists_.size());
  if (buffer_.size() < hit_count * level_count) buffer_.resize(hit_count * level_count);

  std::span<Hit> unused = buffer_;
  for (size_t first = 0; first + 1 < lists_.size(); first += 2) {
    const size_t count = std::min(k, lists_[first].size() + lists_[first + 1].size());
    MergePair(lists_[first], lists_[first + 1], order, unused.first(count));
    lists_.emplace_back(unused.first(count));
    unused = unused.subspan(count);
  }
  hits_ = lists_.empty() ? std::span<const Hit>() : lists_.back();
}

bool Merger::MayHideHits(const Query& query, const Attempt& attempt) const {
  const bool is_full = hits_.size() == query.GetK();
  if (attempt.minimum_score != kNoMinimumScore &&
      (!is_full || hits_.back().score < attempt.minimum_score)) {
    return true;
  }
  if (!attempt.is_truncated) return false;
  if (attempt.limit == query.GetK() && !attempt.had_blocked_hits) return false;
  // Everything that the node omitted ranks after its last hit.
  const std::span<const Hit> hits = query.GetHits(attempt);
  return !is_full || hits.empty() || query.GetRankOrder()(hits.back(), hits_.back());
}

void WriteLabels(const Query& query) {
  const QueryTask& task = query.task;
  v1::SearchResponse& response = *task.response;
  const internal::VersionEntry& version = *task.version->entry;
  response.set_epoch(task.routes->table->epoch());
  response.set_version(version.name());
  response.set_version_epoch(version.activation_epoch());
  response.set_space(version.space());
  response.set_log_position(query.log_position);
  response.set_staleness_ms(query.staleness_ms);
  response.set_id_type(version.columns().id_type());
}

void Merger::WriteResponse(const Query& query) const {
  const QueryTask& task = query.task;
  HitSelector* const selector = query.selector.get();
  const std::span<const Hit> hits = selector != nullptr ? selector->GetHits() : GetHits();
  const auto missing_shards =
      selector != nullptr ? selector->GetMissingShards() : GetMissingShards();
  v1::SearchResponse& response = *task.response;
  response.Clear();
  if (!hits.empty()) {
    response.mutable_ids()->Reserve(hits.size());
    response.mutable_scores()->Reserve(hits.size());
    std::ranges::transform(hits, response.mutable_ids()->AddNAlreadyReserved(hits.size()),
                           &Hit::id);
    std::ranges::transform(hits, response.mutable_scores()->AddNAlreadyReserved(hits.size()),
                           &Hit::score);
  }
  WriteLabels(query);
  response.mutable_missing_shards()->Add(missing_shards.begin(), missing_shards.end());
  if (selector == nullptr) return;
  selector->WriteValues(response);
  response.set_applied_catalog_fields(HasCatalogFields(*task.request));
}

}  // namespace lockstep::router
