#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <utility>

#include "common/status.h"

namespace lockstep {

inline constexpr size_t kHugePageBytes = 2 << 20;

// Page-aligned memory that is backed by transparent huge pages and returns to the operating system
// on destruction. Thread-compatible.
class PageBuffer {
 public:
  // The memory is zero-filled. A buffer of at least kHugePageBytes is aligned to that size.
  static absl::StatusOr<PageBuffer> Allocate(size_t size_bytes);

  PageBuffer() = default;
  PageBuffer(PageBuffer&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  PageBuffer& operator=(PageBuffer&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~PageBuffer();

  std::span<std::byte> GetBytes() { return bytes_; }
  std::span<const std::byte> GetBytes() const { return bytes_; }
  std::string_view GetStringView() const {
    return {reinterpret_cast<const char*>(bytes_.data()), bytes_.size()};
  }

  // Removes and returns the first kHugePageBytes, which the buffer must have.
  PageBuffer TakeFirstHugePage();
  // Moves the physical memory of `source` to `offset`, a multiple of kHugePageBytes, without a
  // copy. After an error, the buffer must only be destroyed.
  absl::Status ReplacePages(size_t offset, PageBuffer source);

 private:
  std::span<std::byte> bytes_;
};

}  // namespace lockstep
