#include "change_log/schema/cluster_schema.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "change_log/vector_changes.h"
#include "lockstep/internal/table.pb.h"
#include "version/column_schema.h"

namespace lockstep::change_log {
namespace {

using index::ValueType;
using Versions = google::protobuf::RepeatedPtrField<internal::VersionEntry>;

void AddName(std::string_view name, internal::NameList& list) {
  auto& names = *list.mutable_names();
  const auto index = std::lower_bound(names.begin(), names.end(), name) - names.begin();
  if (index < names.size() && names[static_cast<int>(index)] == name) return;
  names.Add(std::string(name));
  std::rotate(names.begin() + index, names.end() - 1, names.end());
}

void AddTagField(std::string_view field, internal::NameList& list) {
  if (field != kUnnamedTagField && list.names_size() < kMaxTagFieldCount) AddName(field, list);
}

void AddIdType(v1::IdType id_type, internal::ClusterSchema& schema) {
  if (std::ranges::count(schema.id_types(), id_type) == 0) schema.add_id_types(id_type);
}

void AddAttributeType(const std::string& name, std::string_view type,
                      internal::ClusterSchema& schema) {
  AddName(type, (*schema.mutable_attribute_types())[name]);
}

std::vector<ValueType> ParseTypes(const internal::NameList& list) {
  std::vector<ValueType> types;
  for (const std::string& name : list.names()) {
    if (const auto type = index::ParseValueType(name)) types.push_back(*type);
  }
  return types;
}

void RecordUnfitChange(uint64_t position, const std::string& id, std::string_view type,
                       internal::UnfitChanges& changes) {
  internal::UnfitChange& last = (*changes.mutable_by_type())[std::string(type)];
  if (position <= last.position()) return;
  last.set_position(position);
  last.set_item_id(id);
}

void RecordActivatedVersion(const internal::VersionEntry& version, internal::LogState& state) {
  internal::ClusterSchema& schema = *state.mutable_schema();
  AddIdType(version.columns().id_type(), schema);
  for (const internal::AttributeSchema& attribute : version.columns().attributes()) {
    AddAttributeType(attribute.name(), attribute.type(), schema);
    if (attribute.has_fractions())
      AddAttributeType(attribute.name(), index::GetValueTypeName(ValueType::kFloat64), schema);
  }
  internal::NameList& derived = (*schema.mutable_derived_tag_fields())[version.space()];
  for (const std::string& field : version.derived_tag_fields()) AddTagField(field, derived);
  for (const std::string& field : version.tag_fields()) {
    if (std::ranges::count(version.derived_tag_fields(), field) == 0) {
      AddTagField(field, *schema.mutable_ordinary_tag_fields());
    }
  }
  const auto space = state.mutable_spaces()->find(version.space());
  if (space != state.mutable_spaces()->end()) space->second.clear_is_provisional();
}

// Returns whether `summaries` has changed.
bool SummarizeVersions(const Versions& versions, Versions& summaries) {
  Versions result;
  for (const internal::VersionEntry& version : versions) {
    internal::VersionEntry& summary = *result.Add();
    summary.set_name(version.name());
    summary.set_alias(version.alias());
    summary.set_space(version.space());
    summary.set_dimension(version.dimension());
    summary.set_activation_epoch(version.activation_epoch());
    summary.set_export_log_position(version.export_log_position());
    *summary.mutable_columns() = version.columns();
    *summary.mutable_tag_fields() = version.tag_fields();
    *summary.mutable_derived_tag_fields() = version.derived_tag_fields();
    *summary.mutable_declared_tag_fields() = version.declared_tag_fields();
  }
  summaries.Swap(&result);
  const auto serialize = [](const auto& version) { return version.SerializeAsString(); };
  return !std::ranges::equal(summaries, result, {}, serialize, serialize);
}

void RecordTable(const std::string& bytes, internal::LogState& state) {
  internal::RoutingTable table;
  if (bytes.empty() || !table.ParseFromString(bytes)) return;
  internal::ClusterSchema& schema = *state.mutable_schema();
  bool has_changed = SummarizeVersions(table.active_versions(), *schema.mutable_active_versions());
  has_changed |= SummarizeVersions(table.previous_versions(), *schema.mutable_previous_versions());
  has_changed |= SummarizeVersions(table.staged_versions(), *schema.mutable_staged_versions());
  if (has_changed) schema.set_version_position(state.history().end().position());
  for (const auto& version : table.active_versions()) RecordActivatedVersion(version, state);
  // The log lacks the activations of these if it began with a migration, or lost entries.
  for (const auto& version : table.previous_versions()) RecordActivatedVersion(version, state);
  for (const auto& target : table.controller().rollback_targets()) {
    RecordActivatedVersion(target.version(), state);
  }
  for (const v1::Activation& activation : table.controller().history()) {
    schema.mutable_derived_tag_fields()->insert({activation.space(), {}});
  }
  auto& spaces = *state.mutable_spaces();
  for (auto space = spaces.begin(); space != spaces.end();) {
    const bool is_abandoned =
        space->second.is_provisional() && std::ranges::count(table.staged_versions(), space->first,
                                                             &internal::VersionEntry::space) == 0;
    space = is_abandoned ? spaces.erase(space) : std::next(space);
  }
}

// Any earlier change may have removed a vector of a space that has no count yet.
void StartCountingRemovals(internal::LogState& state) {
  auto& removals = *state.mutable_schema()->mutable_vector_removals();
  for (const auto& [name, space] : state.spaces()) {
    if (!removals.contains(name)) removals[name].set_last_position(state.change_position());
  }
}

}  // namespace

bool ContainsName(const internal::NameList& list, std::string_view name) {
  return std::binary_search(list.names().begin(), list.names().end(), name);
}

const internal::NameList& FindNames(
    const google::protobuf::Map<std::string, internal::NameList>& lists, const std::string& key) {
  const auto list = lists.find(key);
  return list == lists.end() ? internal::NameList::default_instance() : list->second;
}

const internal::AttributeSchema* FindAttribute(const internal::VersionEntry& version,
                                               std::string_view name) {
  const auto& attributes = version.columns().attributes();
  const auto attribute = std::ranges::find(attributes, name, &internal::AttributeSchema::name);
  return attribute == attributes.end() ? nullptr : &*attribute;
}

std::vector<ValueType> ListWritableTypes(const internal::ClusterSchema& schema,
                                         const std::string& attribute) {
  std::vector<ValueType> types = ParseTypes(FindNames(schema.attribute_types(), attribute));
  for (const internal::VersionEntry& version : schema.staged_versions()) {
    const internal::AttributeSchema* staged = FindAttribute(version, attribute);
    const auto type = staged != nullptr ? index::ParseValueType(staged->type()) : std::nullopt;
    if (type && std::ranges::count(types, *type) == 0) types.push_back(*type);
    if (type && staged->has_fractions() && std::ranges::count(types, ValueType::kFloat64) == 0)
      types.push_back(ValueType::kFloat64);
  }
  return types;
}

void SchemaRecorder::RecordChange(uint64_t position, const v1::Change& change) {
  RecordId(position, change);
  const v1::UpdateItem& update = change.update();
  for (const auto& [name, value] :
       change.has_put() ? change.put().attributes() : update.attributes()) {
    RecordValue(position, GetChangeId(change), name, value);
  }
  for (const std::string& name : update.clear_attributes()) {
    if (schema_.attribute_types().contains(name)) continue;
    for (const ValueType type : ListWritableTypes(schema_, name)) {
      AddAttributeType(name, index::GetValueTypeName(type), schema_);
    }
  }
  for (const std::string& field : update.clear_tag_fields()) {
    AddTagField(field, *schema_.mutable_ordinary_tag_fields());
  }
  for (const auto& vector : change.has_put() ? change.put().vectors() : update.vectors()) {
    RecordVector(vector);
  }
  if (change.has_add_vector()) RecordVector(change.add_vector().vector());
  if (GetReplacingVectors(change).empty()) return;
  for (auto& [space, removals] : *schema_.mutable_vector_removals()) {
    if (!RemovesVector(change, space)) continue;
    removals.set_last_position(std::max(removals.last_position(), position));
    removals.set_count(removals.count() + 1);
  }
}

void SchemaRecorder::RecordId(uint64_t position, const v1::Change& change) {
  const std::string& id = GetChangeId(change);
  const auto fits_type = [&](int type) { return FitsIdType(id, static_cast<v1::IdType>(type)); };
  if (std::ranges::none_of(schema_.id_types(), fits_type)) {
    for (const internal::VersionEntry& version : schema_.staged_versions()) {
      if (fits_type(version.columns().id_type())) AddIdType(version.columns().id_type(), schema_);
    }
  }
  if (!MayCreateItem(change)) return;
  for (const v1::IdType type : {v1::ID_TYPE_UNSIGNED, v1::ID_TYPE_SIGNED}) {
    if (fits_type(type)) continue;
    RecordUnfitChange(position, id, version::GetIdTypeName(type), *schema_.mutable_unfit_ids());
  }
}

void SchemaRecorder::RecordValue(uint64_t position, const std::string& id, const std::string& name,
                                 const v1::AttributeValue& value) {
  AttributeTypes& attribute = attributes_[name];
  if (attribute.position != position) {
    attribute = {ParseTypes(FindNames(schema_.attribute_types(), name)), {}, position};
  }
  const auto has_type = [&](ValueType type) { return HasValueType(value, type); };
  if (std::ranges::none_of(attribute.known_types, has_type)) {
    // No staged version has the type if a restore has merged the change.
    std::vector<ValueType> types = ListWritableTypes(schema_, name);
    types.insert(types.end(), {ValueType::kString, ValueType::kInt64, ValueType::kFloat64});
    if (const auto type = std::ranges::find_if(types, has_type); type != types.end()) {
      attribute.known_types.push_back(*type);
      AddAttributeType(name, index::GetValueTypeName(*type), schema_);
    }
  }
  for (const ValueType type : {ValueType::kString, ValueType::kInt64, ValueType::kFloat16,
                               ValueType::kFloat32, ValueType::kFloat64}) {
    if (attribute.unfit_types[static_cast<size_t>(type)] || CanHoldValue(value, type)) continue;
    attribute.unfit_types.set(static_cast<size_t>(type));
    RecordUnfitChange(position, id, index::GetValueTypeName(type),
                      (*schema_.mutable_unfit_values())[name]);
  }
}

void SchemaRecorder::RecordVector(const v1::ItemVector& vector) {
  const auto space = state_.mutable_spaces()->find(vector.space());
  if (space != state_.mutable_spaces()->end()) space->second.clear_is_provisional();
  const auto fields = schema_.mutable_derived_tag_fields()->find(vector.space());
  if (fields == schema_.mutable_derived_tag_fields()->end()) return;
  for (const std::string& tag : vector.tags()) AddTagField(GetTagField(tag), fields->second);
}

void RecordSchemaCommands(const internal::LogCommands& commands, internal::LogState& state) {
  internal::ClusterSchema& schema = *state.mutable_schema();
  schema.set_position(state.history().end().position());
  if (!commands.spaces().empty()) schema.set_version_position(schema.position());
  for (const internal::AttributeSchema& attribute : commands.attributes()) {
    AddAttributeType(attribute.name(), attribute.type(), schema);
  }
  RecordTable(commands.table(), state);
  StartCountingRemovals(state);
}

void DeriveMissingSchema(internal::LogState& state) {
  const uint64_t position = state.history().end().position();
  internal::ClusterSchema& schema = *state.mutable_schema();
  if (schema.position() != position) schema.clear_vector_removals();
  StartCountingRemovals(state);
  if (schema.position() == position) return;
  schema.set_position(position);
  schema.set_unfit_start_position(state.change_position());
  for (auto& [name, space] : *state.mutable_spaces()) space.clear_is_provisional();
  for (const auto& [name, type] : state.attributes()) AddAttributeType(name, type, schema);
  RecordTable(state.table(), state);
}

}  // namespace lockstep::change_log
