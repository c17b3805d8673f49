#include "manifest/merged_size.h"

#include "index/ivf/format/codes.h"
#include "index/ivf/format/rotation.h"

namespace lockstep::manifest {
namespace {

// A row of format 2 has two codes: one of 4 bits per component and 8 bytes, and one of 4 bytes and
// 2 bits for each of at least 32 components.
constexpr uint64_t kMinFormat2ExtraRowBytes = 8 + 4 + 32 / 4;
// Above this, the second code has all components, and is larger than that of format 3.
constexpr uint32_t kMaxFormat2ProjectedDimension = 1024;

}  // namespace

uint64_t ConvertMergedSize(uint32_t format_version, uint32_t dimension, uint64_t recorded_bytes) {
  if (format_version != 2 || dimension > kMaxFormat2ProjectedDimension || recorded_bytes == 0)
    return recorded_bytes;
  const uint32_t rotated_dimension = index::GetRotatedDimension(dimension);
  const uint64_t fine_bytes = index::GetFineCodeSizeBytes(rotated_dimension);
  const uint64_t block_bytes = index::GetBlockSizeBytes(rotated_dimension);
  const uint64_t recorded_row_bytes = fine_bytes + kMinFormat2ExtraRowBytes;
  const uint64_t row_bytes = fine_bytes + block_bytes / index::kBlockRowCount;
  if (row_bytes <= recorded_row_bytes) return recorded_bytes;
  return recorded_bytes * row_bytes / recorded_row_bytes + block_bytes;
}

}  // namespace lockstep::manifest
