#pragma once

#include <cstddef>

#include "common/page_buffer.h"
#include "common/status.h"

namespace lockstep::index {

// A zero-filled array for a table of at most a few megabytes that every query reads. Unless it is
// small, it fills whole huge pages, so that random reads need no page walks. Like the standard
// containers, it stops the process if memory is exhausted.
template <typename Element>
class TableMemory {
 public:
  explicit TableMemory(size_t element_count) {
    constexpr size_t kHugePageSize = 2 << 20;
    size_t size_bytes = element_count * sizeof(Element);
    if (size_bytes > kHugePageSize / 8) {
      size_bytes = (size_bytes + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
    }
    absl::StatusOr<PageBuffer> buffer = PageBuffer::Allocate(size_bytes);
    LOCKSTEP_CHECK(buffer.ok());
    buffer_ = *std::move(buffer);
  }

  Element* GetData() { return reinterpret_cast<Element*>(buffer_.GetBytes().data()); }
  const Element* GetData() const {
    return reinterpret_cast<const Element*>(buffer_.GetBytes().data());
  }

 private:
  PageBuffer buffer_;
};

}  // namespace lockstep::index
