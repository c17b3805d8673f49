#include "builder/added_columns.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "validation/written_items.h"

namespace lockstep::builder {

AddedColumns::AddedColumns(const internal::Manifest& manifest, const internal::Manifest* earlier) {
  if (earlier == nullptr) return;
  for (const auto& attribute : manifest.columns().attributes())
    attributes_.insert(attribute.name());
  for (const auto& attribute : earlier->columns().attributes()) attributes_.erase(attribute.name());
  adds_all_tags_ = manifest.has_tags() && !earlier->has_tags();
  tag_fields_.insert(manifest.tag_fields().begin(), manifest.tag_fields().end());
  for (const std::string& field : earlier->tag_fields()) tag_fields_.erase(field);
  earlier_space_ = earlier->space();
  for (const std::string& field : earlier->derived_tag_fields()) {
    if (earlier_space_ != manifest.space() &&
        std::ranges::count(manifest.tag_fields(), field) > 0 &&
        std::ranges::count(manifest.derived_tag_fields(), field) == 0) {
      underived_fields_.push_back(field);
    }
  }
}

std::optional<v1::Change> AddedColumns::SelectVectorTags(const v1::Change& change) const {
  if (underived_fields_.empty()) return std::nullopt;
  const v1::ItemVector* const vector = validation::FindVector(change, earlier_space_);
  if (vector == nullptr) return std::nullopt;
  v1::Change selected;
  v1::UpdateItem& update = *selected.mutable_update();
  update.set_id(change_log::GetChangeId(change));
  update.mutable_clear_tag_fields()->Add(underived_fields_.begin(), underived_fields_.end());
  for (const std::string& tag : vector->tags()) {
    if (std::ranges::count(underived_fields_, change_log::GetTagField(tag)) > 0)
      update.add_add_tags(tag);
  }
  return selected;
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
