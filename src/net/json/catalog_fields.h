#pragma once

#include "lockstep/v1/search.pb.h"

namespace lockstep {

// Returns whether the request uses string ids, attributes or tag groups.
inline bool HasCatalogFields(const v1::SearchRequest& request) {
  return request.has_string_item_id() || !request.exclude_string_ids().empty() ||
         request.has_group_limit() || !request.return_attributes().empty() ||
         !request.filter().ranges().empty() || !request.filter().values().empty() ||
         !request.filter().any_of_groups().empty();
}

}  // namespace lockstep
