#pragma once

#include <deque>
#include <thread>

#include "common/metrics.h"
#include "common/page_buffer.h"
#include "common/stoppable_condition.h"

namespace lockstep::node {

inline constexpr uint64_t kDefaultReleaseRate = 8 << 20;

// Passes the memory of unloaded replicas to the next loads, and unmaps the rest at a limited rate.
// On a virtual machine, the hypervisor stalls the network while it takes freed pages back, and a
// core while it supplies new ones. See journal/replica-memory.md.
//
// An allocation takes as much from the pool as it needs, so the pool never raises the peak memory.
// Thread-safe.
class PagePool {
 public:
  explicit PagePool(uint64_t release_bytes_per_second);

  // The content is unspecified, and may change until it is overwritten. Fails like
  // CheckMemoryHeadroom.
  absl::StatusOr<PageBuffer> AllocateBuffer(size_t size_bytes);
  // Writes only the reused pages. New ones are touched as the caller fills them, because a burst of
  // page faults delays queries on a virtual machine.
  absl::StatusOr<PageBuffer> AllocateZeroedBuffer(size_t size_bytes);
  // Returns at once. Within moments, the kernel may reclaim the memory if it needs it.
  void RecycleBuffer(PageBuffer buffer);

  uint64_t GetSpareBytes() const;

 private:
  // The first `reused_bytes` of the result come from the pool, and the others are zero.
  absl::StatusOr<PageBuffer> AssembleBuffer(size_t size_bytes, size_t& reused_bytes);
  // Returns an empty buffer if the pool is empty.
  PageBuffer TakePage();
  // Lets the kernel reclaim one more page. Returns false if it may reclaim all.
  bool MarkPage();
  void RunReleaseThread(uint64_t bytes_per_second, const std::stop_token& stop_token);

  prometheus::Gauge& spare_gauge_ = GetGauge(
      "lockstep_node_spare_bytes", "Memory of unloaded replicas that awaits reuse or release.");
  mutable absl::Mutex mutex_;
  StoppableCondition pages_available_;
  // One huge page each.
  std::deque<PageBuffer> pages_ ABSL_GUARDED_BY(mutex_);
  // The first this many of them have been marked with MADV_FREE.
  size_t marked_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread release_thread_;
};

}  // namespace lockstep::node
