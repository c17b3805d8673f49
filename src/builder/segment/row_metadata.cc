#include "builder/segment/row_metadata.h"

#include "builder/input/tag_file.h"
#include "index/columns/segment_columns.h"

namespace lockstep::builder {
namespace {

std::vector<uint64_t> SelectIds(std::span<const uint64_t> ids, std::span<const uint32_t> rows) {
  std::vector<uint64_t> selected;
  selected.reserve(rows.size());
  for (const uint32_t row : rows) selected.push_back(ids[row]);
  return selected;
}

}  // namespace

RowMetadata SelectRows(const BuildInput& input, std::span<const uint32_t> rows) {
  RowMetadata selected{.ids = SelectIds(input.ids, rows),
                       .columns = input.columns.SelectRows(rows)};
  selected.tags.offsets.resize(rows.size() + 1);
  if (input.tags.has_value()) selected.tags = SelectRowTags(*input.tags, rows);
  return selected;
}

RowMetadata SelectRows(const index::Segment& segment, std::span<const uint32_t> rows) {
  return {.ids = SelectIds(segment.GetIds(), rows),
          .tags = SelectRowTags(segment.GetTags().DecodeTags(), rows),
          .columns = index::SelectColumns(segment, rows)};
}

void AppendRows(const RowMetadata& source, RowMetadata& target) {
  if (target.ids.empty()) target.columns = source.columns.SelectRows({});
  for (size_t row = 0; row < source.ids.size(); ++row)
    target.columns.AppendRow(source.columns, row);
  target.ids.insert(target.ids.end(), source.ids.begin(), source.ids.end());
  index::RowTags& tags = target.tags;
  for (const uint64_t offset : std::span(source.tags.offsets).subspan(1)) {
    tags.offsets.push_back(tags.name_indexes.size() + offset);
  }
  for (const uint32_t name_index : source.tags.name_indexes) {
    tags.name_indexes.push_back(tags.names.size() + name_index);
  }
  tags.names.insert(tags.names.end(), source.tags.names.begin(), source.tags.names.end());
}

}  // namespace lockstep::builder
