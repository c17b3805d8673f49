// What a filter reads of a sequence of rows: those of a segment, or of several merged ones.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/columns/attribute_index.h"
#include "index/filter/tag_index.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// A view of sections of one file. Thread-safe.
struct FilterIndex {
  static absl::StatusOr<FilterIndex> Open(const SegmentFile& file);

  size_t row_count = 0;
  TagIndex tags;
  std::vector<AttributeIndex> attributes;
};

struct MergeSource {
  const FilterIndex* index;
  // The merged row of each row of `index`.
  std::span<const uint32_t> merged_rows;
};

// Returns the sections of a FilterIndex of the `row_count` rows of all `sources`.
std::vector<Section> MergeFilterIndexes(std::span<const MergeSource> sources, size_t row_count);

}  // namespace lockstep::index
