// The translation of a request's attribute fields for the nodes.

#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "index/columns/value.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::query {

// Encodes a value of a ValueCondition. Returns nothing if no attribute of `type` can have it.
std::optional<std::string> EncodeFilterValue(v1::AttributeValue value, index::ValueType type);

// Converts the filter's bounds and values to the attributes' types. The returned attributes are
// that of `group_limit`, if there is one, and then those of `return_attributes`. Fails with
// INVALID_ARGUMENT for an unknown attribute, a range on strings and a value of another type.
absl::StatusOr<internal::AttributeQuery> MakeAttributeQuery(const v1::SearchRequest& request,
                                                            const internal::ColumnSchema& schema);

}  // namespace lockstep::query
