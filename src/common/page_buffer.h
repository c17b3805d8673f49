#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <utility>

#include "common/status.h"

namespace lockstep {

// Zero-filled, page-aligned memory that is backed by transparent huge pages and returns to the
// operating system on destruction. Thread-compatible.
class PageBuffer {
 public:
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

 private:
  std::span<std::byte> bytes_;
};

}  // namespace lockstep
