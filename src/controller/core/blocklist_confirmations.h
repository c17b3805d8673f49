#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/core/snapshot.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Returns whether `table` lists a version with string ids, or one with integer ids.
bool HasVersion(const internal::RoutingTable& table, bool has_string_ids);

// The processes that have not confirmed a change of the blocklist, as of the last snapshot. No I/O.
// Not thread-safe.
class BlocklistConfirmations {
 public:
  // The table of `first` has the change of `request`.
  BlocklistConfirmations(const Snapshot& first, const v1::UpdateBlocklistRequest& request);

  void RecordSnapshot(const Snapshot& snapshot);

  // Returns whether the routers with a lease apply the change, and no other returns an added id.
  bool IsComplete() const;
  bool AddsIds() const { return adds_ids_; }
  // Returns whether the change adds ids, and a router that the table or a node names has not
  // confirmed it.
  bool ReliesOnNodes() const {
    return adds_ids_ && !(routers_.empty() && unconfirmed_addresses_.empty());
  }
  // Returns whether the change adds ids, and a node with a lease has not confirmed it.
  bool AwaitsLiveNodes(const Snapshot& snapshot) const;
  // Requires !IsComplete().
  std::string DescribeUnconfirmed() const;

 private:
  bool HasConfirmed(const internal::RouterReport& report) const;
  bool HasConfirmed(const internal::NodeReport& report) const;
  bool IsAcceptedList(uint64_t sequence, const std::string& digest) const;
  // Returns whether `router` cannot return an added id once every node has confirmed.
  bool IsCoveredByNodes(const internal::KnownRouter& router) const;

  const uint64_t table_number_;
  const bool adds_ids_;
  const bool adds_string_ids_;
  const bool needs_id_conversion_;
  // By sequence number: the digests of the lists from that of the change on.
  std::map<uint64_t, std::string> accepted_digests_;
  std::vector<internal::KnownRouter> routers_;
  // The peer addresses of the routers that have confirmed.
  std::set<std::string> confirmed_addresses_;
  // The others in any NodeReport.router_addresses. They include routers that no leader knows.
  std::set<std::string> unconfirmed_addresses_;
  // The query address of each node, by name.
  std::map<std::string, std::string> nodes_;
  // Those that hold a lease.
  std::vector<std::string> waiting_routers_;
};

}  // namespace lockstep::controller
