#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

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
  // The same without tags, attributes and string ids.
  static absl::StatusOr<PartialSegment> OpenWithoutColumns(RangeFiller fill_range,
                                                           uint64_t size_bytes);

  // The vector of a row is unspecified until LoadVectors has been called with that row.
  const Segment& GetSegment() const { return *segment_; }
  // Reads all vectors if that is cheaper, or if the file has no section kVectorChecksums.
  absl::Status LoadVectors(std::span<const uint32_t> rows);
  absl::Status LoadAllVectors();
  // Reads and releases all vectors, unless the file has a section kVectorChecksums.
  absl::Status ComputeMissingChecksums();
  // Reads only the blocks of these rows. Follows ComputeMissingChecksums.
  absl::Status LoadVectorRange(size_t first_row, size_t row_count);
  // Returns the memory of all loaded vectors to the operating system.
  void ReleaseVectors();

 private:
  absl::Status OpenSections(RangeFiller fill_range, uint64_t size_bytes, bool has_columns);
  absl::Status LoadBlocks(size_t first_block, size_t end_block);

  RangeFiller fill_range_;
  // Has the size of the file, but takes memory only where it has been filled.
  PageBuffer buffer_;
  std::unique_ptr<const Segment> segment_;
  std::span<const std::byte> vectors_;
  std::span<const uint64_t> checksums_;
  // Owns `checksums_` if the file has none.
  std::vector<uint64_t> computed_checksums_;
};

}  // namespace lockstep::index
