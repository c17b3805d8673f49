// One sub-query on its way through a node: validation, search and reply. No I/O.

#pragma once

#include <atomic>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "index/searcher.h"
#include "lockstep/internal/frames.pb.h"
#include "node/catalog.h"
#include "node/fault_injector.h"

namespace lockstep::node {

// One thread owns a task at a time; only `cancelled` may be set by another.
struct SearchTask {
  internal::SubQuery query;
  TimePoint receive_time;
  // Where the reply goes.
  uint32_t loop_index = 0;
  uint64_t session_id = 0;
  // Tasks with the same nonzero group send their replies together.
  uint64_t reply_group = 0;
  std::atomic<bool> cancelled = false;
  // An `ivf` search that reaches this stops, and leaves the task unfinished.
  uint64_t max_scanned_row_count = std::numeric_limits<uint64_t>::max();
  // The result of IsShortSearch.
  bool is_short = false;
  // The wait for the search, the duration of its batch, and that duration per task.
  Duration queue_time{};
  Duration search_time{};
  Duration search_time_share{};

  // Set by PrepareTask. `version` points into `catalog`.
  std::shared_ptr<const Catalog> catalog;
  const ServedVersion* version = nullptr;
  // At the position of `query`. Has all its shards, unless the task is refused.
  std::shared_ptr<const VersionSnapshot> snapshot;
  TimePoint deadline;
  // Set by the first thread that searches the task, because normalizing the tags of a bulk query
  // would stall an event loop.
  index::TagFilter filter;
  std::optional<std::once_flag> filter_flag;
  // See index::SearchQuery. No router can set it.
  bool is_brute_force = false;

  // UNSPECIFIED until the outcome is known.
  internal::SubReplyCode code = internal::SUB_REPLY_CODE_UNSPECIFIED;
  index::SearchResult result;
  // The state of a search that has exceeded its limit. It refers to the members above.
  std::shared_ptr<index::IvfSearch> paused_search;

  bool IsFinished() const { return code != internal::SUB_REPLY_CODE_UNSPECIFIED; }
};

using TaskPointer = std::unique_ptr<SearchTask>;

// Validates `task.query` and pins `catalog` and the state at its log position. A task that needs no
// search (a refusal, a lookup, a fetch) is finished on return.
void PrepareTask(SearchTask& task, std::shared_ptr<const Catalog> catalog, TimePoint now);

// Finishes the task, and returns true, if it was cancelled or its deadline has passed.
bool FinishIfAbandoned(SearchTask& task, TimePoint now);

// The rows of the task's segments times their dimension: the bytes that an exact scan reads.
uint64_t CountScanBytes(const SearchTask& task);

// Returns whether the search takes a few milliseconds at most, and is not bulk work.
bool IsShortSearch(const SearchTask& task);

// Sets the times of the tasks of one batch.
inline void RecordSearchTimes(std::span<const TaskPointer> tasks, TimePoint start, TimePoint end) {
  for (const TaskPointer& task : tasks) {
    task->queue_time = start - task->receive_time;
    task->search_time = end - start;
    task->search_time_share = task->search_time / std::ssize(tasks);
  }
}

// Adds the result for some of the task's shards to those of the others, and finishes the task,
// unless the search has stopped at `max_scanned_row_count`.
void MergeResult(absl::StatusOr<index::SearchResult> result, SearchTask& task);

// `task` is finished and `reply` is clear.
void FillReply(const SearchTask& task, internal::SubReply& reply);

// Searches prepared tasks, and keeps its scratch memory between calls. Not thread-safe.
class TaskSearcher {
 public:
  explicit TaskSearcher(const FaultInjector& faults) : faults_(faults) {}

  // Returns one result per task. All tasks are of one manifest. Unless `shard_mask` is empty, only
  // the shards at which it is true are searched.
  std::vector<absl::StatusOr<index::SearchResult>> SearchTasks(
      std::span<const TaskPointer> tasks, const std::vector<bool>& shard_mask = {});

 private:
  const FaultInjector& faults_;
  index::Searcher searcher_;
  std::vector<const index::Segment*> segments_;
  std::vector<index::SearchQuery> queries_;
};

}  // namespace lockstep::node
