#include "common/page_buffer.h"

#include <sys/mman.h>

namespace lockstep {

absl::StatusOr<PageBuffer> PageBuffer::Allocate(size_t size_bytes) {
  PageBuffer buffer;
  if (size_bytes == 0) return buffer;
  void* const address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return MakeErrnoStatus(fmt::format("cannot allocate {} bytes", size_bytes));
  }
  // Advisory: without huge pages the memory is slower but still correct.
  madvise(address, size_bytes, MADV_HUGEPAGE);
  buffer.bytes_ = {static_cast<std::byte*>(address), size_bytes};
  return buffer;
}

PageBuffer::~PageBuffer() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace lockstep
