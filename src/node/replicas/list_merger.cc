#include "node/replicas/list_merger.h"

#include <oneapi/tbb/collaborative_call_once.h>
#include <oneapi/tbb/task_arena.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <system_error>
#include <thread>

#include "cluster/shard_order.h"
#include "cluster/table.h"
#include "common/metrics.h"
#include "common/process.h"
#include "common/units.h"
#include "index/merged_lists.h"

namespace lockstep::node {
namespace {

// Runs the parallel loops of `task` on up to `thread_count` threads that have the caller's
// priority, which those of oneTBB would not.
void RunOnThreads(uint32_t thread_count, const std::function<void()>& task) {
  tbb::task_arena arena(static_cast<int>(thread_count), /*reserved_for_masters=*/thread_count);
  tbb::collaborative_once_flag flag;
  const auto join_task = [&] { arena.execute([&] { tbb::collaborative_call_once(flag, task); }); };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < thread_count) threads.emplace_back(join_task);
  } catch (const std::system_error& error) {
    spdlog::warn("merging on {} of {} threads: {}", threads.size() + 1, thread_count, error.what());
  }
  join_task();
}

absl::StatusOr<std::unique_ptr<index::MergedLists>> MergeReplicas(
    const std::vector<std::shared_ptr<const Replica>>& replicas, PagePool& page_pool) {
  const auto allocate_zeros = std::bind_front(&PagePool::AllocateZeroedBuffer, &page_pool);
  try {
    std::vector<const index::Segment*> segments(replicas.size());
    std::ranges::transform(replicas, segments.begin(), &Replica::segment);
    return index::MergedLists::Merge(segments, replicas.front()->quantizer.get(), allocate_zeros);
  } catch (const std::bad_alloc&) {
    return absl::ResourceExhaustedError("out of memory: an allocation failed");
  }
}

// A sub-query names consecutive positions, whose rows are then adjacent in each merged list.
void SortByPosition(const internal::RoutingTable& table, const MergeGroup& group,
                    std::vector<std::shared_ptr<const Replica>>& replicas) {
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (std::ranges::none_of(version->segments(),
                             [&](const auto& segment) { return group.contains(segment.digest()); }))
      continue;
    std::ranges::sort(replicas, {}, [&](const auto& replica) {
      return cluster::GetShardPosition(replica->segment->GetShard(), version->segments_size());
    });
    return;
  }
}

}  // namespace

ListMerger::ListMerger(Environment environment) : environment_(std::move(environment)) {
  boost::asio::post(worker_, [] {
    SetThreadName("merge");
    LowerThreadPriority();
  });
}

void ListMerger::HoldReplica(const std::string& digest, TimePoint now) {
  hold_deadlines_[digest] = now + kMaxHoldTime;
}

void ListMerger::RunStep(const internal::RoutingTable& table, const ReplicaMap& warm_replicas,
                         TimePoint now) {
  const std::string& node_name = environment_.node_name;
  MergePlanner::Actions actions =
      planner_.PlanMerges(table, node_name, environment_.reconciler, now);
  for (const uint64_t id : actions.dropped_ids) {
    const auto dropped = lists_.extract(id);
    for (const auto& [digest, size_bytes] : dropped.mapped().segments) {
      if (IsStaged(table, digest)) HoldReplica(digest, now);
    }
  }
  if (actions.merge) {
    std::vector<std::shared_ptr<const Replica>> replicas;
    bool is_urgent = false;
    for (const auto& [digest, size_bytes] : actions.merge->segments) {
      replicas.push_back(warm_replicas.at(digest));
      is_urgent |= planner_.IsAwaitingMerge(digest) && !hold_deadlines_.contains(digest);
    }
    SortByPosition(table, actions.merge->segments, replicas);
    boost::asio::post(worker_,
                      std::bind_front(&ListMerger::RunMerge, this, *std::move(actions.merge),
                                      std::move(replicas), is_urgent));
  }
  std::erase_if(hold_deadlines_, [&](const auto& hold) {
    return (now >= hold.second && !planner_.IsMerging()) || !planner_.IsAwaitingMerge(hold.first);
  });
}

void ListMerger::RunMerge(const MergePlanner::Merge& merge,
                          const std::vector<std::shared_ptr<const Replica>>& replicas,
                          bool is_urgent) {
  const TimePoint start_time = Clock::now();
  absl::StatusOr<std::unique_ptr<index::MergedLists>> merged;
  RunOnThreads(environment_.count_merge_threads(is_urgent),
               [&] { merged = MergeReplicas(replicas, environment_.page_pool); });
  if (merged.ok()) {
    spdlog::info("merged the lists of {} segments into {} in {:.3f} s", replicas.size(),
                 FormatSize((*merged)->GetSizeBytes()), ToSeconds(Clock::now() - start_time));
  } else {
    spdlog::warn("cannot merge the lists of {} segments: {}", replicas.size(), merged.status());
  }
  GetCounter("lockstep_node_list_merges_total", "Merges of segments' lists, by outcome.",
             {{"outcome", merged.ok() ? "merged" : "failed"}})
      .Increment();
  environment_.apply_change([&] {
    planner_.FinishMerge(merged.ok(), Clock::now());
    if (!merged.ok()) return environment_.reconciler.ReleaseMergedBytes(merge.size_bytes);
    lists_[merge.id] = {merge.segments, ShareLists(*std::move(merged), merge.size_bytes)};
  });
}

std::shared_ptr<const index::MergedLists> ListMerger::ShareLists(
    std::unique_ptr<index::MergedLists> lists, uint64_t reserved_bytes) const {
  const auto free_lists = [this, reserved_bytes](std::unique_ptr<index::MergedLists> dropped) {
    environment_.page_pool.RecycleBuffer(index::MergedLists::TakeBuffer(std::move(dropped)));
    environment_.apply_change([&] { environment_.reconciler.ReleaseMergedBytes(reserved_bytes); });
  };
  return {lists.release(), [this, free_lists](index::MergedLists* dropped) {
            boost::asio::post(environment_.unmapper, [free_lists, dropped] {
              free_lists(std::unique_ptr<index::MergedLists>(dropped));
            });
          }};
}

// A search takes each segment from the first lists that have it. Those with the fewest segments
// that the version does not serve come first, and among them the largest.
void ListMerger::AttachLists(ServedVersion& version) const {
  std::multimap<std::pair<size_t, int64_t>, std::shared_ptr<const index::MergedLists>> ranked_lists;
  for (const auto& [id, entry] : lists_) {
    const int64_t served_count = std::ranges::count_if(version.replicas, [&](const auto& replica) {
      return replica != nullptr && entry.lists->FindSegment(*replica->segment).has_value();
    });
    if (served_count == 0) continue;
    ranked_lists.emplace(std::pair(entry.segments.size() - served_count, -served_count),
                         entry.lists);
  }
  for (const auto& [rank, lists] : ranked_lists) version.merged_lists.push_back(lists);
}

void ListMerger::AmendReport(internal::NodeReport& report) const {
  for (internal::ReplicaReport& replica : *report.mutable_replicas()) {
    if (replica.state() == internal::REPLICA_STATE_WARM &&
        hold_deadlines_.contains(replica.segment_digest())) {
      replica.set_state(internal::REPLICA_STATE_WARMING);
    }
  }
}

std::set<std::string> ListMerger::ListReplicasAwaitingLoads() const {
  std::set<std::string> digests;
  for (const auto& [digest, deadline] : hold_deadlines_) {
    if (planner_.IsAwaitingLoads(digest)) digests.insert(digest);
  }
  return digests;
}

bool ListMerger::IsAwaitingMerge(const internal::VersionEntry& version) const {
  return std::ranges::any_of(version.segments(), [&](const internal::SegmentEntry& segment) {
    return planner_.IsAwaitingMerge(segment.digest());
  });
}

}  // namespace lockstep::node
