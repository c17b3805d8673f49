// The sections of an `ivf` segment. Its rows are ordered by cell, then by band, then by id.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/quantizer.h"
#include "index/segment/segment.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {

// Returns the list of each row of `input`, as from GetListKey. Uses oneTBB.
std::vector<uint32_t> FindListKeys(const SegmentInput& input);

// `rows_by_id` lists the rows of the valid `input` in ascending order of id. Uses oneTBB.
EncodedIndex EncodeIvfIndex(const SegmentInput& input, std::span<const uint32_t> rows_by_id);

// Returns SegmentInput.known_cells for the rows of `segment`; an outlier stays one. The result is
// empty unless `quantizer` has encoded the segment.
std::vector<uint32_t> ListKnownCells(const Segment& segment, const Quantizer* quantizer);

}  // namespace lockstep::index
