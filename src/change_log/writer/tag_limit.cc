#include "change_log/writer/tag_limit.h"

#include <algorithm>
#include <array>

#include "change_log/change_values.h"
#include "common/text.h"

namespace lockstep::change_log {
namespace {

using index::kMaxTagCount;

absl::Status CheckListSize(std::string_view name, int64_t size) {
  if (size <= kMaxTagCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} has {} elements, and the limit is {}", name, size, kMaxTagCount));
}

absl::Status CheckListSizes(const v1::Change& change) {
  const v1::UpdateItem& update = change.update();
  LOCKSTEP_RETURN_IF_ERROR(CheckListSize("tags", change.put().tags_size()));
  LOCKSTEP_RETURN_IF_ERROR(CheckListSize("add_tags", update.add_tags_size()));
  LOCKSTEP_RETURN_IF_ERROR(CheckListSize("remove_tags", update.remove_tags_size()));
  LOCKSTEP_RETURN_IF_ERROR(CheckListSize("clear_tag_fields", update.clear_tag_fields_size()));
  for (const v1::ItemVector& vector : change.has_put() ? change.put().vectors() : update.vectors())
    LOCKSTEP_RETURN_IF_ERROR(CheckListSize("tags of a vector", vector.tags_size()));
  return CheckListSize("tags of a vector", change.add_vector().vector().tags_size());
}

const auto& GetAddedTags(const v1::Change& change) {
  return change.has_put() ? change.put().tags() : change.update().add_tags();
}

int64_t CountTags(const auto& tags_by_field) {
  int64_t count = 0;
  for (const auto& [field, tags] : tags_by_field) count += std::ssize(tags);
  return count;
}

}  // namespace

bool TagLimiter::ExceedsLimit(const std::string& id) const {
  if (tag_limit_ids_.empty()) return false;
  return std::ranges::any_of(
      std::array{v1::ID_TYPE_UNSIGNED, v1::ID_TYPE_SIGNED, v1::ID_TYPE_STRING},
      [&](v1::IdType type) {
        const std::optional<uint64_t> number = ConvertId(id, type);
        return number && std::ranges::binary_search(tag_limit_ids_, *number);
      });
}

TagLimiter::TagsByField TagLimiter::AddedTags::ExtractClearedFields(const v1::Change& change) {
  const v1::UpdateItem& update = change.update();
  TagsByField cleared;
  if (change.has_put() || change.has_delete_() || update.clear_tags()) {
    cleared.swap(fields);
    for (const std::string& field : update.keep_tag_fields()) fields.insert(cleared.extract(field));
  }
  for (const std::string& field : update.clear_tag_fields()) cleared.insert(fields.extract(field));
  return cleared;
}

int64_t TagLimiter::AddedTags::TryChange(const v1::Change& change) {
  const auto contains_tag = [this](std::string_view tag) {
    const auto field = fields.find(GetTagField(tag));
    return field != fields.end() && field->second.contains(std::string(tag));
  };
  const auto& additions = GetAddedTags(change);
  const auto& removals = change.update().remove_tags();
  std::set<std::string_view> added_tags(additions.begin(), additions.end());
  std::set<std::string_view> removed_tags(removals.begin(), removals.end());
  TagsByField cleared = ExtractClearedFields(change);
  std::erase_if(removed_tags, [&](std::string_view tag) {
    return added_tags.contains(tag) || !contains_tag(tag);
  });
  std::erase_if(added_tags, contains_tag);
  const int64_t new_count =
      count - CountTags(cleared) - std::ssize(removed_tags) + std::ssize(added_tags);
  if (new_count > kMaxTagCount) {
    fields.merge(cleared);
    return new_count;
  }
  for (const std::string_view tag : removed_tags)
    fields[std::string(GetTagField(tag))].erase(std::string(tag));
  for (const std::string_view tag : added_tags) fields[std::string(GetTagField(tag))].emplace(tag);
  return count = new_count;
}

void TagLimiter::CountAdditions(const v1::Change& change) {
  const int64_t added_count = GetAddedTags(change).size();
  if (added_count == 0) return;
  int32_t& count = addition_counts_[GetChangeId(change)];
  count = static_cast<int32_t>(std::min(count + added_count, kMaxTagCount + 1));
}

absl::Status TagLimiter::CheckChange(const v1::Change& change) {
  LOCKSTEP_RETURN_IF_ERROR(CheckListSizes(change));
  const v1::UpdateItem& update = change.update();
  const std::string& id = GetChangeId(change);
  if (ExceedsLimit(id) && !replaced_ids_.contains(id)) {
    if (change.has_put() || change.has_delete_() ||
        (update.clear_tags() && update.keep_tag_fields().empty() &&
         !update.keep_declared_tag_fields())) {
      replaced_ids_.insert(id);
    } else if (!update.add_tags().empty()) {
      return absl::InvalidArgumentError(
          fmt::format("item {} has too many tags for add_tags, and the limit is {}; remove some in "
                      "an earlier write, or replace all",
                      QuoteText(id), kMaxTagCount));
    }
  }
  const auto addition_count = addition_counts_.find(id);
  if (addition_count == addition_counts_.end() || addition_count->second <= kMaxTagCount)
    return absl::OkStatus();
  const int64_t min_count = added_tags_[id].TryChange(change);
  if (min_count <= kMaxTagCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("add_tags would give item {} at least {} tags, and the limit is {}",
                  QuoteText(id), min_count, kMaxTagCount));
}

}  // namespace lockstep::change_log
