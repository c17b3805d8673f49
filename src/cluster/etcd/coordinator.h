#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "common/backoff.h"
#include "common/status.h"
#include "common/task_scheduler.h"
#include "lockstep/internal/table.pb.h"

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

// What the leader and the members use outside their process, apart from the
// store: etcd, their peers, and a scheduler. EtcdClient implements it for a real cluster.
//
// Reads are linearizable. Each call blocks and has a timeout, so after any error a write may or may
// not have been applied. Thread-safe.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  virtual TaskScheduler& GetScheduler() const = 0;

  virtual absl::StatusOr<EtcdListing> ListPrefix(const std::string& prefix) = 0;

  // Writes `entries` (key, value and lease_id) in one transaction if all conditions hold, and
  // returns the new revision. Watchers receive them in this order. Fails with FAILED_PRECONDITION
  // if a condition does not hold, and with NOT_FOUND if a lease has expired.
  virtual absl::StatusOr<int64_t> PutAllIf(const std::vector<EtcdCondition>& conditions,
                                           std::span<const EtcdEntry> entries) = 0;
  absl::StatusOr<int64_t> PutIf(const std::vector<EtcdCondition>& conditions,
                                const EtcdEntry& entry) {
    return PutAllIf(conditions, {&entry, 1});
  }

  // etcd raises a `time_to_live` below 2 s to that minimum.
  virtual absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) = 0;
  // Fails with NOT_FOUND if the lease has expired.
  virtual absl::Status RenewLease(int64_t lease_id) = 0;
  // Deletes the lease's keys. Succeeds if the lease has already expired.
  virtual absl::Status RevokeLease(int64_t lease_id) = 0;

  // Calls `on_listing` with all keys under `prefix`, then `on_change` for each later change, in
  // order and in the calling task. After any break of the stream it lists again. Returns when
  // `stop_token` is stopped.
  virtual void WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                           const std::function<void(EtcdListing)>& on_listing,
                           const std::function<void(EtcdEntry)>& on_change) = 0;

  // Calls the PeerService at `peer_address`.
  virtual absl::StatusOr<internal::RoutingTable> FetchPeerTable(
      const std::string& peer_address) = 0;

  // The clients of a large cluster fail together when etcd is overloaded, and prompt retries would
  // keep it so. ChooseRetryDelay thus adds a random delay, whose bound doubles with each failure on
  // `backoff` up to twice the spread period.
  void SetSpreadPeriod(Duration period) { spread_period_ = period; }
  static Backoff MakeBackoff();
  Duration ChooseRetryDelay(Backoff& backoff) const;

 private:
  std::atomic<Duration> spread_period_{};
};

// Returns a uniformly distributed duration below `bound`, or zero if that is not positive.
Duration DrawDelay(TaskScheduler& scheduler, Duration bound);

}  // namespace lockstep::cluster
