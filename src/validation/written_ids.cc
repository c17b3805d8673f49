#include "validation/written_ids.h"

#include <algorithm>
#include <limits>
#include <set>

#include "change_log/change_values.h"
#include "version/manifest.h"

namespace lockstep::validation {
namespace {

bool ContainsId(const auto& ids_by_name, std::string_view name, uint64_t id) {
  const auto entry = ids_by_name.find(absl::string_view(name.data(), name.size()));
  return entry != ids_by_name.end() && entry->second.contains(id);
}

}  // namespace

uint64_t FindOldestPosition(const internal::Manifest& left, const internal::Manifest& right) {
  uint64_t position = std::numeric_limits<uint64_t>::max();
  for (const auto& [version, other] : {std::pair(&left, &right), std::pair(&right, &left)}) {
    for (const uint32_t shard : version::ListUnsharedShards(*version, *other))
      position = std::min(position, version->segments(static_cast<int>(shard)).log_position());
  }
  return position;
}

absl::StatusOr<WrittenIds> WrittenIds::Read(const LogReplayer& replay_log, uint64_t position,
                                            const internal::Manifest& reference,
                                            const internal::Manifest& candidate,
                                            absl::FunctionRef<bool(uint64_t)> select) {
  WrittenIds written;
  if (position == std::numeric_limits<uint64_t>::max()) return written;
  const std::set id_types = {reference.columns().id_type(), candidate.columns().id_type()};
  const auto add_change = [&](uint64_t, int64_t, const v1::Change& change) {
    // A vector in one more space is of the same content, and replaces none of the reference's.
    if (change.has_add_vector() && change.add_vector().vector().space() != reference.space())
      return absl::OkStatus();
    for (const v1::IdType id_type : id_types) {
      const auto id = change_log::ConvertId(change_log::GetChangeId(change), id_type);
      if (id && select(*id)) written.AddChange(*id, change);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(replay_log(position, add_change).status(), "cannot read the change log"));
  return written;
}

bool WrittenIds::HasTagField(uint64_t id, std::string_view field) const {
  return HasItem(id) || all_tag_ids_.contains(id) || ContainsId(tag_field_ids_, field, id);
}

bool WrittenIds::HasAttribute(uint64_t id, std::string_view name) const {
  return HasItem(id) || ContainsId(attribute_ids_, name, id);
}

void WrittenIds::AddChange(uint64_t id, const v1::Change& change) {
  const v1::UpdateItem& update = change.update();
  if (!change.has_update() || !update.vectors().empty() || update.create_if_absent()) {
    item_ids_.insert(id);
    return;
  }
  for (const auto& [name, value] : update.attributes()) attribute_ids_[name].insert(id);
  for (const std::string& name : update.clear_attributes()) attribute_ids_[name].insert(id);
  if (update.clear_tags()) all_tag_ids_.insert(id);
  for (const std::string& field : update.clear_tag_fields()) tag_field_ids_[field].insert(id);
  for (const auto* const tags : {&update.remove_tags(), &update.add_tags()}) {
    for (const std::string& tag : *tags)
      tag_field_ids_[std::string(change_log::GetTagField(tag))].insert(id);
  }
}

}  // namespace lockstep::validation
