// Keeps builds and garbage collection apart. Any number of builds may run together, but none while
// a collector deletes: it could delete a blob that a build has just reused. Nor may a second
// collector, which would take the blobs of a name that the first is about to restore for orphans.
//
// A process first writes an object below locks/ and then lists the others. Listings are strongly
// consistent, so of two processes that start together, at least one sees the other. A holder
// renews its object; one that stopped doing so expires by the clock of the store.

#pragma once

#include <memory>
#include <stop_token>

#include "common/status.h"
#include "common/time.h"
#include "store/store.h"

namespace lockstep::store {

enum class LockRole : uint8_t { kBuild, kCollector };

inline constexpr std::string_view kLockPrefix = "locks/";
inline constexpr Duration kDefaultLockTimeout = std::chrono::minutes(5);

// A view of a store that holds the lock until it is destroyed. If the lock was not renewed in time,
// PutObject and DeleteObject fail with ABORTED from then on.
class LockedStore : public Store {
 public:
  // By the clock of the store.
  virtual std::chrono::system_clock::time_point GetLockTime() const = 0;
  virtual std::string GetLockKey() const = 0;
};

// A build waits for running collectors. A collector fails with ABORTED if any other holder runs.
// `store` must outlive the result. All processes must use the same `timeout`.
//
// Once `stop_token` is stopped, reads, listings and DeleteObject fail with CANCELLED. PutObject
// still works, so that the holder can restore what it has deleted before it releases the lock.
absl::StatusOr<std::unique_ptr<LockedStore>> LockStore(Store& store, LockRole role,
                                                       Duration timeout = kDefaultLockTimeout,
                                                       std::stop_token stop_token = {});

}  // namespace lockstep::store
