#include "index/filter/filter_index.h"

#include <algorithm>

namespace lockstep::index {

absl::StatusOr<FilterIndex> FilterIndex::Open(const SegmentFile& file) {
  FilterIndex index = {.row_count = file.GetProperties().row_count};
  LOCKSTEP_ASSIGN_OR_RETURN(index.tags, TagIndex::Open(file));
  return index;
}

std::vector<Section> MergeFilterIndexes(std::span<const MergeSource> sources, size_t row_count) {
  RowsByTag rows_by_tag;
  for (const MergeSource& source : sources) {
    const TagIndex& tags = source.index->tags;
    for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
      std::vector<uint32_t>& rows = rows_by_tag[tags.GetName(tag)];
      tags.GetRows(tag).VisitRows([&](uint32_t row) { rows.push_back(source.merged_rows[row]); });
    }
  }
  return EncodeRowsByTag(std::move(rows_by_tag), row_count);
}

}  // namespace lockstep::index
