#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace lockstep::index {

inline constexpr size_t kLineBytes = 64;

// Into the L2 cache.
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address, 0, 2);
}

[[gnu::always_inline]] inline void PrefetchBytes(const void* bytes, size_t size) {
#pragma unroll 16
  for (size_t i = 0; i < size; i += kLineBytes) PrefetchLine(static_cast<const char*>(bytes) + i);
}

// Yields the cache lines of a scan ahead of it. A prefetch waits while about a block of earlier
// ones is incomplete, so memory and arithmetic overlap only if every loop of the scan prefetches in
// proportion to its duration (journal/ivf-scan-roofline.md).
class BlockPrefetcher {
 public:
  using Bytes = std::span<const uint8_t>;

  // The scan reads `runs` in order. They outlive the following calls, and so do `cached_lines`,
  // which the scan keeps in the L1 cache.
  [[gnu::always_inline]] void StartRuns(std::span<const Bytes> runs, const uint8_t* cached_lines) {
    cached_lines_ = cached_lines;
    runs_ = runs;
    next_ = end_ = nullptr;
    lead_ = 0;
    SkipBytes(0);
  }

  // Returns the first of `line_count` lines to prefetch. Lines that need no prefetch are cached.
  [[gnu::always_inline]] const uint8_t* TakeLines(size_t line_count) {
    if (lead_ >= kMaxLeadBytes) return cached_lines_;
    if (next_ == end_) [[unlikely]] {
      if (runs_.empty()) {
        lead_ = PTRDIFF_MAX;
        return cached_lines_;
      }
      next_ = runs_.front().data() - reinterpret_cast<uintptr_t>(runs_.front().data()) % kLineBytes;
      end_ = std::to_address(runs_.front().end());
      lead_ -= runs_.front().data() - next_;
      runs_ = runs_.subspan(1);
    }
    const ptrdiff_t size = std::min<ptrdiff_t>(line_count * kLineBytes, end_ - next_);
    lead_ += size;
    next_ += size;
    return next_ + (kLineBytes - 1) - line_count * kLineBytes;
  }

  // The scan has passed `size` bytes.
  [[gnu::always_inline]] void SkipBytes(size_t size) {
    constexpr size_t kStep = 8;
    for (lead_ -= size; lead_ < kMinLeadBytes;) PrefetchBytes(TakeLines(kStep), kStep * kLineBytes);
  }

 private:
  static constexpr ptrdiff_t kMinLeadBytes = 8 << 10;
  static constexpr ptrdiff_t kMaxLeadBytes = 96 << 10;

  std::span<const Bytes> runs_;
  const uint8_t* next_ = nullptr;
  const uint8_t* end_ = nullptr;
  const uint8_t* cached_lines_ = nullptr;
  ptrdiff_t lead_ = 0;
};

}  // namespace lockstep::index
