// One sub-query on its way through a node: its validation and its reply. No I/O.

#pragma once

#include <algorithm>
#include <atomic>
#include <limits>
#include <memory>
#include <span>

#include "index/query_search.h"
#include "lockstep/internal/frames.pb.h"
#include "node/serving/search/search_target.h"

namespace lockstep::node {

template <typename Value>
std::span<const Value> MakeSpan(const google::protobuf::RepeatedField<Value>& values) {
  return {values.data(), static_cast<size_t>(values.size())};
}

// One thread writes a task at a time; only `cancelled` may be set by another.
struct SearchTask {
  internal::SubQuery query;
  // Where the reply goes.
  uint32_t loop_index = 0;
  uint64_t session_id = 0;
  uint64_t request_id = 0;
  uint32_t query_index = 0;
  // See index::SearchQuery. No router can set it.
  bool is_brute_force = false;

  // Set by PrepareTask.
  TargetPointer target;
  TimePoint receive_time;
  TimePoint deadline;
  std::atomic<bool> cancelled = false;

  // The state of the search, which refers to `query`, `target` and `filter`.
  std::unique_ptr<index::QuerySearch> search;
  // Set by a search thread, because normalizing the tags of a bulk query would stall an event loop.
  index::TagFilter filter;
  // The factor of injected faults.
  double slowdown = 1;
  // GetHitCost plus the sum of QuerySearch::GetPassCost, including the next pass.
  uint64_t cost = 0;
  uint32_t pass_count = 0;
  uint64_t max_cost = std::numeric_limits<uint64_t>::max();
  // `cost` has exceeded `max_cost`, so the search continues as bulk work.
  bool is_costly = false;
  // `start_time` is zero before the search starts. Once the task is finished, all time before it
  // counts as queue time.
  TimePoint start_time;
  TimePoint end_time;

  // UNSPECIFIED until the outcome is known.
  internal::SubReplyCode code = internal::SUB_REPLY_CODE_UNSPECIFIED;
  index::SearchResult result;
  // Replaces `result` for SubQuery.item_query.
  std::unique_ptr<internal::SubReply> item_reply;

  bool IsFinished() const { return code != internal::SUB_REPLY_CODE_UNSPECIFIED; }
  size_t CountVectors() const {
    return 1 + query.further_vectors_size() / std::max(1, query.vector_size());
  }
  // Selecting, sorting and sending the hits, which SearchResult::GetCost omits.
  uint64_t GetHitCost() const {
    constexpr uint64_t kCostPerHit = 200;
    return kCostPerHit * query.limit();
  }
  index::SearchTraits GetSearchTraits() const { return target->version->loaded->GetSearchTraits(); }
};

using TaskPointer = std::unique_ptr<SearchTask>;

TargetPointer ResolveTarget(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                            const internal::SubQuery& query, TimePoint now);

// Validates `task.query`. A task that needs no search (a refusal, a lookup, a fetch) is finished on
// return.
void PrepareTask(SearchTask& task, TargetPointer target, TimePoint now);

// Finishes the task, and returns true, if it was cancelled or its deadline has passed.
bool FinishIfAbandoned(SearchTask& task, TimePoint now);

// `task` is finished and `reply` is clear.
void FillReply(const SearchTask& task, internal::SubReply& reply);

}  // namespace lockstep::node
