#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <set>

#include "absl/synchronization/mutex.h"
#include "index/live/row_changes.h"

namespace lockstep::index {

uint64_t GetBlockMemoryBytes(const ValueBlock& block);

// Counts the memory of one shard's changes, and keeps superseded blocks while a reader may reach
// them. Thread-safe.
class ChangeMemory {
 public:
  void AddBytes(int64_t size_bytes) { size_bytes_ += size_bytes; }
  uint64_t GetSizeBytes() const { return size_bytes_; }

  // A reader pins its generation before a later one has any change.
  void PinGeneration(uint64_t generation);
  void UnpinGeneration(uint64_t generation);
  // Returns the lowest pinned generation, or UINT64_MAX.
  uint64_t GetOldestGeneration();

  // Readers of `generation` and later do not reach `block`. `generation` never decreases.
  void RetireBlock(std::unique_ptr<ValueBlock> block, uint64_t generation);
  void FreeUnreachableBlocks();

 private:
  struct RetiredBlock {
    std::unique_ptr<ValueBlock> block;
    uint64_t generation;
  };

  std::atomic<int64_t> size_bytes_ = 0;
  absl::Mutex mutex_;
  std::multiset<uint64_t> pinned_generations_ ABSL_GUARDED_BY(mutex_);
  std::deque<RetiredBlock> retired_blocks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::index
