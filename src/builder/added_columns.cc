#include "builder/added_columns.h"

#include <algorithm>

#include "change_log/change_values.h"

namespace lockstep::builder {

AddedColumns::AddedColumns(const internal::Manifest& manifest, const internal::Manifest* earlier) {
  if (earlier == nullptr) return;
  for (const auto& attribute : manifest.columns().attributes())
    attributes_.insert(attribute.name());
  for (const auto& attribute : earlier->columns().attributes()) attributes_.erase(attribute.name());
  adds_all_tags_ = manifest.has_tags() && !earlier->has_tags();
  tag_fields_.insert(manifest.tag_fields().begin(), manifest.tag_fields().end());
  for (const std::string& field : earlier->tag_fields()) tag_fields_.erase(field);
}

v1::Change AddedColumns::SelectFields(const v1::Change& change) const {
  v1::Change selected;
  v1::UpdateItem& update = *selected.mutable_update();
  update.set_id(change_log::GetChangeId(change));
  const bool is_replaced = change.has_put() || change.has_delete_();
  const v1::UpdateItem& given = change.update();
  const auto& values = change.has_put() ? change.put().attributes() : given.attributes();
  for (const std::string& name : attributes_) {
    if (const auto value = values.find(name); value != values.end()) {
      update.mutable_attributes()->insert(*value);
    } else if (is_replaced || std::ranges::count(given.clear_attributes(), name) > 0) {
      update.add_clear_attributes(name);
    }
  }
  update.set_clear_tags(adds_all_tags_ && (is_replaced || given.clear_tags()));
  if (update.clear_tags()) *update.mutable_keep_tag_fields() = given.keep_tag_fields();
  for (const std::string& field : tag_fields_) {
    if (is_replaced ||
        (given.clear_tags() && std::ranges::count(given.keep_tag_fields(), field) == 0))
      update.add_clear_tag_fields(field);
  }
  for (const std::string& field : given.clear_tag_fields()) {
    if (HasTagField(field)) update.add_clear_tag_fields(field);
  }
  for (const std::string& tag : given.remove_tags()) {
    if (HasTagField(change_log::GetTagField(tag))) update.add_remove_tags(tag);
  }
  for (const std::string& tag : change.has_put() ? change.put().tags() : given.add_tags()) {
    if (HasTagField(change_log::GetTagField(tag))) update.add_add_tags(tag);
  }
  return selected;
}

}  // namespace lockstep::builder
