#include "change_log/schema/version_fit.h"

#include <algorithm>
#include <map>

#include "change_log/change_values.h"
#include "change_log/schema/cluster_schema.h"
#include "common/text.h"
#include "lockstep/internal/table.pb.h"
#include "version/column_schema.h"

namespace lockstep::change_log {
namespace {

std::string_view GetAliasName(const internal::VersionEntry& version) {
  return version.alias().empty() ? "default" : std::string_view(version.alias());
}

bool HasStringType(const internal::AttributeSchema& attribute) {
  return index::ParseValueType(attribute.type()) == index::ValueType::kString;
}

// `active` has the same type as `version` if `keeps_type`. It then lacks the same changes, as after
// a rollback that dropped them, and its replacement loses nothing more.
const internal::UnfitChange* FindLostChange(const internal::UnfitChanges& changes,
                                            std::string_view type,
                                            const internal::VersionEntry& version,
                                            const internal::VersionEntry& active, bool keeps_type) {
  if (keeps_type && version.export_log_position() >= active.export_log_position()) return nullptr;
  const auto change = changes.by_type().find(std::string(type));
  const bool is_replayed = change != changes.by_type().end() &&
                           change->second.position() > version.export_log_position();
  return is_replayed ? &change->second : nullptr;
}

absl::Status MakeLossError(const internal::VersionEntry& version,
                           const internal::UnfitChange& change, const std::string& cause) {
  return absl::FailedPreconditionError(
      fmt::format("version {} cannot apply the write at log position {}: {}", version.name(),
                  change.position(), cause));
}

absl::Status CheckIdsFit(const internal::ClusterSchema& schema,
                         const internal::VersionEntry& version,
                         const internal::VersionEntry& active) {
  const v1::IdType type = version.columns().id_type();
  const std::string_view type_name = version::GetIdTypeName(type);
  const bool keeps_type = !active.space().empty() && active.columns().id_type() == type;
  if (const auto* change =
          FindLostChange(schema.unfit_ids(), type_name, version, active, keeps_type)) {
    return MakeLossError(version, *change,
                         fmt::format("id {} does not fit its {} integer ids",
                                     QuoteText(change->item_id()), type_name));
  }
  // An id is valid only if every active version can hold it, so the narrowest type decides.
  const auto is_wider = [&](const internal::VersionEntry& other) {
    return other.columns().id_type() > type;
  };
  if (!std::ranges::all_of(schema.active_versions(), is_wider)) return absl::OkStatus();
  for (const internal::VersionEntry& other : schema.active_versions()) {
    if (&other == &active) continue;
    return absl::FailedPreconditionError(
        fmt::format("version {} has {} ids, so it cannot apply the writes of alias {}, which has "
                    "{} ids",
                    version.name(), type_name, GetAliasName(other),
                    version::GetIdTypeName(other.columns().id_type())));
  }
  return absl::OkStatus();
}

absl::Status CheckAliasesAgree(const internal::ClusterSchema& schema,
                               const internal::VersionEntry& version,
                               const internal::VersionEntry& active,
                               const internal::AttributeSchema& attribute) {
  const auto is_float = [](const std::string& type) { return type.starts_with("float"); };
  // A string holds every integer.
  if (HasStringType(attribute) &&
      std::ranges::none_of(FindNames(schema.attribute_types(), attribute.name()).names(),
                           is_float)) {
    return absl::OkStatus();
  }
  absl::Status status;
  for (const internal::VersionEntry& other : schema.active_versions()) {
    const internal::AttributeSchema* other_attribute = FindAttribute(other, attribute.name());
    if (other_attribute == nullptr) continue;
    // That version limits the writes in the same way.
    if (HasStringType(*other_attribute) == HasStringType(attribute)) return absl::OkStatus();
    if (&other == &active) continue;
    status.Update(absl::FailedPreconditionError(fmt::format(
        "attribute {} has type {} in version {}, so it cannot apply the writes of alias {}, where "
        "it has type {}",
        QuoteText(attribute.name()), attribute.type(), version.name(), GetAliasName(other),
        other_attribute->type())));
  }
  return status;
}

absl::Status CheckValuesFit(const internal::ClusterSchema& schema,
                            const internal::VersionEntry& version,
                            const internal::VersionEntry& active,
                            const internal::AttributeSchema& attribute) {
  const auto changes = schema.unfit_values().find(attribute.name());
  if (changes == schema.unfit_values().end()) return absl::OkStatus();
  const internal::AttributeSchema* current = FindAttribute(active, attribute.name());
  const bool keeps_type = current != nullptr && current->type() == attribute.type();
  const auto* change =
      FindLostChange(changes->second, attribute.type(), version, active, keeps_type);
  if (change == nullptr) return absl::OkStatus();
  return MakeLossError(
      version, *change,
      fmt::format("the value of attribute {} of item {} does not fit type {}",
                  QuoteText(attribute.name()), QuoteText(change->item_id()), attribute.type()));
}

absl::Status CheckVectorRemovals(const internal::ClusterSchema& schema,
                                 const internal::VersionEntry& version) {
  const auto removals = schema.vector_removals().find(version.space());
  if (!version.has_max_vector_removal_count() || removals == schema.vector_removals().end() ||
      removals->second.count() <= version.max_vector_removal_count()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the writes up to log position {} may leave more than --max-missing-vectors items without a "
      "vector in version {}",
      removals->second.last_position(), version.name()));
}

using AttributeValues = std::map<std::string, const v1::AttributeValue*>;

// Returns the last values of each item, by id.
std::map<std::string, AttributeValues> FoldPendingItems(const internal::PendingItems& items) {
  std::map<std::string, AttributeValues> result;
  for (const internal::ChangeRecord& record : items.records()) {
    const v1::Change& change = record.change();
    AttributeValues& values = result[GetChangeId(change)];
    if (!change.has_update()) values.clear();
    for (const std::string& name : change.update().clear_attributes()) values.erase(name);
    for (const auto& [name, value] :
         change.has_put() ? change.put().attributes() : change.update().attributes()) {
      values[name] = &value;
    }
  }
  return result;
}

}  // namespace

const internal::VersionEntry& FindActiveVersion(const internal::ClusterSchema& schema,
                                                const internal::VersionEntry& version) {
  const auto active =
      std::ranges::find(schema.active_versions(), GetAliasName(version), GetAliasName);
  return active == schema.active_versions().end() ? internal::VersionEntry::default_instance()
                                                  : *active;
}

absl::Status CheckVersionFits(const internal::ClusterSchema& schema,
                              const internal::VersionEntry& version) {
  const internal::VersionEntry& active = FindActiveVersion(schema, version);
  LOCKSTEP_RETURN_IF_ERROR(CheckIdsFit(schema, version, active));
  for (const internal::AttributeSchema& attribute : version.columns().attributes()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckValuesFit(schema, version, active, attribute));
    LOCKSTEP_RETURN_IF_ERROR(CheckAliasesAgree(schema, version, active, attribute));
  }
  return absl::OkStatus();
}

absl::Status CheckRolloutFits(const internal::ClusterSchema& schema,
                              const internal::VersionEntry& version, const v1::Rollout& rollout) {
  if (!rollout.rollback()) return CheckVersionFits(schema, version);
  if (rollout.options().drop_unfit_changes()) return absl::OkStatus();
  const absl::Status status = CheckVersionFits(schema, version);
  if (status.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{}; --drop-unfit-changes rolls back without such writes", status));
}

absl::Status CheckPendingItemsFit(const internal::ClusterSchema& schema,
                                  const internal::VersionEntry& version,
                                  const internal::PendingItems& items) {
  // Nothing is lost if the active version lacks it too, as after a rollback that dropped it.
  const internal::VersionEntry& active = FindActiveVersion(schema, version);
  const auto make_error = [&](const std::string& id, const std::string& cause) {
    return absl::FailedPreconditionError(
        fmt::format("version {} cannot hold item {}, which its export omits for lack of a vector "
                    "in space {}: {}",
                    version.name(), QuoteText(id), QuoteText(version.space()), cause));
  };
  for (const auto& [id, values] : FoldPendingItems(items)) {
    if (const v1::IdType type = version.columns().id_type(); !FitsIdType(id, type)) {
      if (!active.space().empty() && !FitsIdType(id, active.columns().id_type())) continue;
      return make_error(id, fmt::format("it has {} integer ids", version::GetIdTypeName(type)));
    }
    for (const auto& [name, value] : values) {
      const auto is_unfit = [&](const internal::VersionEntry& entry) {
        const internal::AttributeSchema* attribute = FindAttribute(entry, name);
        if (attribute == nullptr) return false;
        const std::optional<index::ValueType> type = index::ParseValueType(attribute->type());
        return type && !CanHoldValue(*value, *type);
      };
      if (!is_unfit(version) || is_unfit(active)) continue;
      return make_error(id, DescribeUnfitValue(name, FindAttribute(version, name)->type(), *value));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckActivations(const internal::ClusterSchema& schema,
                              const internal::LogCommands& commands) {
  internal::RoutingTable table;
  if (!commands.changes_versions() || !table.ParseFromString(commands.table()))
    return absl::OkStatus();
  const auto& rollouts = table.controller().rollouts();
  for (const internal::VersionEntry& version : table.active_versions()) {
    const internal::VersionEntry& active = FindActiveVersion(schema, version);
    if (active.activation_epoch() == version.activation_epoch()) continue;
    const auto rollout =
        std::ranges::find(rollouts, version.activation_epoch(), &v1::Rollout::epoch);
    LOCKSTEP_RETURN_IF_ERROR(CheckRolloutFits(
        schema, version, rollout == rollouts.end() ? v1::Rollout::default_instance() : *rollout));
    // A later table has the activation as a new one only if it restores a lost entry.
    if (table.controller().activation_table_number() == table.number())
      LOCKSTEP_RETURN_IF_ERROR(CheckVectorRemovals(schema, version));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
