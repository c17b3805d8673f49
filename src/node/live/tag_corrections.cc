#include "node/live/tag_corrections.h"

#include <algorithm>

namespace lockstep::node {

TagCorrections::TagCorrections(const internal::PendingItems& items)
    : ordinary_fields_(items.ordinary_tag_fields().begin(), items.ordinary_tag_fields().end()),
      added_columns_(items.added_tag_columns().begin(), items.added_tag_columns().end()),
      added_column_tags_(items.added_column_tags().begin(), items.added_column_tags().end()) {
  std::ranges::sort(added_column_tags_);
  for (const std::string& tag : added_column_tags_) size_bytes_ += sizeof(std::string) + tag.size();
}

void TagCorrections::CorrectChange(const v1::Change& change, index::ItemChange& converted) const {
  if (!converted.clear_tags) return;
  for (const std::string& field : ordinary_fields_) {
    const auto derives_field = [&](const v1::DerivedTagFields& derived) {
      return !derived.space().empty() && std::ranges::count(derived.fields(), field) > 0;
    };
    if (std::ranges::none_of(change.derived_tag_fields(), derives_field))
      converted.ordinary_tag_fields.push_back(field);
  }
  const auto& columns = change.update().tag_columns();
  const auto is_replaced = [&](const std::string& column) {
    return std::ranges::count(columns, column) > 0;
  };
  if (!columns.empty() && !std::ranges::all_of(added_columns_, is_replaced))
    converted.keep_tags = added_column_tags_;
}

}  // namespace lockstep::node
