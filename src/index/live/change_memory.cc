#include "index/live/change_memory.h"

#include <utility>
#include <vector>

namespace lockstep::index {

uint64_t GetBlockMemoryBytes(const ValueBlock& block) {
  return sizeof(block) + block.bytes.capacity() + block.offsets.capacity() * sizeof(uint32_t);
}

void ChangeMemory::PinGeneration(uint64_t generation) {
  const absl::MutexLock lock(&mutex_);
  pinned_generations_.insert(generation);
}

void ChangeMemory::UnpinGeneration(uint64_t generation) {
  const absl::MutexLock lock(&mutex_);
  pinned_generations_.erase(pinned_generations_.find(generation));
}

uint64_t ChangeMemory::GetOldestGeneration() {
  const absl::MutexLock lock(&mutex_);
  return pinned_generations_.empty() ? UINT64_MAX : *pinned_generations_.begin();
}

void ChangeMemory::RetireBlock(std::unique_ptr<ValueBlock> block, uint64_t generation) {
  const absl::MutexLock lock(&mutex_);
  retired_blocks_.push_back({std::move(block), generation});
}

void ChangeMemory::FreeUnreachableBlocks() {
  // Destroyed outside the lock, which a query thread takes when it drops a snapshot.
  std::vector<std::unique_ptr<ValueBlock>> blocks;
  {
    const absl::MutexLock lock(&mutex_);
    const uint64_t oldest = pinned_generations_.empty() ? UINT64_MAX : *pinned_generations_.begin();
    while (!retired_blocks_.empty() && retired_blocks_.front().generation <= oldest) {
      blocks.push_back(std::move(retired_blocks_.front().block));
      retired_blocks_.pop_front();
    }
  }
  for (const auto& block : blocks) AddBytes(-static_cast<int64_t>(GetBlockMemoryBytes(*block)));
}

}  // namespace lockstep::index
