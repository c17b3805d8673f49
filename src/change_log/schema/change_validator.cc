#include "change_log/schema/change_validator.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "change_log/change_values.h"
#include "change_log/schema/cluster_schema.h"
#include "change_log/schema/version_fit.h"
#include "common/text.h"
#include "index/columns/string_ids.h"
#include "index/kernels/score.h"
#include "version/column_schema.h"
#include "version/names.h"
#include "version/probes.h"

namespace lockstep::change_log {
namespace {

using index::ValueType;

// Limits what ListOrdinaryTagFields adds to each `clear_tags`: about 50 names of usual length.
constexpr size_t kMaxOrdinaryTagFieldBytes = 512;
// Limits what it adds to one write, whose changes may have a thirtieth of that size.
constexpr size_t kMaxOrdinaryTagFieldBytesPerWrite = 16 << 20;

template <typename... Arguments>
absl::Status MakeError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::span<const float> GetSpan(const google::protobuf::RepeatedField<float>& values) {
  return {values.data(), static_cast<size_t>(values.size())};
}

absl::Status NormalizeTag(std::string& tag) {
  tag = NormalizeText(tag);
  return version::ValidateText("the tag", tag, index::kMaxValueBytes);
}

// Returns null if `change` has none.
const v1::ItemVector* FindVector(const v1::Change& change, const std::string& space) {
  if (change.has_add_vector()) {
    return change.add_vector().vector().space() == space ? &change.add_vector().vector() : nullptr;
  }
  const auto& vectors = change.has_put() ? change.put().vectors() : change.update().vectors();
  const auto vector = std::ranges::find(vectors, space, &v1::ItemVector::space);
  return vector == vectors.end() ? nullptr : &*vector;
}

v1::DerivedTagFields ListDerivedTagFields(const internal::VersionEntry& version) {
  v1::DerivedTagFields derived;
  derived.set_space(version.space());
  *derived.mutable_fields() = version.derived_tag_fields();
  return derived;
}

}  // namespace

ChangeValidator::ChangeValidator(const internal::LogState& state,
                                 std::span<const uint64_t> tag_limit_ids)
    : state_(state), tag_limiter_(tag_limit_ids) {
  for (const auto& version : schema_.active_versions()) serving_versions_.push_back(&version);
  for (const auto& version : schema_.previous_versions()) {
    if (version.space() == FindActiveVersion(schema_, version).space()) continue;
    serving_versions_.push_back(&version);
  }
  for (const int type : schema_.id_types()) id_types_.insert(static_cast<v1::IdType>(type));
  for (const auto& version : schema_.staged_versions()) {
    id_types_.insert(version.columns().id_type());
  }
  AddSpaces();
  AddAttributes();
  AddTagFields();
}

void ChangeValidator::AddSpaces() {
  for (const auto& [name, space] : state_.spaces()) spaces_[name].dimension = space.dimension();
  for (const auto* versions :
       {&schema_.active_versions(), &schema_.previous_versions(), &schema_.staged_versions()}) {
    for (const internal::VersionEntry& version : *versions) {
      SpaceRules& space = spaces_[version.space()];
      space.dimension = version.dimension();
      space.is_active |= versions == &schema_.active_versions();
      space.is_resident = true;
      space.derived_fields.insert(version.derived_tag_fields().begin(),
                                  version.derived_tag_fields().end());
    }
  }
  for (auto& [name, space] : spaces_) {
    space.was_active = schema_.derived_tag_fields().contains(name);
    const auto& fields = FindNames(schema_.derived_tag_fields(), name).names();
    space.derived_fields.insert(fields.begin(), fields.end());
  }
}

void ChangeValidator::AddAttributes() {
  for (const auto& [name, types] : schema_.attribute_types()) attributes_[name];
  for (const internal::VersionEntry& version : schema_.staged_versions()) {
    for (const auto& attribute : version.columns().attributes()) attributes_[attribute.name()];
  }
  for (auto& [name, rules] : attributes_) rules.writable_types = ListWritableTypes(schema_, name);
  for (const internal::VersionEntry* version : serving_versions_) {
    for (const internal::AttributeSchema& attribute : version->columns().attributes()) {
      if (const auto type = index::ParseValueType(attribute.type())) {
        attributes_[attribute.name()].columns.emplace_back(version, *type);
      }
    }
  }
  std::erase_if(attributes_, [](const auto& entry) { return entry.second.writable_types.empty(); });
}

void ChangeValidator::AddTagFields() {
  tag_fields_.insert(state_.tag_fields().begin(), state_.tag_fields().end());
  const auto& ordinary_fields = schema_.ordinary_tag_fields().names();
  tag_fields_.insert(ordinary_fields.begin(), ordinary_fields.end());
  ordinary_fields_ = tag_fields_;
  for (const std::string& field : schema_.active_versions(0).derived_tag_fields()) {
    const auto derives_field = [&](const internal::VersionEntry& version) {
      return std::ranges::count(version.derived_tag_fields(), field) > 0;
    };
    if (!tag_fields_.contains(field) &&
        std::ranges::all_of(schema_.active_versions(), derives_field)) {
      derived_fields_.insert(field);
    }
  }
  tag_fields_.emplace(kUnnamedTagField);
  for (const auto& [name, space] : spaces_) {
    tag_fields_.insert(space.derived_fields.begin(), space.derived_fields.end());
  }
  for (const internal::VersionEntry& version : schema_.staged_versions()) {
    tag_fields_.insert(version.tag_fields().begin(), version.tag_fields().end());
  }
}

v1::CatalogSchema ChangeValidator::DescribeSchema() const {
  v1::CatalogSchema description;
  description.set_cluster_id(state_.history().cluster_id());
  description.set_id_type(schema_.active_versions(0).columns().id_type());
  for (const auto& [name, rules] : attributes_) {
    const ValueType type =
        rules.columns.empty() ? rules.writable_types.front() : rules.columns.front().second;
    description.mutable_attributes()->insert({name, std::string(index::GetValueTypeName(type))});
    const internal::AttributeSchema* attribute =
        rules.columns.empty() ? nullptr : FindAttribute(*rules.columns.front().first, name);
    for (const internal::VersionEntry& version : schema_.staged_versions()) {
      if (attribute == nullptr) attribute = FindAttribute(version, name);
    }
    if (type == ValueType::kString && attribute != nullptr && attribute->has_default_type()) {
      description.add_default_type_attributes(name);
    }
  }
  description.mutable_tag_fields()->Add(tag_fields_.begin(), tag_fields_.end());
  description.mutable_derived_tag_fields()->Add(derived_fields_.begin(), derived_fields_.end());
  NameSet declared_fields;
  for (const internal::VersionEntry& version : schema_.active_versions()) {
    declared_fields.insert(version.declared_tag_fields().begin(),
                           version.declared_tag_fields().end());
  }
  // Writers keep the listed prefixed fields in every version. `keep_declared_tag_fields` protects
  // those of a staged version, so only its columns without a prefix are listed.
  for (const internal::VersionEntry& version : schema_.staged_versions()) {
    for (const std::string& field : version.declared_tag_fields()) {
      if (field.starts_with(kUnnamedTagField)) declared_fields.insert(field);
    }
  }
  description.mutable_declared_tag_fields()->Add(declared_fields.begin(), declared_fields.end());
  for (const internal::VersionEntry& version : schema_.active_versions()) {
    *description.add_space_tag_fields() = ListDerivedTagFields(version);
  }
  return description;
}

void ChangeValidator::RecordTagFields(const v1::Change& change) {
  for (const std::string& tag :
       change.has_put() ? change.put().tags() : change.update().add_tags()) {
    ordinary_fields_.insert(*tag_fields_.emplace(GetTagField(NormalizeText(tag))).first);
  }
}

std::optional<v1::ChangeError> ChangeValidator::ValidateChange(v1::Change& change) {
  mismatch_.reset();
  if (const absl::Status status = ValidateOperation(change); !status.ok()) {
    mismatch_.emplace().set_message(std::string(status.message()));
  }
  if (!mismatch_) SetDerivedTagFields(change);
  change.set_epoch(change.update().create_if_absent() ? state_.history().epoch() : 0);
  return std::move(mismatch_);
}

absl::Status ChangeValidator::CheckProbes(
    const google::protobuf::RepeatedPtrField<v1::Probes>& probes) const {
  NameSet verified_spaces;
  for (const v1::Probes& given : probes) {
    const auto space = state_.spaces().find(given.space());
    if (space == state_.spaces().end() || space->second.probe_values().empty()) continue;
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(version::CheckProbes(GetSpan(space->second.probe_values()),
                                        GetSpan(given.values()), space->second.dimension()),
                   fmt::format("the probes for space {}", QuoteText(given.space()))));
    verified_spaces.insert(given.space());
  }
  for (const auto& [name, rules] : spaces_) {
    if (!rules.is_used || verified_spaces.contains(name)) continue;
    const auto space = state_.spaces().find(name);
    const bool is_recorded = space != state_.spaces().end();
    if (is_recorded && !space->second.probe_values().empty()) {
      return absl::FailedPreconditionError(
          fmt::format("the request has vectors of space {} but no probes for it", QuoteText(name)));
    }
    if (is_recorded && space->second.is_unverified()) continue;
    return absl::FailedPreconditionError(
        fmt::format("space {} has no probes, so it takes no written vectors; run `lockstep space "
                    "create {} --dimension {}` with --probes FILE or --unverified",
                    QuoteText(name), name, rules.dimension));
  }
  return absl::OkStatus();
}

absl::Status ChangeValidator::ValidateOperation(v1::Change& change) {
  if (change.operation_case() == v1::Change::OPERATION_NOT_SET) {
    return MakeError("the change has none of put, update, add_vector and delete");
  }
  LOCKSTEP_RETURN_IF_ERROR(tag_limiter_.CheckChange(change));
  LOCKSTEP_RETURN_IF_ERROR(ValidateId(change));
  if (change.has_put()) return ValidatePut(*change.mutable_put());
  if (change.has_update()) return ValidateUpdate(*change.mutable_update());
  if (change.has_add_vector()) return ValidateAddedVector(*change.mutable_add_vector());
  return absl::OkStatus();
}

absl::Status ChangeValidator::ValidateId(const v1::Change& change) {
  const std::string& id = GetChangeId(change);
  if (id.empty()) return MakeError("the change has no id");
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateStringId(id));
  const auto has_string_ids = [](const internal::VersionEntry& version) {
    return version.columns().id_type() == v1::ID_TYPE_STRING;
  };
  if (change.has_integer_id() &&
      index::IsHashedId(ConvertId(id, v1::ID_TYPE_UNSIGNED).value_or(0)) &&
      std::ranges::all_of(schema_.active_versions(), has_string_ids)) {
    return MakeError(
        "the ids are strings, and the number {} may be the hash of one; pass the item's string id, "
        "from `string_ids` of the answer",
        id);
  }
  if (std::ranges::none_of(id_types_, std::bind_front(FitsIdType, std::string_view(id)))) {
    const v1::IdType type = *id_types_.rbegin();
    const absl::StatusOr<uint64_t> number = version::ParseIntegerId(id, type);
    if (number.ok()) {
      return MakeError("write id {} as {}", QuoteText(id), version::FormatIntegerId(*number, type));
    }
    // The next export may have the id, and so the other integer type.
    if (!FitsIdType(id, v1::ID_TYPE_SIGNED) && !FitsIdType(id, v1::ID_TYPE_UNSIGNED)) {
      return number.status();
    }
    RecordMismatch(std::string(number.status().message()));
  }
  // A version that cannot have the item needs none of its other changes.
  if (!MayCreateItem(change) && !change.has_add_vector()) return absl::OkStatus();
  for (const internal::VersionEntry* version : serving_versions_) {
    if (FitsIdType(id, version->columns().id_type())) continue;
    const bool is_active = spaces_.at(version->space()).is_active;
    if ((is_active && MayCreateItem(change)) || FindVector(change, version->space()) != nullptr) {
      RecordMismatch(fmt::format("id {} does not fit the {} integer ids of {}", QuoteText(id),
                                 version::GetIdTypeName(version->columns().id_type()),
                                 DescribeVersion(*version)));
    }
  }
  return absl::OkStatus();
}

absl::Status ChangeValidator::ValidatePut(v1::PutItem& put) {
  if (put.vectors().empty()) return MakeError("put needs a vector");
  LOCKSTEP_RETURN_IF_ERROR(ValidateVectors(*put.mutable_vectors()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*put.mutable_tags()));
  return ValidateAttributes(*put.mutable_attributes());
}

absl::Status ChangeValidator::ValidateUpdate(v1::UpdateItem& update) {
  if (update.create_if_absent() && update.vectors().empty()) {
    return MakeError("create_if_absent needs a vector");
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateVectors(*update.mutable_vectors()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*update.mutable_add_tags()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*update.mutable_remove_tags()));
  if (!update.clear_tags() &&
      (update.keep_declared_tag_fields() || update.keep_tag_fields_size() > 0)) {
    return MakeError("keep_tag_fields and keep_declared_tag_fields need clear_tags");
  }
  if (!update.keep_declared_tag_fields() && !update.tag_columns().empty())
    return MakeError("tag_columns needs keep_declared_tag_fields");
  for (std::string& field : *update.mutable_keep_tag_fields()) {
    field = NormalizeText(field);
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateText("the tag field", field, index::kMaxValueBytes));
  }
  for (std::string& field : *update.mutable_clear_tag_fields()) {
    field = NormalizeText(field);
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateText("the tag field", field, index::kMaxValueBytes));
    CheckFieldIsNotDerived(field);
    if (allows_unknown_tag_fields_) continue;
    // A full list may lack the field.
    if (!tag_fields_.contains(field) && state_.tag_fields_size() < kMaxTagFieldCount &&
        schema_.ordinary_tag_fields().names_size() < kMaxTagFieldCount && !mismatch_) {
      RecordMismatch(fmt::format("there is no tag field {}; the fields are {:.500}",
                                 QuoteText(field), fmt::to_string(fmt::join(tag_fields_, ", "))));
    }
  }
  for (const std::string& name : std::as_const(update).clear_attributes()) FindAttributeRules(name);
  return ValidateAttributes(*update.mutable_attributes());
}

absl::Status ChangeValidator::ValidateAddedVector(v1::AddVector& addition) {
  if (!addition.has_vector()) return MakeError("add_vector needs a vector");
  if (addition.has_if_unchanged_since()) {
    const internal::LogHistory& history = state_.history();
    if (addition.if_unchanged_since() > history.end().position() ||
        addition.if_unchanged_since() < history.truncated_position()) {
      return MakeError("if_unchanged_since is {}, but the log has the positions {} to {}",
                       addition.if_unchanged_since(), history.truncated_position(),
                       history.end().position());
    }
  }
  return ValidateVector(*addition.mutable_vector());
}

absl::Status ChangeValidator::ValidateVectors(Vectors& vectors) {
  std::set<std::string_view> spaces;
  for (v1::ItemVector& vector : vectors) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateVector(vector));
    if (!spaces.insert(vector.space()).second) {
      return MakeError("there are two vectors of space {}", QuoteText(vector.space()));
    }
  }
  if (!vectors.empty()) CheckVectorIsServed(vectors);
  return absl::OkStatus();
}

void ChangeValidator::CheckVectorIsServed(const Vectors& vectors) {
  bool are_all_retired = true;
  for (const v1::ItemVector& vector : vectors) {
    const auto space = spaces_.find(vector.space());
    // ValidateVector has reported an unknown one.
    if (space == spaces_.end() || space->second.is_active) return;
    are_all_retired &= space->second.was_active && !space->second.is_resident;
  }
  RecordMismatch(
      fmt::format(
          "no active version is in space {}, so the change would remove the item from all answers; "
          "also give it a vector in space {}, or use add_vector, which keeps the other vectors",
          QuoteText(vectors[0].space()), QuoteText(schema_.active_versions(0).space())),
      are_all_retired ? v1::CHANGE_ERROR_KIND_RETIRED_SPACE
                      : v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH);
}

absl::Status ChangeValidator::ValidateVector(v1::ItemVector& vector) {
  const auto space = spaces_.find(vector.space());
  if (space == spaces_.end()) {
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("space", vector.space()));
    RecordMismatch(fmt::format("there is no space {}; `lockstep space create` adds one",
                               QuoteText(vector.space())));
    return absl::OkStatus();
  }
  SpaceRules& rules = space->second;
  rules.is_used = true;
  if (static_cast<uint32_t>(vector.values_size()) != rules.dimension) {
    return MakeError("the vector has {} values, but space {} has dimension {}",
                     vector.values_size(), QuoteText(vector.space()), rules.dimension);
  }
  // Its conditions are the same for every metric.
  LOCKSTEP_RETURN_IF_ERROR(index::ValidateVector(index::Metric::kDot, GetSpan(vector.values())));
  for (std::string& tag : *vector.mutable_tags()) {
    LOCKSTEP_RETURN_IF_ERROR(NormalizeTag(tag));
    const std::string_view field = GetTagField(tag);
    // Until its first activation, no version decides what a space derives.
    if (field != kUnnamedTagField && (!rules.was_active || rules.derived_fields.contains(field))) {
      continue;
    }
    std::string message =
        fmt::format("the vector has the tag {}, whose field is not derived in space {}",
                    QuoteText(tag), QuoteText(vector.space()));
    if (field == kUnnamedTagField) return absl::InvalidArgumentError(message);
    RecordMismatch(std::move(message));
  }
  return absl::OkStatus();
}

absl::Status ChangeValidator::ValidateTags(Tags& tags) {
  for (std::string& tag : tags) {
    LOCKSTEP_RETURN_IF_ERROR(NormalizeTag(tag));
    CheckFieldIsNotDerived(GetTagField(tag));
  }
  return absl::OkStatus();
}

void ChangeValidator::CheckFieldIsNotDerived(std::string_view field) {
  if (!derived_fields_.contains(field)) return;
  RecordMismatch(
      fmt::format("tag field {} is derived, so write its tags with a vector", QuoteText(field)));
}

const ChangeValidator::AttributeRules* ChangeValidator::FindAttributeRules(
    const std::string& name) {
  const auto rules = attributes_.find(name);
  if (rules != attributes_.end()) return &rules->second;
  RecordMismatch(
      fmt::format("there is no attribute {}; `lockstep attribute create NAME:TYPE` adds one",
                  QuoteText(name)),
      version::ValidateName("attribute", name).ok() ? v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH
                                                    : v1::CHANGE_ERROR_KIND_INVALID);
  return nullptr;
}

absl::Status ChangeValidator::ValidateAttributes(
    google::protobuf::Map<std::string, v1::AttributeValue>& attributes) {
  for (auto& [name, value] : attributes) {
    if (value.value_case() == v1::AttributeValue::VALUE_NOT_SET) {
      return MakeError("attribute {} has no value; use clear_attributes to remove one",
                       QuoteText(name));
    }
    if (value.has_string_value()) {
      LOCKSTEP_RETURN_IF_ERROR(
          version::ValidateText(fmt::format("the value of attribute {}", QuoteText(name)),
                                value.string_value(), index::kMaxValueBytes));
    }
    const AttributeRules* const rules = FindAttributeRules(name);
    if (rules == nullptr) continue;
    const std::vector<ValueType>& types = rules->writable_types;
    // JSON has large integers as strings. Every version stores both forms alike.
    if (std::ranges::count(types, ValueType::kString) == 0) {
      if (const auto bits = ConvertId(value.string_value(), v1::ID_TYPE_SIGNED)) {
        value.set_integer_value(static_cast<int64_t>(*bits));
      }
    }
    if (std::ranges::none_of(types, std::bind_front(HasValueType, std::cref(value)))) {
      // The types are in alphabetical order, so a numeric one comes first.
      std::string message = DescribeUnfitValue(name, index::GetValueTypeName(types[0]), value);
      const bool needs_wider_type = types[0] != ValueType::kString && !value.has_string_value() &&
                                    std::isfinite(value.float_value());
      if (!needs_wider_type) return absl::InvalidArgumentError(message);
      RecordMismatch(fmt::format("{}; `lockstep attribute create {}:{}` admits it", message, name,
                                 value.has_float_value() ? "float64" : "int64"));
    }
    for (const auto& [version, type] : rules->columns) {
      if (CanHoldValue(value, type)) continue;
      RecordMismatch(fmt::format("{} in {}",
                                 DescribeUnfitValue(name, index::GetValueTypeName(type), value),
                                 DescribeVersion(*version)));
    }
  }
  return absl::OkStatus();
}

void ChangeValidator::RecordMismatch(std::string message, v1::ChangeErrorKind kind) {
  if (mismatch_ && kind == v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH) return;
  mismatch_.emplace().set_message(std::move(message));
  mismatch_->set_kind(kind);
}

std::string ChangeValidator::DescribeVersion(const internal::VersionEntry& version) const {
  if (spaces_.at(version.space()).is_active) return "the active version " + version.name();
  return fmt::format("version {}, which serves space {} until `lockstep retire` frees it",
                     version.name(), QuoteText(version.space()));
}

// Versions of one space may derive different fields, and must still give a change one meaning.
void ChangeValidator::SetDerivedTagFields(v1::Change& change) {
  change.clear_derived_tag_fields();
  const v1::UpdateItem& update = change.update();
  if (!change.has_add_vector() && update.vectors().empty() && !update.clear_tags()) return;
  for (const internal::VersionEntry& version : schema_.active_versions()) {
    v1::DerivedTagFields& derived = *change.add_derived_tag_fields();
    derived = ListDerivedTagFields(version);
    const v1::ItemVector* const vector = FindVector(change, version.space());
    if (vector == nullptr) continue;
    for (const std::string& tag : vector->tags()) {
      const std::string_view field = GetTagField(tag);
      if (std::ranges::count(derived.fields(), field) == 0) derived.add_fields(std::string(field));
    }
  }
  if (!update.clear_tags()) return;
  if (!recorded_ordinary_fields_) recorded_ordinary_fields_ = ListOrdinaryTagFields();
  recorded_ordinary_bytes_ += recorded_ordinary_fields_->ByteSizeLong();
  if (recorded_ordinary_fields_->fields().empty() ||
      recorded_ordinary_bytes_ > kMaxOrdinaryTagFieldBytesPerWrite) {
    return;
  }
  *change.add_derived_tag_fields() = *recorded_ordinary_fields_;
}

// See GetOrdinaryTagFields. Fields that some known version derives come first, because they are the
// likeliest to need the entry.
v1::DerivedTagFields ChangeValidator::ListOrdinaryTagFields() const {
  std::vector<std::string> fields(ordinary_fields_.begin(), ordinary_fields_.end());
  std::erase(fields, kUnnamedTagField);
  for (const internal::VersionEntry& version : schema_.active_versions()) {
    for (const std::string& field : version.derived_tag_fields()) std::erase(fields, field);
  }
  std::ranges::stable_partition(fields, [&](const std::string& field) {
    return std::ranges::any_of(spaces_ | std::views::values, [&](const SpaceRules& space) {
      return space.derived_fields.contains(field);
    });
  });
  v1::DerivedTagFields entry;
  size_t size_bytes = 0;
  for (std::string& field : fields) {
    size_bytes += field.size();
    if (size_bytes > kMaxOrdinaryTagFieldBytes) break;
    entry.add_fields(std::move(field));
  }
  return entry;
}

}  // namespace lockstep::change_log
