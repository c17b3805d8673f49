#include "node/replicas/page_pool.h"

#include <sys/mman.h>

#include <functional>

#include "common/memory_headroom.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

// MADV_FREE takes 40 us per huge page on a virtual machine, during which it locks the address space
// and interrupts every core of the process. This pause limits that to a tenth of the time.
constexpr Duration kRecycleInterval = std::chrono::microseconds(400);

}  // namespace

PagePool::PagePool(uint64_t release_bytes_per_second)
    : release_thread_(
          std::bind_front(&PagePool::RunReleaseThread, this, release_bytes_per_second)) {}

absl::StatusOr<PageBuffer> PagePool::AllocateBuffer(size_t size_bytes) {
  if (!CheckMemoryHeadroom(size_bytes).ok()) {
    // Spare pages count against a resource limit.
    while (!TakePage().GetBytes().empty()) {
    }
    LOCKSTEP_RETURN_IF_ERROR(CheckMemoryHeadroom(size_bytes));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, PageBuffer::Allocate(size_bytes));
  for (size_t offset = 0; offset < size_bytes; offset += kHugePageBytes) {
    PageBuffer page = TakePage();
    // A partial page at the end is new memory, for which `page` is unmapped.
    if (page.GetBytes().empty() || size_bytes - offset < kHugePageBytes) break;
    LOCKSTEP_RETURN_IF_ERROR(buffer.ReplacePages(offset, std::move(page)));
  }
  return buffer;
}

void PagePool::RecycleBuffer(PageBuffer buffer) {
  while (buffer.GetBytes().size() >= kHugePageBytes) {
    PageBuffer page = buffer.TakeFirstHugePage();
    madvise(page.GetBytes().data(), kHugePageBytes, MADV_FREE);
    std::this_thread::sleep_for(kRecycleInterval);
    const absl::MutexLock lock(&mutex_);
    pages_.push_back(std::move(page));
    spare_gauge_.Set(pages_.size() * kHugePageBytes);
    pages_available_.NotifyAll();
  }
}

uint64_t PagePool::GetSpareBytes() const {
  const absl::MutexLock lock(&mutex_);
  return pages_.size() * kHugePageBytes;
}

// Pages leave in the order of their addresses, so that the kernel merges their mappings again.
PageBuffer PagePool::TakePage() {
  const absl::MutexLock lock(&mutex_);
  if (pages_.empty()) return {};
  PageBuffer page = std::move(pages_.front());
  pages_.pop_front();
  spare_gauge_.Set(pages_.size() * kHugePageBytes);
  return page;
}

void PagePool::RunReleaseThread(uint64_t bytes_per_second, const std::stop_token& stop_token) {
  SetThreadName("release");
  LowerThreadPriority();
  const Duration interval = FromSeconds(static_cast<double>(kHugePageBytes) / bytes_per_second);
  while (SleepFor(interval, stop_token)) {
    TakePage();
    const absl::MutexLock lock(&mutex_);
    pages_available_.WaitUntil(mutex_, stop_token, TimePoint::max(),
                               [this]()
                                   ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !pages_.empty(); });
  }
}

}  // namespace lockstep::node
