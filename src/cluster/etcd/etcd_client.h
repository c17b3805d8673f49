#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "common/backoff.h"
#include "common/status.h"
#include "common/time.h"
#include "net/security.h"

namespace lockstep::cluster {

struct EtcdEntry {
  std::string key;
  std::string value;
  // The revision of the last write, or of the deletion.
  int64_t revision = 0;
  int64_t lease_id = 0;
  // Set in watch events only.
  bool deleted = false;
};

struct EtcdListing {
  // The revision of etcd at which the entries were read.
  int64_t revision = 0;
  std::vector<EtcdEntry> entries;
};

// Holds if the last write of `key` had `revision`. Revision 0 means that the key is absent.
struct EtcdCondition {
  std::string key;
  int64_t revision = 0;
};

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

// A client of etcd's v3 gRPC API. Reads are linearizable. Each call has a timeout and tries the
// members in turn, so after any error a write may or may not have been applied. Thread-safe.
class EtcdClient {
 public:
  EtcdClient(const std::vector<std::string>& endpoints, const Security& security,
             EtcdPriority priority = EtcdPriority::kNone);
  ~EtcdClient();

  absl::StatusOr<EtcdListing> ListPrefix(const std::string& prefix);

  // Writes `entry` (key, value and lease_id) if all conditions hold, and returns the new revision.
  // Fails with FAILED_PRECONDITION if one does not, and with NOT_FOUND if the lease has expired.
  absl::StatusOr<int64_t> PutIf(const std::vector<EtcdCondition>& conditions,
                                const EtcdEntry& entry);
  // The same for several entries in one transaction. Watchers receive them in this order.
  absl::StatusOr<int64_t> PutAllIf(const std::vector<EtcdCondition>& conditions,
                                   std::span<const EtcdEntry> entries);

  // etcd raises a `time_to_live` below 2 s to that minimum.
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live);
  // Fails with NOT_FOUND if the lease has expired.
  absl::Status RenewLease(int64_t lease_id);
  // Deletes the lease's keys. Succeeds if the lease has already expired.
  absl::Status RevokeLease(int64_t lease_id);

  // Asks each member for its status, and returns them in the order of their addresses.
  std::vector<EtcdMemberStatus> CheckMembers();

  // Calls `on_listing` with all keys under `prefix`, then `on_change` for each later change, in
  // order and on the calling thread. After any break of the stream it lists again. Returns when
  // `stop_token` is stopped. After a failover, it returns a client with a priority to its preferred
  // member once that answers again.
  void WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                   const std::function<void(EtcdListing)>& on_listing,
                   const std::function<void(EtcdEntry)>& on_change);

  // The clients of a large cluster fail together when etcd is overloaded, and prompt retries would
  // keep it so. ChooseRetryDelay thus adds a random delay, whose bound doubles with each failure on
  // `backoff` up to twice the spread period.
  void SetSpreadPeriod(Duration period) { spread_period_ = period; }
  static Backoff MakeBackoff();
  Duration ChooseRetryDelay(Backoff& backoff) const;

 private:
  struct Endpoint;

  template <typename Call>
  absl::Status CallAnyMember(const Call& call);

  // Returns whether the member answers a linearizable read.
  bool IsPreferredMemberAvailable();

  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  const EtcdPriority priority_;
  const size_t preferred_index_;
  // The member that answered last.
  std::atomic<size_t> current_index_;
  std::atomic<Duration> spread_period_{};
};

}  // namespace lockstep::cluster
