#include "index/filter/filter_index.h"

#include <algorithm>
#include <map>

namespace lockstep::index {
namespace {

void MergeAttributes(std::span<const MergeSource> sources, size_t row_count,
                     std::vector<Section>& sections) {
  std::map<std::string_view, std::vector<AttributeSource>> sources_by_name;
  for (const MergeSource& source : sources) {
    for (const AttributeIndex& attribute : source.index->attributes) {
      sources_by_name[attribute.GetName()].push_back({&attribute, source.merged_rows});
    }
  }
  size_t position = 0;
  for (const auto& [name, attribute_sources] : sources_by_name) {
    MergeAttribute(attribute_sources, position++, row_count, sections);
  }
}

}  // namespace

absl::StatusOr<FilterIndex> FilterIndex::Open(const SegmentFile& file) {
  FilterIndex index = {.row_count = file.GetProperties().row_count};
  LOCKSTEP_ASSIGN_OR_RETURN(index.tags, TagIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(index.attributes, AttributeIndex::OpenAll(file));
  return index;
}

std::vector<Section> MergeFilterIndexes(std::span<const MergeSource> sources, size_t row_count) {
  RowsByTag rows_by_tag;
  for (const MergeSource& source : sources) {
    const TagIndex& tags = source.index->tags;
    for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
      std::vector<uint32_t>& rows = rows_by_tag[tags.GetName(tag)];
      tags.GetRows(tag).VisitRows([&](uint32_t row) {
        if (source.merged_rows[row] != kOmittedRow) rows.push_back(source.merged_rows[row]);
      });
    }
  }
  std::vector<Section> sections = EncodeRowsByTag(std::move(rows_by_tag), row_count);
  MergeAttributes(sources, row_count, sections);
  return sections;
}

}  // namespace lockstep::index
