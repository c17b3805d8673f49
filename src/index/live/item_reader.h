// Reads the items of a shard by their ids.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "index/live/item_fields.h"
#include "index/live/live_shard.h"

namespace lockstep::index {

struct ItemKey {
  // In a version with string ids, HashStringId(string_id).
  uint64_t id = 0;
  // Empty in a version with integer ids.
  std::string_view string_id;
};

struct FoundItem {
  size_t key_index = 0;
  // Differs from the key's id if strings have the same hash.
  uint64_t id = 0;
  // Its tags are ascending and distinct.
  Item item;
};

// Returns the items of `snapshot` that `keys` name, in any order. `options` are those of the
// snapshot's shard. Thread-safe.
std::vector<FoundItem> ReadItems(const ShardSnapshot& snapshot, const LiveShardOptions& options,
                                 std::span<const ItemKey> keys);

}  // namespace lockstep::index
