// The sections of an `ivf` segment. Its rows are ordered by cell, then by band, then by id.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/status.h"
#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/format/list_table.h"
#include "index/segment/segment.h"
#include "index/segment/segment_file.h"
#include "index/segment/segment_index.h"

namespace lockstep::index {

// `rows_by_id` lists the rows of the valid `input` in ascending order of id. Uses oneTBB.
EncodedIndex EncodeIvfIndex(const IvfQuantizer& quantizer, const SegmentInput& input,
                            std::span<const uint32_t> rows_by_id);

// Returns SegmentInput.known_cells for the rows of `segment`, which `quantizer` has encoded. The
// result is empty unless the segment has an IvfIndex.
std::vector<uint32_t> ListKnownCells(const Segment& segment, const Quantizer* quantizer);

inline QuantizerReference GetReference(const IvfQuantizer& quantizer) {
  const IvfModel& model = quantizer.GetModel();
  return {quantizer.GetHash(), model.centroids.dimension, model.coarse_projection.dimension};
}

// Thread-safe.
struct IvfIndex final : public SegmentIndex {
  static absl::StatusOr<std::unique_ptr<IvfIndex>> Open(const SegmentFile& file);

  ListTable table;
  // Unique in this process, unlike the address, which a later segment may reuse.
  uint64_t serial_number = 0;
};

}  // namespace lockstep::index
