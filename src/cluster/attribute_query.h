// The translation of a request's attribute fields for the nodes.

#pragma once

#include "common/status.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::cluster {

// Converts the bounds of the ranges to the attributes' types. The returned attributes are that of
// `group_limit`, if there is one, and then those of `return_attributes`. Fails with
// INVALID_ARGUMENT for an unknown attribute and for a range on strings.
absl::StatusOr<internal::AttributeQuery> MakeAttributeQuery(const v1::SearchRequest& request,
                                                            const internal::ColumnSchema& schema);

}  // namespace lockstep::cluster
