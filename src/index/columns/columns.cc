#include "index/columns/columns.h"

#include <algorithm>

namespace lockstep::index {

void ValueList::AppendValue(std::string_view value) {
  bytes_ += value;
  offsets_.push_back(bytes_.size());
}

ValueList ValueList::SelectRows(std::span<const uint32_t> rows) const {
  ValueList selected;
  selected.offsets_.reserve(rows.size() + 1);
  for (const uint32_t row : rows) selected.AppendValue(GetValue(row));
  return selected;
}

const Attribute* Columns::FindAttribute(std::string_view name) const {
  const auto found = std::ranges::find(attributes, name, &Attribute::name);
  return found == attributes.end() ? nullptr : &*found;
}

Columns Columns::SelectRows(std::span<const uint32_t> rows) const {
  Columns selected;
  if (string_ids) selected.string_ids = string_ids->SelectRows(rows);
  for (const Attribute& attribute : attributes) {
    selected.attributes.push_back(
        {attribute.name, attribute.type, attribute.values.SelectRows(rows)});
  }
  return selected;
}

void Columns::AppendRow(const Columns& source, size_t row) {
  if (string_ids && source.string_ids) string_ids->AppendValue(source.string_ids->GetValue(row));
  for (Attribute& attribute : attributes) {
    const Attribute* const found = source.FindAttribute(attribute.name);
    attribute.values.AppendValue(found == nullptr ? "" : found->values.GetValue(row));
  }
}

}  // namespace lockstep::index
