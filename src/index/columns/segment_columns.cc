#include "index/columns/segment_columns.h"

namespace lockstep::index {

absl::Status EncodeColumns(const Columns& columns, std::span<const uint32_t> input_rows,
                           std::vector<Section>& sections) {
  if (columns.string_ids) {
    LOCKSTEP_CHECK(columns.string_ids->GetRowCount() == input_rows.size());
    LOCKSTEP_RETURN_IF_ERROR(EncodeStringIds(*columns.string_ids, input_rows, sections));
  }
  for (size_t position = 0; position < columns.attributes.size(); ++position) {
    LOCKSTEP_CHECK(columns.attributes[position].values.GetRowCount() == input_rows.size());
    EncodeAttribute(columns.attributes[position], position, input_rows, sections);
  }
  return absl::OkStatus();
}

Columns SelectColumns(const Segment& segment, std::span<const uint32_t> rows) {
  const auto select_values = [rows](const auto& source) {
    ValueList values;
    for (const uint32_t row : rows) values.AppendValue(source.GetValue(row));
    return values;
  };
  Columns columns;
  if (segment.GetStringIds().IsPresent())
    columns.string_ids = select_values(segment.GetStringIds());
  for (const AttributeIndex& attribute : segment.GetAttributes()) {
    columns.attributes.push_back(
        {std::string(attribute.GetName()), attribute.GetType(), select_values(attribute)});
  }
  return columns;
}

std::optional<size_t> FindStringId(const Segment& segment, std::string_view string_id,
                                   uint64_t hash) {
  if (!segment.GetStringIds().IsPresent()) return std::nullopt;
  for (uint64_t offset = 0; offset < (IsHashedId(hash) ? kMaxCollisionCount : 1); ++offset) {
    const std::optional<size_t> row = segment.FindRow(hash + offset);
    if (row.has_value() && segment.GetStringIds().GetValue(*row) == string_id) return row;
  }
  return std::nullopt;
}

}  // namespace lockstep::index
