// The meaning of a change's id, attribute values and tags in one version. No I/O.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "index/columns/value.h"
#include "index/live/item_change.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

using index::GetTagField;
using index::kUnnamedTagField;

// Empty for a change without an operation.
const std::string& GetChangeId(const v1::Change& change);

// Returns the item's 64-bit id, which for string ids is index::HashStringId. Returns nothing if a
// version with `id_type` cannot have the item.
std::optional<uint64_t> ConvertId(std::string_view id, v1::IdType id_type);

// Returns the encoding of index/columns/value.h, or nothing if `type` cannot hold the value.
std::optional<std::string> ConvertValue(const v1::AttributeValue& value, index::ValueType type);
// The inverse of ConvertValue, for `bytes` that are not empty.
v1::AttributeValue DecodeValue(std::string_view bytes, index::ValueType type);
std::string FormatValue(const v1::AttributeValue& value);
// Returns the message of the error for a value that ConvertValue refuses.
std::string DescribeUnfitValue(std::string_view attribute, std::string_view type_name,
                               const v1::AttributeValue& value);

// Fails with FAILED_PRECONDITION if a version with `columns` cannot hold an item that `change`
// creates, or the value of one of the version's attributes.
absl::Status CheckChangeFits(const v1::Change& change, const internal::ColumnSchema& columns);

}  // namespace lockstep::change_log
