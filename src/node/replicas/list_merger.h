#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "node/core/merge_planner.h"
#include "node/replica_snapshot.h"
#include "node/replicas/page_pool.h"

namespace lockstep::node {

// Builds the merged lists that the MergePlanner chooses, on low-priority threads, and keeps a new
// replica from being reported warm before its lists exist.
//
// Not thread-safe: the owner's lock covers every call but WaitForMerge.
class ListMerger {
 public:
  // After this long, a replica serves without codes, many times slower, unless a merge is running.
  // Merging 45 million rows takes one to three minutes.
  static constexpr Duration kMaxHoldTime = std::chrono::minutes(2);

  // The referenced objects outlive the merger and its lists.
  struct Environment {
    std::string node_name;
    Reconciler& reconciler;
    PagePool& page_pool;
    // Frees dropped lists, so that no query does.
    boost::asio::thread_pool& unmapper;
    // Runs its argument under the owner's lock, and causes a step.
    std::function<void(const std::function<void()>&)> apply_change;
    // Called at the start of each merge, without the lock, with whether a segment of the merge
    // answers queries without lists.
    std::function<uint32_t(bool)> count_merge_threads = [](bool) { return 1; };
  };

  explicit ListMerger(Environment environment);

  // Call when the replica has passed the warm gate.
  void HoldReplica(const std::string& digest, TimePoint now);
  // Call before and after every reconciliation.
  void RunStep(const internal::RoutingTable& table, const ReplicaMap& warm_replicas, TimePoint now);

  void AttachLists(ServedVersion& version) const;
  // Reports the held replicas as still warming.
  void AmendReport(internal::NodeReport& report) const;
  // Returns the held replicas that cannot serve before other replicas are loaded.
  std::set<std::string> ListReplicasAwaitingLoads() const;
  bool IsAwaitingMerge(const internal::VersionEntry& version) const;

  // These end the merger, in this order.
  void WaitForMerge() { worker_.join(); }
  void DropAllLists() { lists_.clear(); }

 private:
  struct Lists {
    MergeGroup segments;
    std::shared_ptr<const index::MergedLists> lists;
  };

  void RunMerge(const MergePlanner::Merge& merge,
                const std::vector<std::shared_ptr<const Replica>>& replicas, bool is_urgent);
  std::shared_ptr<const index::MergedLists> ShareLists(std::unique_ptr<index::MergedLists> lists,
                                                       uint64_t reserved_bytes) const;

  const Environment environment_;
  MergePlanner planner_;
  // By id, newest first.
  std::map<uint64_t, Lists, std::greater<>> lists_;
  // By segment digest.
  std::map<std::string, TimePoint> hold_deadlines_;
  boost::asio::thread_pool worker_{1};
};

}  // namespace lockstep::node
