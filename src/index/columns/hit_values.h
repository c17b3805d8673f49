#pragma once

#include <span>
#include <string>
#include <string_view>

#include "index/segment/segment.h"
#include "index/types.h"

namespace lockstep::index {

// Returns a record (hit_record.h) for each of the `hits` of a search of `segments`: its string id,
// if `has_string_ids`, and its value of each of `attributes`. Thread-safe.
std::string EncodeHitValues(std::span<const Segment* const> segments, std::span<const Hit> hits,
                            bool has_string_ids, std::span<const std::string_view> attributes);

}  // namespace lockstep::index
