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

absl::Status TagLimiter::CheckChange(const v1::Change& change) {
  LOCKSTEP_RETURN_IF_ERROR(CheckListSizes(change));
  const v1::UpdateItem& update = change.update();
  const int64_t added_count = update.add_tags_size() + change.put().tags_size();
  const int64_t removed_count = update.remove_tags_size();
  // A cleared field may have held all tags.
  const bool replaces_tags = change.has_put() || change.has_delete_() || update.clear_tags() ||
                             !update.clear_tag_fields().empty();
  if (!replaces_tags && added_count == 0 && removed_count == 0) return absl::OkStatus();
  const std::string& id = GetChangeId(change);
  const auto known = tag_counts_.find(id);
  const int64_t initial_count = HasReachedLimit(id) ? kMaxTagCount : 0;
  const int64_t old_count = known != tag_counts_.end() ? known->second : initial_count;
  const int64_t new_count =
      (replaces_tags ? 0 : std::max<int64_t>(old_count - removed_count, 0)) + added_count;
  if (new_count > kMaxTagCount) {
    return absl::InvalidArgumentError(
        fmt::format("add_tags would give item {} at least {} tags, and the limit is {}",
                    QuoteText(id), new_count, kMaxTagCount));
  }
  if (new_count != old_count) tag_counts_[id] = new_count;
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
