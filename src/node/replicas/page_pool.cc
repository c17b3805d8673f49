#include "node/replicas/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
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
  size_t reused_bytes = 0;
  return AssembleBuffer(size_bytes, reused_bytes);
}

absl::StatusOr<PageBuffer> PagePool::AllocateZeroedBuffer(size_t size_bytes) {
  size_t reused_bytes = 0;
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, AssembleBuffer(size_bytes, reused_bytes));
  std::ranges::fill(buffer.GetBytes().first(reused_bytes), std::byte{0});
  return buffer;
}

absl::StatusOr<PageBuffer> PagePool::AssembleBuffer(size_t size_bytes, size_t& reused_bytes) {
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
    reused_bytes += kHugePageBytes;
  }
  return buffer;
}

void PagePool::RecycleBuffer(PageBuffer buffer) {
  const absl::MutexLock lock(&mutex_);
  while (buffer.GetBytes().size() >= kHugePageBytes) pages_.push_back(buffer.TakeFirstHugePage());
  spare_gauge_.Set(pages_.size() * kHugePageBytes);
  pages_available_.NotifyAll();
}

// The lock keeps a load from writing the page before the mark, which would discard its bytes.
bool PagePool::MarkPage() {
  const absl::MutexLock lock(&mutex_);
  if (marked_count_ == pages_.size()) return false;
  madvise(pages_[marked_count_++].GetBytes().data(), kHugePageBytes, MADV_FREE);
  return true;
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
  marked_count_ -= marked_count_ > 0;
  spare_gauge_.Set(pages_.size() * kHugePageBytes);
  return page;
}

void PagePool::RunReleaseThread(uint64_t bytes_per_second, const std::stop_token& stop_token) {
  SetThreadName("release");
  LowerThreadPriority();
  const Duration interval = FromSeconds(static_cast<double>(kHugePageBytes) / bytes_per_second);
  const auto has_unmarked_page = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return marked_count_ < pages_.size();
  };
  TimePoint release_time = Clock::now() + interval;
  while (!stop_token.stop_requested()) {
    if (MarkPage()) SleepFor(kRecycleInterval, stop_token);
    if (Clock::now() >= release_time) {
      TakePage();
      release_time = Clock::now() + interval;
    }
    const absl::MutexLock lock(&mutex_);
    const bool is_empty = pages_.empty();
    pages_available_.WaitUntil(mutex_, stop_token, is_empty ? TimePoint::max() : release_time,
                               has_unmarked_page);
    if (is_empty) release_time = Clock::now() + interval;
  }
}

}  // namespace lockstep::node
