#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/segment/segment.h"
#include "index/types.h"

namespace lockstep::index {

struct HitRow {
  // An index into the query's segments.
  uint32_t segment = 0;
  uint32_t row = 0;
};

// Returns the row of each of the `hits` of a search of `segments`. Thread-safe.
std::vector<HitRow> LocateHits(std::span<const Segment* const> segments, std::span<const Hit> hits);

// Returns a record (hit_record.h) for each of the `hits` of a search of `segments`: its string id,
// if `has_string_ids`, and its value of each of `attributes`. Returns nothing if the records exceed
// `max_bytes`. Thread-safe.
std::optional<std::string> EncodeHitValues(std::span<const Segment* const> segments,
                                           std::span<const Hit> hits, bool has_string_ids,
                                           std::span<const std::string_view> attributes,
                                           size_t max_bytes = SIZE_MAX);

// Returns the shard of each of the `hits` of a search of `segments`. Thread-safe.
std::vector<uint32_t> ListHitShards(std::span<const Segment* const> segments,
                                    std::span<const Hit> hits);

}  // namespace lockstep::index
