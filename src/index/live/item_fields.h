// The tags and attributes of one item, and what a change does to them.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/filter/tag_index.h"
#include "index/live/item_change.h"
#include "index/live/live_shard.h"
#include "index/live/tag_list.h"
#include "index/segment/segment.h"

namespace lockstep::index {

struct ItemFields {
  // Without repetitions.
  std::vector<std::string> tags;
  // One value for each of LiveShardOptions::attributes.
  std::vector<std::string> attributes;
};

struct Item {
  ItemFields fields;
  // Empty if it is missing.
  std::vector<float> vector;
};

// An item outside the segments.
struct DetachedItem {
  std::string string_id;
  // A TagList of added tags.
  std::string tag_list;
  // As in ItemFields.
  std::vector<std::string> attributes;
  // Empty if it is missing, since `missing_time_ms`.
  std::vector<float> vector;
  int64_t missing_time_ms = 0;
};

// Returns how the row's tags differ from the stored ones.
TagList FindTagList(const Segment& segment, size_t row);
// `stored_tags` is the result of DecodeTags for the segment's tags, or is empty. The first omits
// the changes.
std::vector<std::string> ReadStoredTags(const Segment& segment, const RowTags& stored_tags,
                                        size_t row);
std::vector<std::string> ReadTags(const Segment& segment, const RowTags& stored_tags, size_t row);
std::vector<std::string> ReadAttributes(const Segment& segment, const LiveShardOptions& options,
                                        size_t row);

// Returns the index in `options.attributes`.
std::optional<size_t> FindAttributeIndex(const LiveShardOptions& options, std::string_view name);

// False if the change, whatever its vector action, sets and removes no tag by name.
bool HasTagChanges(const ItemChange& change);
// Returns the derived fields at the time of the change.
std::vector<std::string_view> ListDerivedFields(const ItemChange& change,
                                                const LiveShardOptions& options);
// Leaves `tags` ascending and distinct.
void ApplyTagChanges(const ItemChange& change, const LiveShardOptions& options,
                     std::vector<std::string>& tags);

}  // namespace lockstep::index
