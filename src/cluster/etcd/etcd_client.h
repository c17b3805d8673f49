#pragma once

#include <atomic>
#include <memory>

#include "cluster/etcd/coordinator.h"
#include "net/security.h"

namespace lockstep::cluster {

struct EtcdMemberStatus {
  std::string address;
  // Empty if the member answers, follows a leader and has no alarm.
  std::string error;
};

// etcd sends each table to its watchers in no particular order. So one member, the first by
// address, can serve only the processes that an activation waits for (journal/control-plane.md).
enum class EtcdPriority : uint8_t {
  // Starts with a random member, and stays with whichever answers.
  kNone,
  // Prefers the first member. For controllers and routers.
  kHigh,
  // Prefers one of the others. For nodes.
  kLow,
};

// The coordinator of a real cluster, on etcd's v3 gRPC API. Each call tries the members in turn.
class EtcdClient final : public Coordinator {
 public:
  EtcdClient(const std::vector<std::string>& endpoints, const Security& security,
             EtcdPriority priority = EtcdPriority::kNone);
  ~EtcdClient() override;

  TaskScheduler& GetScheduler() const override { return GetThreadScheduler(); }
  absl::StatusOr<EtcdListing> ListPrefix(const std::string& prefix) override;
  absl::StatusOr<int64_t> PutAllIf(const std::vector<EtcdCondition>& conditions,
                                   std::span<const EtcdEntry> entries) override;
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) override;
  absl::Status RenewLease(int64_t lease_id) override;
  absl::Status RevokeLease(int64_t lease_id) override;
  // After a failover, it returns a client with a priority to its preferred member once that answers
  // again.
  void WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                   const std::function<void(EtcdListing)>& on_listing,
                   const std::function<void(EtcdEntry)>& on_change) override;
  absl::StatusOr<internal::RoutingTable> FetchPeerTable(const std::string& peer_address) override;

  // Fails with NOT_FOUND if `key` is absent.
  absl::StatusOr<EtcdEntry> ReadKey(const std::string& key);

  // Asks each member for its status, and returns them in the order of their addresses.
  std::vector<EtcdMemberStatus> CheckMembers();

 private:
  struct Endpoint;

  template <typename Call>
  absl::Status CallAnyMember(const Call& call);

  // An empty `range_end` selects only `key`.
  absl::StatusOr<EtcdListing> ReadRange(const std::string& key, const std::string& range_end);

  // Returns whether the member answers a linearizable read.
  bool IsPreferredMemberAvailable();

  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  const Security security_;
  const EtcdPriority priority_;
  const size_t preferred_index_;
  // The member that answered last.
  std::atomic<size_t> current_index_;
};

}  // namespace lockstep::cluster
