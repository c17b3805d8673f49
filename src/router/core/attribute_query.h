// The translation of a request's attribute fields for the nodes, and of their values for the
// client.

#pragma once

#include <span>
#include <string_view>

#include "common/status.h"
#include "index/columns/value.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::router {

// Converts the bounds of the ranges to the attributes' types. The returned attributes are that of
// `group_limit`, if there is one, and then those of `return_attributes`. Fails with
// INVALID_ARGUMENT for an unknown attribute and for a range on strings.
absl::StatusOr<internal::AttributeQuery> MakeAttributeQuery(const v1::SearchRequest& request,
                                                            const internal::ColumnSchema& schema);

// Appends `value`, which is in the encoding of `type` and belongs to the hit `hit_index`.
void AppendAttributeValue(std::string_view value, index::ValueType type, uint32_t hit_index,
                          v1::AttributeValues& values);

}  // namespace lockstep::router
