// Derives LogState.schema from the entries of the log. No I/O, and not thread-safe.

#pragma once

#include <bitset>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "index/columns/value.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

inline constexpr int kMaxTagFieldCount = 4096;

bool ContainsName(const internal::NameList& list, std::string_view name);
// Returns an empty list for an unknown `key`.
const internal::NameList& FindNames(
    const google::protobuf::Map<std::string, internal::NameList>& lists, const std::string& key);

// Returns null if `version` lacks the attribute.
const internal::AttributeSchema* FindAttribute(const internal::VersionEntry& version,
                                               std::string_view name);

// Returns the types with which a write may give the attribute a value: those of the schema, and
// then those of the staged versions.
std::vector<index::ValueType> ListWritableTypes(const internal::ClusterSchema& schema,
                                                const std::string& attribute);

// Records the changes of one entry.
class SchemaRecorder {
 public:
  explicit SchemaRecorder(internal::LogState& state)
      : state_(state), schema_(*state.mutable_schema()) {}

  // `position` is that of the change's entry.
  void RecordChange(uint64_t position, const v1::Change& change);

 private:
  // By the number of an IdType or a ValueType.
  using TypeSet = std::bitset<8>;

  struct AttributeTypes {
    std::vector<index::ValueType> known_types;
    // The types that cannot hold a value at `position`.
    TypeSet unfit_types;
    uint64_t position = 0;
  };

  void RecordId(uint64_t position, const v1::Change& change);
  void RecordValue(uint64_t position, const std::string& id, const std::string& name,
                   const v1::AttributeValue& value);
  void RecordVector(const v1::ItemVector& vector);

  internal::LogState& state_;
  internal::ClusterSchema& schema_;
  absl::flat_hash_map<std::string, AttributeTypes> attributes_;
};

// Call it for each entry, after its changes, once `state` has the entry's history and spaces.
void RecordSchemaCommands(const internal::LogCommands& commands, internal::LogState& state);

// Completes the state of a checkpoint whose writer did not maintain the schema.
void DeriveMissingSchema(internal::LogState& state);

}  // namespace lockstep::change_log
