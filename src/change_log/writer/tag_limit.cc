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

}  // namespace

bool TagLimiter::HasReachedLimit(const std::string& id) const {
  if (tag_limit_ids_.empty()) return false;
  return std::ranges::any_of(
      std::array{v1::ID_TYPE_UNSIGNED, v1::ID_TYPE_SIGNED, v1::ID_TYPE_STRING},
      [&](v1::IdType type) {
        const std::optional<uint64_t> number = ConvertId(id, type);
        return number && std::ranges::binary_search(tag_limit_ids_, *number);
      });
}

int64_t TagLimiter::RecordAddedTags(const v1::UpdateItem& update) {
  AddedTags& added = added_tags_[update.id()];
  const auto clear_field = [&](const std::string& field) {
    if (const auto node = added.fields.extract(field)) added.count -= std::ssize(node.mapped());
  };
  // Any field may be declared by a version.
  if (update.clear_tags() && !update.keep_declared_tag_fields()) {
    AddedTags kept;
    for (const std::string& field : update.keep_tag_fields()) {
      if (auto node = added.fields.extract(field)) {
        kept.count += std::ssize(node.mapped());
        kept.fields.insert(std::move(node));
      }
    }
    added = std::move(kept);
  }
  std::ranges::for_each(update.clear_tag_fields(), clear_field);
  for (const std::string& tag : update.remove_tags()) {
    if (const auto found = added.fields.find(GetTagField(tag)); found != added.fields.end())
      added.count -= static_cast<int64_t>(found->second.erase(tag));
  }
  for (const std::string& tag : update.add_tags())
    added.count += added.fields[std::string(GetTagField(tag))].insert(tag).second ? 1 : 0;
  return added.count;
}

absl::Status TagLimiter::CheckChange(const v1::Change& change) {
  LOCKSTEP_RETURN_IF_ERROR(CheckListSizes(change));
  const v1::UpdateItem& update = change.update();
  const int64_t added_count = update.add_tags_size() + change.put().tags_size();
  const int64_t removed_count = update.remove_tags_size();
  const bool clears_fields = update.clear_tags() || !update.clear_tag_fields().empty();
  const bool replaces_tags = change.has_put() || change.has_delete_() ||
                             (update.clear_tags() && update.keep_tag_fields().empty() &&
                              !update.keep_declared_tag_fields());
  if (!replaces_tags && !clears_fields && added_count == 0 && removed_count == 0)
    return absl::OkStatus();
  const std::string& id = GetChangeId(change);
  const auto known = tag_counts_.find(id);
  const TagCounts old_counts =
      known != tag_counts_.end() ? known->second : TagCounts{.is_full = HasReachedLimit(id)};
  TagCounts counts = replaces_tags ? TagCounts() : old_counts;
  if (replaces_tags) added_tags_.erase(id);
  if (counts.is_full && added_count > 0) {
    return absl::InvalidArgumentError(
        fmt::format("item {} has too many tags for add_tags, and the limit is {}; remove some in "
                    "an earlier write, or replace all",
                    QuoteText(id), kMaxTagCount));
  }
  // A cleared field may have held all tags.
  int64_t min_count =
      (clears_fields ? 0 : std::max<int64_t>(counts.min_count - removed_count, 0)) + added_count;
  counts.added_count =
      static_cast<int32_t>(std::min<int64_t>(counts.added_count + added_count, kMaxTagCount + 1));
  // The tags of a refused change stay recorded, so further additions to the item are refused too.
  if (min_count <= kMaxTagCount && counts.added_count > kMaxTagCount) {
    const int64_t recorded_count = RecordAddedTags(update);
    if (added_count > 0) min_count = std::max(min_count, recorded_count);
  }
  if (min_count > kMaxTagCount) {
    return absl::InvalidArgumentError(
        fmt::format("add_tags would give item {} at least {} tags, and the limit is {}",
                    QuoteText(id), min_count, kMaxTagCount));
  }
  counts.min_count = static_cast<int32_t>(min_count);
  if (counts != old_counts) tag_counts_[id] = counts;
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
