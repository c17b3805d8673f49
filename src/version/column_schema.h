// The id type and the attributes of a version, and the reading of ids as text.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "index/columns/value.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::version {

absl::Status ValidateColumnSchema(const internal::ColumnSchema& schema);

// Returns "unsigned", "signed" or "string".
std::string_view GetIdTypeName(v1::IdType id_type);

// Returns a text such as `string ids; attributes price (float32), seller (int64)`.
std::string DescribeColumns(const internal::ColumnSchema& schema);

// Fails with INVALID_ARGUMENT, and lists the attributes, if the valid `schema` lacks `name`.
absl::StatusOr<index::ValueType> GetAttributeType(const internal::ColumnSchema& schema,
                                                  std::string_view name);

// Returns false if the ids or a common attribute are strings in one valid schema and numbers in the
// other, which breaks the requests of the clients.
bool AreTypesCompatible(const internal::ColumnSchema& left, const internal::ColumnSchema& right);

// Reads a decimal id. A negative one requires ID_TYPE_SIGNED, and gives its two's complement.
absl::StatusOr<uint64_t> ParseIntegerId(std::string_view text, v1::IdType id_type);
std::string FormatIntegerId(uint64_t id, v1::IdType id_type);

// Accepts 1 to index::kMaxValueBytes of UTF-8 without control characters, which TrimText
// leaves unchanged.
absl::Status ValidateStringId(std::string_view string_id);

}  // namespace lockstep::version
