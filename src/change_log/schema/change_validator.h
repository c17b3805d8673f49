#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "change_log/writer/tag_limit.h"
#include "common/status.h"
#include "index/columns/value.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Validates the changes of one request. A change is valid if the schema or a staged version has
// what it names, and every version that serves can hold it. No I/O, and not thread-safe.
class ChangeValidator {
 public:
  // `state` has an active version, and `tag_limit_ids` is as in NodeReport. Both outlive this
  // object.
  explicit ChangeValidator(const internal::LogState& state,
                           std::span<const uint64_t> tag_limit_ids = {});

  v1::CatalogSchema DescribeSchema() const;

  // Call it for all changes first: a request may clear a field that it is the first to give.
  void RecordTagFields(const v1::Change& change);
  // The same holds for this call.
  void CountAddedTags(const v1::Change& change) { tag_limiter_.CountAdditions(change); }
  // Accepts any name in `clear_tag_fields`, because a later message of a stream may give the field.
  void AllowUnknownTagFields() { allows_unknown_tag_fields_ = true; }
  // Normalizes the tags of `change`, and sets its `derived_tag_fields`. The error has no index.
  std::optional<v1::ChangeError> ValidateChange(v1::Change& change);
  // Checks the given probes, and that each space in which a change has a vector may take it.
  absl::Status CheckProbes(const google::protobuf::RepeatedPtrField<v1::Probes>& probes) const;

 private:
  using NameSet = std::set<std::string, std::less<>>;
  using Tags = google::protobuf::RepeatedPtrField<std::string>;
  using Vectors = google::protobuf::RepeatedPtrField<v1::ItemVector>;

  struct SpaceRules {
    uint32_t dimension = 0;
    bool is_active = false;
    bool was_active = false;
    bool is_resident = false;
    NameSet derived_fields;
    bool is_used = false;
  };

  struct AttributeRules {
    std::vector<index::ValueType> writable_types;
    // The serving versions that have the attribute, each with its type there.
    std::vector<std::pair<const internal::VersionEntry*, index::ValueType>> columns;
  };

  void AddSpaces();
  void AddAttributes();
  void AddTagFields();

  // These fail only for a change that can never be valid, and otherwise call RecordMismatch.
  absl::Status ValidateOperation(v1::Change& change);
  absl::Status ValidateId(const v1::Change& change);
  absl::Status ValidatePut(v1::PutItem& put);
  absl::Status ValidateUpdate(v1::UpdateItem& update);
  absl::Status ValidateAddedVector(v1::AddVector& addition);
  absl::Status ValidateVectors(Vectors& vectors);
  absl::Status ValidateVector(v1::ItemVector& vector);
  absl::Status ValidateTags(Tags& tags);
  absl::Status ValidateAttributes(
      google::protobuf::Map<std::string, v1::AttributeValue>& attributes);
  void CheckFieldIsNotDerived(std::string_view field);
  void CheckVectorIsServed(const Vectors& vectors);
  // Null after a mismatch.
  const AttributeRules* FindAttributeRules(const std::string& name);

  // Keeps the first one, unless `kind` says that no command can make the change valid.
  void RecordMismatch(std::string message,
                      v1::ChangeErrorKind kind = v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH);
  std::string DescribeVersion(const internal::VersionEntry& version) const;
  void SetDerivedTagFields(v1::Change& change);
  v1::DerivedTagFields ListOrdinaryTagFields() const;

  const internal::LogState& state_;
  const internal::ClusterSchema& schema_ = state_.schema();
  TagLimiter tag_limiter_;
  // The active versions, and then the previous ones that still answer the queries of their space.
  std::vector<const internal::VersionEntry*> serving_versions_;
  std::set<v1::IdType> id_types_;
  std::map<std::string, SpaceRules> spaces_;
  std::map<std::string, AttributeRules> attributes_;
  NameSet tag_fields_;
  bool allows_unknown_tag_fields_ = false;
  // Those that every active version derives, and that were never ordinary.
  NameSet derived_fields_;
  // The fields that a version has had without deriving them, or that a change has named.
  NameSet ordinary_fields_;
  // The result of ListOrdinaryTagFields, from the first `clear_tags` on.
  std::optional<v1::DerivedTagFields> recorded_ordinary_fields_;
  size_t recorded_ordinary_bytes_ = 0;
  std::optional<v1::ChangeError> mismatch_;
};

}  // namespace lockstep::change_log
