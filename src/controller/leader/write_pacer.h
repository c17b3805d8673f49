#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "common/time.h"

namespace lockstep::controller {

// Limits the rate at which the leader's own decisions make etcd send tables. Without a limit, the
// tables of a large cluster delay lease renewals, and each expired lease causes another table.
// Calls of RecordWrite must not overlap; GetDelay may be called from any thread.
class WritePacer {
 public:
  void RecordWrite(uint64_t table_bytes, uint64_t watcher_count, TimePoint now) {
    const Duration cost =
        std::chrono::nanoseconds(table_bytes * watcher_count * kNanosecondsPerByte);
    idle_time_ = std::max(idle_time_.load(), now) + std::min(cost, kBurstDuration);
    // Commands are not paced, and must not accumulate a delay for the decisions after them.
    idle_time_ = std::min(idle_time_.load(), now + (2 * kBurstDuration));
  }

  // Returns how long the next decision must wait: at most 1 s, and 0 after a single write.
  Duration GetDelay(TimePoint now) const {
    return std::max(idle_time_.load() - now - kBurstDuration, Duration::zero());
  }

 private:
  // 500 MB/s over all watchers.
  static constexpr uint64_t kNanosecondsPerByte = 2;
  static constexpr Duration kBurstDuration = std::chrono::seconds(1);

  // When etcd has sent the recorded tables at that rate.
  std::atomic<TimePoint> idle_time_;
};

}  // namespace lockstep::controller
