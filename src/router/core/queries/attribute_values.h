// The translation of attribute values for the client.

#pragma once

#include <string_view>

#include "index/columns/value.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// Appends `value`, which is in the encoding of `type` and belongs to the hit `hit_index`.
void AppendAttributeValue(std::string_view value, index::ValueType type, uint32_t hit_index,
                          v1::AttributeValues& values);

}  // namespace lockstep::router
