#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>

#include "absl/synchronization/mutex.h"
#include "change_log/follower/log_follower.h"
#include "common/time.h"

namespace lockstep::router {

// The entry of the change log at which a query reads a version.
struct LogPin {
  uint64_t position = 0;
  uint64_t term = 0;
  // The last time at which the log is known to have had no later entry.
  std::optional<TimePoint> confirmation_time;

  // For SearchResponse.staleness_ms, rounded up. Without a confirmation, the highest value.
  uint32_t GetStalenessMs(TimePoint now) const;
};

// Returns whether `point` is known not to be in the log that `history` describes a prefix of.
bool IsForeignPoint(const internal::LogHistory& history, const internal::LogPoint& point);

// The pins that the threads of a router have used, so that none of them goes back. Only the loss of
// an entry in a restore lowers a pin. Threads cache the results by GetRevision. Thread-safe.
class SharedPins {
 public:
  void SetLogStatus(change_log::FollowerStatusPointer status);
  // Never null.
  change_log::FollowerStatusPointer GetLogStatus() const;
  // Discards the pins of the versions that `table` does not list.
  void RetainVersions(const internal::RoutingTable& table);

  // Raises the version's pin to `point`, and returns it.
  LogPin RaisePin(const internal::VersionEntry& version, const internal::LogPoint& point,
                  TimePoint now);
  // Raises the pins of all versions, also of future ones, to `pin`, at which a query starts.
  void RaiseAllPins(const LogPin& pin, TimePoint now);

  // No query may be pinned below this position, in any version.
  void RaiseVisiblePosition(uint64_t position, TimePoint now);
  // Takes an entry that the leader has reported visible, perhaps while the router had no lease.
  // Returns whether AdoptOfferedPoint could hold queries that the router answers now.
  bool OfferVisiblePoint(const internal::LogPoint& point, TimePoint now);
  // Like RaiseVisiblePosition with that entry, until the log is known to have lost it.
  void AdoptOfferedPoint();
  uint64_t GetVisiblePosition() const {
    return std::max(visible_position_.load(std::memory_order_acquire),
                    adopted_position_.load(std::memory_order_acquire));
  }

  uint64_t GetRevision() const { return revision_.load(std::memory_order_acquire); }

 private:
  struct Floor {
    LogPin pin;
    // The log had the entry at this time.
    TimePoint raise_time;
  };

  static bool IsLost(const change_log::FollowerStatus& status, const Floor& floor);
  void RaiseFloor(Floor& floor, const Floor& candidate);

  std::atomic<uint64_t> revision_ = 0;
  std::atomic<uint64_t> visible_position_ = 0;
  // Of the last AdoptOfferedPoint, or 0 if the log has lost the offered entry.
  std::atomic<uint64_t> adopted_position_ = 0;
  mutable absl::Mutex mutex_;
  change_log::FollowerStatusPointer status_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<const change_log::FollowerStatus>();
  // By manifest digest.
  std::map<std::string, Floor> floors_ ABSL_GUARDED_BY(mutex_);
  // The highest pin of any query.
  Floor query_floor_ ABSL_GUARDED_BY(mutex_);
  // Of the last OfferVisiblePoint.
  Floor offered_floor_ ABSL_GUARDED_BY(mutex_);
  bool has_caught_up_ ABSL_GUARDED_BY(mutex_) = false;
  TimePoint visible_raise_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::router
