#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/columns/columns.h"
#include "index/filter/tag_index.h"
#include "index/segment/segment_file.h"
#include "index/types.h"

namespace lockstep::index {

class Quantizer;

inline constexpr uint32_t kUnknownCell = UINT32_MAX;

// The caller owns everything referenced.
struct SegmentInput {
  Schema schema;
  uint32_t shard = 0;
  std::span<const uint64_t> ids;
  MatrixView vectors;
  // For kFloat16, all `vectors` must fit it exactly (see RoundToFloat16).
  VectorType vector_type = VectorType::kFloat32;
  const RowTags* tags = nullptr;
  // Required for `ivf`.
  const Quantizer* quantizer = nullptr;
  const Columns* columns = nullptr;
  // Lets a PartialSegment read single vectors.
  bool has_vector_checksums = false;
  // Empty, or by row: the cell that `quantizer` gave the same vector before, or kUnknownCell. It
  // saves the search for the cell, which is most of the time.
  std::span<const uint32_t> known_cells;
};

// An index type's part of a segment that is being built.
struct EncodedIndex {
  // Row i of the segment is row `input_rows[i]` of the builder's input: a permutation.
  std::vector<uint32_t> input_rows;
  std::vector<Section> sections;
};

// Returns the bytes of a segment file, which do not depend on the order of the input rows.
// Duplicate ids and vectors that ValidateVector refuses give INVALID_ARGUMENT. Thread-safe.
absl::StatusOr<PageBuffer> BuildSegment(const SegmentInput& input);

}  // namespace lockstep::index
