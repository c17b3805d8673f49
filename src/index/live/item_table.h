#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "index/live/compaction.h"
#include "index/live/item_change.h"
#include "index/live/item_fields.h"
#include "index/live/mutable_segment.h"

namespace lockstep::index {

// The newest state of a shard's items. One with a vector is a row of one segment; a change of the
// vector deletes that row and appends another. Not thread-safe.
class ItemTable {
 public:
  ItemTable(std::shared_ptr<ShardContext> context, std::shared_ptr<const Segment> base);

  // Returns whether the change was applied, and not ignored for an absent item.
  absl::StatusOr<bool> ApplyChange(const ItemChange& change);

  // See LiveShard.
  uint64_t CountTagTableBytes(uint64_t id) const;
  const absl::btree_set<uint64_t>& GetTagLimitIds() const { return tag_limit_ids_; }

  // The base, and then those of written rows, oldest first.
  std::span<const std::shared_ptr<MutableSegment>> GetSegments() const { return segments_; }
  // Replaces `source_count` recording segments, from index `first` on, by their compaction.
  void ReplaceSegments(size_t first, size_t source_count, const CompactedSegment& compacted);

 private:
  struct Location {
    MutableSegment* segment;
    uint32_t row;
  };

  absl::Status ValidateChange(const ItemChange& change) const;
  std::optional<Location> FindRow(uint64_t id) const;
  bool HasItem(uint64_t id) const;
  void UpdateRow(Location location, const ItemChange& change);
  void RecordTagCount(uint64_t id, size_t tag_count);
  // These two need an item that exists.
  void RemoveItem(uint64_t id);
  DetachedItem TakeItem(uint64_t id);
  void InsertItem(uint64_t id, DetachedItem item);

  // A string of the base keeps its id. The other items with its hash take the remaining ids in the
  // order of their strings, so the ids depend on the state alone, and not on the order of a replay.
  struct HashedIds {
    // Of the change's string, if the base has it or its item exists.
    std::optional<uint64_t> id;
    // The ids of the hash that the base does not have, and the number of them that are in use.
    std::vector<uint64_t> free_ids;
    size_t used_count = 0;
    // The index in `free_ids` that the string has, or would take. Unset if the base has it.
    std::optional<size_t> rank;
  };
  HashedIds FindHashedIds(const ItemChange& change) const;
  // Renumbers the items from `ids.rank` on, and returns the id that becomes free.
  absl::StatusOr<uint64_t> AllocateId(const ItemChange& change, const HashedIds& ids);
  // Renumbers the items after `ids.rank`, which was removed.
  void ReleaseId(const HashedIds& ids);

  std::shared_ptr<ShardContext> context_;
  std::shared_ptr<const Segment> base_;
  std::vector<std::shared_ptr<MutableSegment>> segments_;
  // The rows of the buffers that are not deleted.
  absl::flat_hash_map<uint64_t, Location> buffered_rows_;
  absl::btree_set<uint64_t> tag_limit_ids_;
};

}  // namespace lockstep::index
