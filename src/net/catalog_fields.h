// The fields of a search request that a router of release 0.1.0 ignores.

#pragma once

#include "lockstep/v1/search.pb.h"

namespace lockstep {

// If this is true, the answer is right only if it has `applied_catalog_fields`.
inline bool HasCatalogFields(const v1::SearchRequest& request) {
  return request.has_string_item_id() || !request.exclude_string_ids().empty() ||
         request.has_group_limit() || !request.return_attributes().empty() ||
         !request.filter().ranges().empty() || !request.filter().any_of_groups().empty();
}

}  // namespace lockstep
