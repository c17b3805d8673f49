#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/segment/segment.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// Returns the size of section kVectorChecksums, and fills it.
size_t GetVectorChecksumBytes(size_t vector_size_bytes);
void ComputeVectorChecksums(std::span<const std::byte> vectors, std::span<std::byte> section);

// A segment of which only the ids, tags, attributes and cells, and chosen vectors, are read from
// its file. Checksums verify all of them. It cannot be searched. Not thread-safe.
class PartialSegment {
 public:
  // The segment file is at the start of `size_bytes` bytes, which `fill_range` reads.
  static absl::StatusOr<PartialSegment> Open(RangeFiller fill_range, uint64_t size_bytes);

  // The vector of a row is unspecified until LoadVectors has been called with that row.
  const Segment& GetSegment() const { return *segment_; }
  // Reads all vectors if that is cheaper, or if the file has no section kVectorChecksums.
  absl::Status LoadVectors(std::span<const uint32_t> rows);

 private:
  RangeFiller fill_range_;
  // Has the size of the file, but takes memory only where it has been filled.
  PageBuffer buffer_;
  std::unique_ptr<const Segment> segment_;
  std::span<const std::byte> vectors_;
  std::span<const uint64_t> checksums_;
};

}  // namespace lockstep::index
