// The memory that the requests and responses of all clients may take in one process.

#pragma once

#include <atomic>
#include <cstddef>

#include "common/status.h"

namespace lockstep {

// Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // The budget of all listeners: at most 512 MiB, and half of what the default index limit leaves.
  static MemoryBudget& GetProcessBudget();

  size_t GetLimitBytes() const { return limit_bytes_; }
  size_t GetUsedBytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;

  const size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// The share of a budget that one connection or one call holds. It may grow only to twice what it
// leaves free, so large holders are refused first and cannot take the memory of smaller ones.
// Not thread-safe.
class MemoryReservation {
 public:
  // Sizes are rounded down to this unit, so an ordinary query never touches the shared counter.
  static constexpr size_t kUnitBytes = 64 << 10;

  explicit MemoryReservation(MemoryBudget& budget = MemoryBudget::GetProcessBudget())
      : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { Shrink(0); }

  // Fails with RESOURCE_EXHAUSTED, and then keeps the previous size.
  absl::Status Resize(size_t size_bytes) {
    size_bytes -= size_bytes % kUnitBytes;
    return size_bytes == size_bytes_ ? absl::OkStatus() : ChangeSize(size_bytes);
  }

  // Does nothing if `size_bytes` is above the current size.
  void Shrink(size_t size_bytes) {
    if (size_bytes < size_bytes_) Resize(size_bytes).IgnoreError();
  }

 private:
  absl::Status ChangeSize(size_t size_bytes);

  MemoryBudget& budget_;
  size_t size_bytes_ = 0;
};

}  // namespace lockstep
