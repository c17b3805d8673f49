#pragma once

#include <algorithm>
#include <cstdint>

#include "common/memory_headroom.h"
#include "common/time.h"

namespace lockstep {

// Gives MeasureMemoryHeadroom for a report, in which each change of a value is an etcd write.
// Not thread-safe.
class HeadroomSampler {
 public:
  // No write needs more.
  static constexpr uint64_t kMaxBytes = uint64_t{16} << 30;

  // Returns the previous result until the headroom differs from it by more than a tenth.
  uint64_t SampleBytes(TimePoint now) {
    constexpr uint64_t kMinChangeBytes = 16 << 20;
    if (now < next_time_) return size_bytes_;
    next_time_ = now + std::chrono::milliseconds(500);
    const uint64_t measured_bytes = std::min(MeasureMemoryHeadroom(), kMaxBytes);
    const auto [low_bytes, high_bytes] = std::minmax(measured_bytes, size_bytes_);
    if (high_bytes - low_bytes > std::max(size_bytes_ / 10, kMinChangeBytes))
      size_bytes_ = measured_bytes;
    return size_bytes_;
  }

 private:
  TimePoint next_time_;
  uint64_t size_bytes_ = 0;
};

}  // namespace lockstep
