#include "index/filter/filter_index.h"

#include <algorithm>

namespace lockstep::index {
namespace {

// The sources are of one version, so they have the same attributes.
void MergeAttributes(std::span<const MergeSource> sources, size_t row_count,
                     std::vector<Section>& sections) {
  if (sources.empty()) return;
  const std::vector<AttributeIndex>& attributes = sources.front().index->attributes;
  for (size_t position = 0; position < attributes.size(); ++position) {
    Attribute merged = {std::string(attributes[position].GetName()),
                        attributes[position].GetType()};
    // Merged rows that no source has get this missing value.
    merged.values.AppendValue("");
    std::vector<uint32_t> input_rows(row_count);
    for (const MergeSource& source : sources) {
      const AttributeIndex* const attribute = FindAttribute(source.index->attributes, merged.name);
      for (size_t row = 0; attribute != nullptr && row < source.merged_rows.size(); ++row) {
        input_rows[source.merged_rows[row]] = merged.values.GetRowCount();
        merged.values.AppendValue(attribute->GetValue(row));
      }
    }
    EncodeAttribute(merged, position, input_rows, sections);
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
      tags.GetRows(tag).VisitRows([&](uint32_t row) { rows.push_back(source.merged_rows[row]); });
    }
  }
  std::vector<Section> sections = EncodeRowsByTag(std::move(rows_by_tag), row_count);
  MergeAttributes(sources, row_count, sections);
  return sections;
}

}  // namespace lockstep::index
