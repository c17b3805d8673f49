#include "common/page_buffer.h"

#include <sys/mman.h>

#include <cstdint>

namespace lockstep {
namespace {

constexpr size_t kPageBytes = 4096;

void UnmapBytes(std::span<std::byte> bytes) {
  if (!bytes.empty()) munmap(bytes.data(), bytes.size());
}

}  // namespace

absl::StatusOr<PageBuffer> PageBuffer::Allocate(size_t size_bytes) {
  PageBuffer buffer;
  if (size_bytes == 0) return buffer;
  const size_t alignment = size_bytes < kHugePageBytes ? kPageBytes : kHugePageBytes;
  const size_t rounded_bytes = size_bytes + -size_bytes % kPageBytes;
  const size_t mapped_bytes = rounded_bytes + alignment - kPageBytes;
  if (mapped_bytes < size_bytes) {
    return absl::ResourceExhaustedError(fmt::format("cannot allocate {} bytes", size_bytes));
  }
  void* const address =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return MakeErrnoStatus(fmt::format("cannot allocate {} bytes", size_bytes));
  }
  const std::span mapping(static_cast<std::byte*>(address), mapped_bytes);
  const size_t offset = -reinterpret_cast<uintptr_t>(address) % alignment;
  UnmapBytes(mapping.first(offset));
  UnmapBytes(mapping.subspan(offset + rounded_bytes));
  buffer.bytes_ = mapping.subspan(offset, size_bytes);
  // Advisory: without huge pages the memory is slower but still correct.
  madvise(buffer.bytes_.data(), size_bytes, MADV_HUGEPAGE);
  return buffer;
}

PageBuffer::~PageBuffer() { UnmapBytes(bytes_); }

PageBuffer PageBuffer::TakeFirstHugePage() {
  PageBuffer page;
  page.bytes_ = bytes_.first(kHugePageBytes);
  bytes_ = bytes_.subspan(kHugePageBytes);
  return page;
}

absl::Status PageBuffer::ReplacePages(size_t offset, PageBuffer source) {
  const size_t size_bytes = source.bytes_.size();
  if (mremap(source.bytes_.data(), size_bytes, size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
             bytes_.subspan(offset, size_bytes).data()) == MAP_FAILED) {
    return MakeErrnoStatus(fmt::format("cannot remap {} bytes", size_bytes));
  }
  source.bytes_ = {};
  return absl::OkStatus();
}

}  // namespace lockstep
