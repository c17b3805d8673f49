// The sections of an `exact` segment.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/status.h"
#include "index/exact/quantization.h"
#include "index/segment/segment_builder.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// `rows_by_id` lists the rows of the valid `input` in ascending order of id.
EncodedIndex EncodeExactIndex(const SegmentInput& input, std::span<const uint32_t> rows_by_id);

// Thread-safe.
class ExactIndex {
 public:
  static absl::StatusOr<std::unique_ptr<ExactIndex>> Open(const SegmentFile& file);

  std::span<const double> GetCenter() const { return center_; }
  size_t GetTileCount() const { return tile_bounds_.size(); }
  const TileBounds& GetTileBounds(size_t tile) const { return tile_bounds_[tile]; }
  const uint8_t* GetTileCodes(size_t tile) const { return &codes_[tile * tile_size_bytes_]; }

 private:
  absl::Status ValidateBounds() const;

  size_t tile_size_bytes_ = 0;
  std::span<const double> center_;
  std::span<const TileBounds> tile_bounds_;
  std::span<const uint8_t> codes_;
};

}  // namespace lockstep::index
