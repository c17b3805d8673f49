#include "change_log/writer/write_validator.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "change_log/change_values.h"
#include "change_log/log_fold.h"
#include "common/text.h"
#include "index/kernels/score.h"
#include "version/column_schema.h"
#include "version/names.h"
#include "version/probes.h"

namespace lockstep::change_log {
namespace {

using Names = google::protobuf::RepeatedPtrField<std::string>;
using NameSet = std::set<std::string, std::less<>>;
using Attributes = google::protobuf::Map<std::string, v1::AttributeValue>;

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

bool IsPreviousVersion(const internal::VersionEntry& version, const WriteSchema& schema) {
  return &version - schema.versions.data() >= schema.active_count && version.activation_epoch() > 0;
}

// Validates the changes of one request.
class ChangeValidator {
 public:
  ChangeValidator(const WriteSchema& schema, const internal::LogState& state)
      : state_(state), tag_fields_(state.tag_fields().begin(), state.tag_fields().end()) {
    tag_fields_.emplace(kUnnamedTagField);
    for (const auto& [name, space] : state.spaces()) spaces_[name].dimension = space.dimension();
    for (const internal::VersionEntry& version : schema.versions) {
      SpaceRules& space = spaces_[version.space()];
      space.dimension = version.dimension();
      space.has_version = true;
      space.derived_fields.insert(version.derived_tag_fields().begin(),
                                  version.derived_tag_fields().end());
      tag_fields_.insert(version.tag_fields().begin(), version.tag_fields().end());
      // The previous version ignores what it cannot hold.
      if (IsPreviousVersion(version, schema)) continue;
      id_types_.insert(version.columns().id_type());
      derived_fields_.insert(version.derived_tag_fields().begin(),
                             version.derived_tag_fields().end());
      for (const internal::AttributeSchema& attribute : version.columns().attributes()) {
        attribute_types_[attribute.name()].insert(attribute.type());
      }
    }
    for (const auto& [name, type] : state.attributes()) {
      attribute_types_.try_emplace(name, NameSet{type});
    }
  }

  void DescribeNames(v1::CatalogSchema& schema) const {
    for (const auto& [name, types] : attribute_types_) {
      schema.mutable_attributes()->insert({name, *types.begin()});
    }
    schema.mutable_tag_fields()->Add(tag_fields_.begin(), tag_fields_.end());
    schema.mutable_derived_tag_fields()->Add(derived_fields_.begin(), derived_fields_.end());
  }

  // A request may clear a field that it is the first to give.
  void RecordTagFields(const v1::Change& change) {
    for (const std::string& tag :
         change.has_put() ? change.put().tags() : change.update().add_tags()) {
      tag_fields_.emplace(GetTagField(NormalizeText(tag)));
    }
  }

  absl::Status ValidateChange(v1::Change& change) {
    if (change.operation_case() == v1::Change::OPERATION_NOT_SET) {
      return MakeError("the change has none of put, update, add_vector and delete");
    }
    LOCKSTEP_RETURN_IF_ERROR(ValidateId(GetChangeId(change)));
    if (change.has_put()) return ValidatePut(*change.mutable_put());
    if (change.has_update()) return ValidateUpdate(*change.mutable_update());
    if (change.has_add_vector()) return ValidateAddedVector(*change.mutable_add_vector());
    return absl::OkStatus();
  }

  // Checks the given probes, and that each space in which a change has a vector may take it.
  absl::Status CheckProbes(const v1::WriteRequest& request) const {
    NameSet verified_spaces;
    for (const v1::Probes& probes : request.probes()) {
      const auto space = state_.spaces().find(probes.space());
      if (space == state_.spaces().end() || space->second.probe_values().empty()) continue;
      LOCKSTEP_RETURN_IF_ERROR(
          AddContext(version::CheckProbes(GetSpan(space->second.probe_values()),
                                          GetSpan(probes.values()), space->second.dimension()),
                     fmt::format("the probes for space {}", QuoteText(probes.space()))));
      verified_spaces.insert(probes.space());
    }
    for (const auto& [name, rules] : spaces_) {
      if (!rules.is_used || verified_spaces.contains(name)) continue;
      const auto space = state_.spaces().find(name);
      const bool is_recorded = space != state_.spaces().end();
      if (is_recorded && !space->second.probe_values().empty()) {
        return absl::FailedPreconditionError(fmt::format(
            "the request has vectors of space {} but no probes for it", QuoteText(name)));
      }
      if (is_recorded && space->second.is_unverified()) continue;
      return absl::FailedPreconditionError(
          fmt::format("space {} has no probes, so it takes no written vectors; run `lockstep space "
                      "create {} --dimension {}` with --probes FILE or --unverified",
                      QuoteText(name), name, rules.dimension));
    }
    return absl::OkStatus();
  }

 private:
  struct SpaceRules {
    uint32_t dimension = 0;
    bool has_version = false;
    NameSet derived_fields;
    bool is_used = false;
  };

  absl::Status ValidateId(const std::string& id) const {
    if (id.empty()) return MakeError("the change has no id");
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateStringId(id));
    if (std::ranges::any_of(id_types_, [&](v1::IdType type) {
          return type == v1::ID_TYPE_STRING || ConvertId(id, type).has_value();
        })) {
      return absl::OkStatus();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t number,
                              version::ParseIntegerId(id, *id_types_.begin()));
    return MakeError("write id {} as {}", QuoteText(id),
                     version::FormatIntegerId(number, *id_types_.begin()));
  }

  absl::Status ValidatePut(v1::PutItem& put) {
    if (put.vectors().empty()) return MakeError("put needs a vector");
    LOCKSTEP_RETURN_IF_ERROR(ValidateVectors(*put.mutable_vectors()));
    LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*put.mutable_tags()));
    return ValidateAttributes(put.attributes());
  }

  absl::Status ValidateUpdate(v1::UpdateItem& update) {
    if (update.create_if_absent() && update.vectors().empty()) {
      return MakeError("create_if_absent needs a vector");
    }
    LOCKSTEP_RETURN_IF_ERROR(ValidateVectors(*update.mutable_vectors()));
    LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*update.mutable_add_tags()));
    LOCKSTEP_RETURN_IF_ERROR(ValidateTags(*update.mutable_remove_tags()));
    for (std::string& field : *update.mutable_clear_tag_fields()) {
      field = NormalizeText(field);
      LOCKSTEP_RETURN_IF_ERROR(CheckFieldIsNotDerived(field));
      if (!tag_fields_.contains(field) && state_.tag_fields_size() < kMaxTagFieldCount) {
        return MakeError("there is no tag field {}; the fields are {:.500}", QuoteText(field),
                         fmt::to_string(fmt::join(tag_fields_, ", ")));
      }
    }
    for (const std::string& name : std::as_const(update).clear_attributes()) {
      LOCKSTEP_RETURN_IF_ERROR(FindAttributeTypes(name).status());
    }
    return ValidateAttributes(update.attributes());
  }

  absl::Status ValidateAddedVector(v1::AddVector& addition) {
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

  absl::Status ValidateVectors(google::protobuf::RepeatedPtrField<v1::ItemVector>& vectors) {
    for (auto vector = vectors.begin(); vector != vectors.end(); ++vector) {
      LOCKSTEP_RETURN_IF_ERROR(ValidateVector(*vector));
      if (std::ranges::count(vectors.begin(), vector, vector->space(), &v1::ItemVector::space) >
          0) {
        return MakeError("there are two vectors of space {}", QuoteText(vector->space()));
      }
    }
    return absl::OkStatus();
  }

  absl::Status ValidateVector(v1::ItemVector& vector) {
    const auto space = spaces_.find(vector.space());
    if (space == spaces_.end()) {
      return MakeError("there is no space {}; `lockstep space create` adds one",
                       QuoteText(vector.space()));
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
      if (rules.has_version && !rules.derived_fields.contains(GetTagField(tag))) {
        return MakeError("the vector has the tag {}, whose field is not derived in space {}",
                         QuoteText(tag), QuoteText(vector.space()));
      }
    }
    return absl::OkStatus();
  }

  absl::Status ValidateTags(Names& tags) const {
    for (std::string& tag : tags) {
      LOCKSTEP_RETURN_IF_ERROR(NormalizeTag(tag));
      LOCKSTEP_RETURN_IF_ERROR(CheckFieldIsNotDerived(GetTagField(tag)));
    }
    return absl::OkStatus();
  }

  absl::Status CheckFieldIsNotDerived(std::string_view field) const {
    if (!derived_fields_.contains(field)) return absl::OkStatus();
    return MakeError("tag field {} is derived, so write its tags with a vector", QuoteText(field));
  }

  absl::StatusOr<const NameSet*> FindAttributeTypes(const std::string& name) const {
    const auto types = attribute_types_.find(name);
    if (types != attribute_types_.end()) return &types->second;
    return MakeError(
        "no active or staged version has attribute {}; `lockstep attribute create "
        "NAME:TYPE` adds one",
        QuoteText(name));
  }

  absl::Status ValidateAttributes(const Attributes& attributes) const {
    for (const auto& [name, value] : attributes) {
      LOCKSTEP_ASSIGN_OR_RETURN(const NameSet* types, FindAttributeTypes(name));
      if (value.value_case() == v1::AttributeValue::VALUE_NOT_SET) {
        return MakeError("attribute {} has no value; use clear_attributes to remove one",
                         QuoteText(name));
      }
      for (const std::string& type_name : *types) {
        const std::optional<index::ValueType> type = index::ParseValueType(type_name);
        if (type && ConvertValue(value, *type)) continue;
        return MakeError("{}", DescribeUnfitValue(name, type_name, value));
      }
      if (value.has_string_value()) {
        LOCKSTEP_RETURN_IF_ERROR(
            version::ValidateText(fmt::format("the value of attribute {}", QuoteText(name)),
                                  value.string_value(), index::kMaxValueBytes));
      }
    }
    return absl::OkStatus();
  }

  const internal::LogState& state_;
  NameSet tag_fields_;
  NameSet derived_fields_;
  std::map<std::string, SpaceRules> spaces_;
  std::set<v1::IdType> id_types_;
  // A value must fit each type, or one version would lack it.
  std::map<std::string, NameSet> attribute_types_;
};

}  // namespace

absl::Status ValidateProducer(const v1::WriteRequest& request) {
  if (request.producer_id().empty()) {
    if (request.has_if_last_sequence()) return MakeError("if_last_sequence needs a producer_id");
    return request.sequence() == 0 ? absl::OkStatus() : MakeError("sequence needs a producer_id");
  }
  if (request.sequence() == 0 && !request.changes().empty()) {
    return MakeError("producer_id needs a sequence, which starts at 1");
  }
  return version::ValidateText("producer_id", request.producer_id(), kMaxProducerIdBytes);
}

v1::CatalogSchema DescribeSchema(const WriteSchema& schema, const internal::LogState& state) {
  v1::CatalogSchema description;
  description.set_cluster_id(state.history().cluster_id());
  description.set_id_type(schema.versions.front().columns().id_type());
  // The first version that has an attribute gives its type.
  for (const internal::VersionEntry& version : schema.versions) {
    if (IsPreviousVersion(version, schema)) continue;
    for (const internal::AttributeSchema& attribute : version.columns().attributes()) {
      if (description.mutable_attributes()->insert({attribute.name(), attribute.type()}).second &&
          attribute.has_default_type()) {
        description.add_default_type_attributes(attribute.name());
      }
    }
  }
  *description.mutable_declared_tag_fields() = schema.versions.front().declared_tag_fields();
  ChangeValidator(schema, state).DescribeNames(description);
  return description;
}

absl::StatusOr<ValidatedWrite> ValidateWrite(v1::WriteRequest& request, const WriteSchema& schema,
                                             const internal::LogState& state) {
  if (schema.versions.empty()) {
    return absl::FailedPreconditionError("no version is active yet; roll one out before writing");
  }
  ChangeValidator validator(schema, state);
  for (const v1::Change& change : request.changes()) validator.RecordTagFields(change);
  ValidatedWrite write;
  for (int index = 0; index < request.changes_size(); ++index) {
    v1::Change& change = *request.mutable_changes(index);
    if (const absl::Status status = validator.ValidateChange(change); !status.ok()) {
      v1::ChangeError& error = write.errors.emplace_back();
      error.set_index(index);
      error.set_message(std::string(status.message()));
      continue;
    }
    change.DiscardUnknownFields();
    write.size_bytes += change.ByteSizeLong();
    write.changes.push_back(std::move(change));
    write.indexes.push_back(index);
  }
  LOCKSTEP_RETURN_IF_ERROR(validator.CheckProbes(request));
  if (request.all_or_nothing() && !write.errors.empty()) {
    return MakeError("change {}: {}; nothing was written, and the number of invalid changes is {}",
                     write.errors[0].index(), write.errors[0].message(), write.errors.size());
  }
  return write;
}

}  // namespace lockstep::change_log
