// The sections of an `ivf` segment. Its rows are ordered by cell, then by band, then by id.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "common/status.h"
#include "index/filter/blocked_row_cache.h"
#include "index/ivf/format1/list_directory.h"
#include "index/ivf/format1/quantizer.h"
#include "index/segment/segment_builder.h"
#include "index/segment/segment_file.h"
#include "index/segment/segment_index.h"

namespace lockstep::index::format1 {

// `rows_by_id` lists the rows of the valid `input` in ascending order of id. Uses oneTBB.
EncodedIndex EncodeIvfIndex(const Quantizer& quantizer, const SegmentInput& input,
                            std::span<const uint32_t> rows_by_id);

// Thread-safe.
class IvfIndex final : public SegmentIndex {
 public:
  static absl::StatusOr<std::unique_ptr<IvfIndex>> Open(const SegmentFile& file);

  // The other functions may be used only with a quantizer for which this is true.
  bool MatchesQuantizer(const Quantizer& quantizer) const;

  // List i, which is band i % band_count of cell i / band_count, has the rows from element i up to
  // element i + 1.
  std::span<const uint32_t> GetListOffsets() const { return list_offsets_; }
  ListDirectory GetDirectory() const { return directory_->GetDirectory(); }
  std::span<const uint16_t> GetRowCells() const { return row_cells_; }
  // GetCodeSizeBytes(rank) per row.
  std::span<const uint8_t> GetCodes() const { return codes_; }
  const BlockedRowCache& GetBlockedRows() const { return blocked_rows_; }

 private:
  // The content of a section.
  struct QuantizerReference {
    uint64_t hash;
    uint32_t cell_count;
    uint32_t band_count;

    bool operator==(const QuantizerReference&) const = default;
  };

  friend EncodedIndex EncodeIvfIndex(const Quantizer& quantizer, const SegmentInput& input,
                                     std::span<const uint32_t> rows_by_id);
  static QuantizerReference GetReference(const Quantizer& quantizer);

  QuantizerReference quantizer_ = {};
  std::span<const uint32_t> list_offsets_;
  std::span<const uint16_t> row_cells_;
  std::span<const uint8_t> codes_;
  std::optional<DirectoryColumn> directory_;
  BlockedRowCache blocked_rows_;
};

}  // namespace lockstep::index::format1
