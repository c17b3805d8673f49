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

// Whether `id` is a value of `id_type`, in its only spelling.
bool FitsIdType(std::string_view id, v1::IdType id_type);
bool MayCreateItem(const v1::Change& change);

// Whether a build would accept `value` for an attribute of `type`. A float type rounds a fraction,
// and no integer.
bool HasValueType(const v1::AttributeValue& value, index::ValueType type);
// Whether a version whose attribute has `type` can serve `value`, which may be of another type: a
// numeric column also holds other numbers, and an integer equals its decimal string.
bool CanHoldValue(const v1::AttributeValue& value, index::ValueType type);
// Returns what such a version stores for a written value. If it cannot hold the value, that is the
// nearest number, or else a missing value.
std::string EncodeWrittenValue(const v1::AttributeValue& value, index::ValueType type);

// Returns the encoding of index/columns/value.h, or nothing if `type` has no such value.
std::optional<std::string> ConvertValue(const v1::AttributeValue& value, index::ValueType type);
// The inverse of both, for `bytes` that are not empty. A float32 gives its shortest decimal.
v1::AttributeValue DecodeValue(std::string_view bytes, index::ValueType type);
std::string FormatValue(const v1::AttributeValue& value);
// Returns the message of the error for a value that ConvertValue refuses.
std::string DescribeUnfitValue(std::string_view attribute, std::string_view type_name,
                               const v1::AttributeValue& value);

}  // namespace lockstep::change_log
