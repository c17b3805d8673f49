#include "node/live/merge_filter.h"

#include <optional>
#include <string>

#include "change_log/change_values.h"
#include "change_log/merge_condition.h"

namespace lockstep::node {

MergeFilter::MergeFilter(const internal::PendingItems& items, v1::IdType id_type) {
  const auto add_id = [&](const std::string& text, absl::flat_hash_set<uint64_t>& ids) {
    const std::optional<uint64_t> id = change_log::ConvertId(text, id_type);
    if (id) ids.insert(*id);
  };
  for (const internal::ChangeRecord& record : items.records())
    add_id(change_log::GetChangeId(record.change()), pending_ids_);
  for (const std::string& id : items.uncreated_ids()) add_id(id, uncreated_ids_);
}

bool MergeFilter::IsMet(const v1::MergeCondition& condition, const ExportPositions& positions,
                        uint64_t id) const {
  const std::optional<uint64_t> export_position = positions.FindPosition(id);
  if (!export_position || condition.order_position() <= *export_position) return false;
  if (!condition.requires_item()) return true;
  const bool is_exported =
      positions.FindRows(id).empty() ? pending_ids_.contains(id) : !uncreated_ids_.contains(id);
  return change_log::HasItemExisted(condition, *export_position, is_exported);
}

}  // namespace lockstep::node
