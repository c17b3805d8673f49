#include "store/store_lock.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "absl/random/random.h"
#include "common/process.h"
#include "common/units.h"

namespace lockstep::store {
namespace {

constexpr Duration kReleaseRetryDelay = std::chrono::milliseconds(100);

std::string GetRolePrefix(LockRole role) {
  return fmt::format("{}{}-", kLockPrefix, role == LockRole::kBuild ? "build" : "gc");
}

class LockHolder final : public LockedStore {
 public:
  LockHolder(Store& store, LockRole role, Duration timeout, std::stop_token stop_token)
      : store_(store),
        role_(role),
        timeout_(timeout),
        stop_token_(std::move(stop_token)),
        key_(fmt::format("{}{:016x}", GetRolePrefix(role),
                         absl::Uniform<uint64_t>(absl::BitGen()))) {}

  ~LockHolder() override {
    if (!renewer_.joinable()) return;
    renewer_.request_stop();
    renewer_.join();
    // The other role waits for a remaining lock to expire, so the release outlasts a short outage.
    const TimePoint deadline = Clock::now() + timeout_ / 30;
    absl::Status status = store_.DeleteObject(key_);
    while (!status.ok() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kReleaseRetryDelay);
      status = store_.DeleteObject(key_);
    }
    if (!status.ok()) {
      spdlog::warn("cannot delete lock {}, which expires after {}: {}", key_,
                   FormatDuration(timeout_), status);
    }
  }

  absl::Status AcquireLock() {
    LOCKSTEP_RETURN_IF_ERROR(RenewLock());
    renewer_ = std::jthread([this](const std::stop_token& stop_token) {
      while (SleepFor(timeout_ / 10, stop_token) && CheckHeld().ok()) {
        if (const absl::Status status = RenewLock(); !status.ok()) {
          spdlog::warn("cannot renew {}: {}", key_, status);
        }
      }
    });
    absl::Status status = CheckConflicts();
    if (role_ == LockRole::kBuild && absl::IsAborted(status)) spdlog::info("waiting: {}", status);
    while (role_ == LockRole::kBuild && absl::IsAborted(status)) {
      std::this_thread::sleep_for(timeout_ / 500);
      status = CheckConflicts();
    }
    return status;
  }

  std::chrono::system_clock::time_point GetLockTime() const override { return lock_time_; }
  std::string GetLockKey() const override { return key_; }
  const std::string& GetUri() const override { return store_.GetUri(); }
  absl::Status CreateIfAbsent() override { return store_.CreateIfAbsent(); }

  absl::Status ReadObject(const std::string& key, ByteRange range,
                          const ChunkConsumer& consumer) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckNotStopped());
    return store_.ReadObject(key, range, consumer);
  }

  absl::Status PutObject(const std::string& key, std::string_view bytes, PutMode mode) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckHeld());
    return store_.PutObject(key, bytes, mode);
  }

  absl::StatusOr<ObjectInfo> GetObjectInfo(const std::string& key) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckNotStopped());
    return store_.GetObjectInfo(key);
  }

  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& prefix) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckNotStopped());
    return store_.ListObjects(prefix);
  }

  absl::Status DeleteObject(const std::string& key) override {
    LOCKSTEP_RETURN_IF_ERROR(CheckNotStopped());
    LOCKSTEP_RETURN_IF_ERROR(CheckHeld());
    return store_.DeleteObject(key);
  }

  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point time) override {
    return store_.DeleteAbandonedWrites(time);
  }

 private:
  absl::Status RenewLock() {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(key_, "", PutMode::kReplace));
    // A late renewal does not count: the other role may have run in the meantime.
    LOCKSTEP_RETURN_IF_ERROR(CheckHeld());
    renewal_time_ = start_time;
    return absl::OkStatus();
  }

  // The second half of the timeout is the margin for a request in flight.
  absl::Status CheckHeld() const {
    if (Clock::now() - renewal_time_.load() < timeout_ / 2) return absl::OkStatus();
    return absl::AbortedError(fmt::format("lock {} in store {} was not renewed for {}", key_,
                                          GetUri(), FormatDuration(timeout_ / 2)));
  }

  absl::Status CheckNotStopped() const {
    return stop_token_.stop_requested() ? absl::CancelledError("interrupted") : absl::OkStatus();
  }

  absl::Status CheckConflicts() {
    LOCKSTEP_ASSIGN_OR_RETURN(const ObjectInfo own_lock, store_.GetObjectInfo(key_));
    lock_time_ = own_lock.modification_time;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto locks, store_.ListObjects(std::string(kLockPrefix)));
    for (const ObjectInfo& lock : locks) {
      if (lock_time_ - lock.modification_time > timeout_) {
        LOCKSTEP_RETURN_IF_ERROR(store_.DeleteObject(lock.key));
      } else if (role_ == LockRole::kBuild ? !lock.key.starts_with(GetRolePrefix(role_))
                                           : lock.key != key_) {
        return absl::AbortedError(
            fmt::format("store {} is in use by {}; the lock of a killed process expires after {}",
                        GetUri(), lock.key, FormatDuration(timeout_)));
      }
    }
    return absl::OkStatus();
  }

  Store& store_;
  const LockRole role_;
  const Duration timeout_;
  const std::stop_token stop_token_;
  const std::string key_;
  std::chrono::system_clock::time_point lock_time_;
  std::atomic<TimePoint> renewal_time_ = Clock::now();
  std::jthread renewer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<LockedStore>> LockStore(Store& store, LockRole role,
                                                       Duration timeout,
                                                       std::stop_token stop_token) {
  auto holder = std::make_unique<LockHolder>(store, role, timeout, std::move(stop_token));
  LOCKSTEP_RETURN_IF_ERROR(holder->AcquireLock());
  return holder;
}

}  // namespace lockstep::store
