#include "index/filter/blocked_row_cache.h"

#include <algorithm>

#include "absl/synchronization/mutex.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {
namespace {

constexpr size_t kHugePageWordCount = (2 << 20) / sizeof(uint64_t);

// Returns zero-filled words in a huge page that consecutive calls share, so that lookups need no
// page walks. The page takes no memory until it is written, and is freed with its last user.
std::shared_ptr<uint64_t[]> AllocateWords(size_t word_count) {
  static absl::Mutex mutex(absl::kConstInit);
  static std::weak_ptr<TableMemory<uint64_t>> last_page ABSL_GUARDED_BY(mutex);
  static size_t used_word_count ABSL_GUARDED_BY(mutex) = 0;
  const absl::MutexLock lock(&mutex);
  std::shared_ptr<TableMemory<uint64_t>> page = last_page.lock();
  if (page == nullptr || used_word_count + word_count > kHugePageWordCount) {
    page = std::make_shared<TableMemory<uint64_t>>(std::max(word_count, kHugePageWordCount));
    last_page = page;
    used_word_count = 0;
  }
  uint64_t* const words = page->GetData() + used_word_count;
  used_word_count += word_count;
  return {page, words};
}

}  // namespace

BlockedRowCache::BlockedRowCache(size_t row_count)
    : words_(AllocateWords(row_count / kRowsPerWord + 1)) {}

}  // namespace lockstep::index
