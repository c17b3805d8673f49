// One shard of one version: its immutable base segment, and the changes of the log after it.

#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "index/columns/value.h"
#include "index/live/item_change.h"
#include "index/live/tag_sizes.h"
#include "index/segment/segment.h"

namespace lockstep::index {

class Quantizer;
class VectorlessItems;

// A shard at one log position. Immutable. It stays valid after ReleaseBefore, and after the
// destruction of its LiveShard.
struct ShardSnapshot {
  // For SearchQuery::segments, Segment::FindRow, FindStringId and EncodeHitValues, which see
  // exactly the items that have a vector at the position, each in one segment. Not empty. Without
  // changes it is the base segment alone.
  std::vector<const Segment*> segments;
  // The items that have a vector.
  uint64_t item_count = 0;
  // Of `segments`, with the deleted rows, which a search scans too.
  uint64_t stored_row_count = 0;
  // The other items are those of `generation` in this. Null without changes.
  const VectorlessItems* vectorless_items = nullptr;
  uint64_t generation = 0;
};

struct LiveShardOptions {
  struct Attribute {
    std::string name;
    ValueType type = ValueType::kString;

    bool operator==(const Attribute&) const = default;
  };

  // Null for `exact`.
  std::shared_ptr<const Quantizer> quantizer;
  bool has_string_ids = false;
  // In ascending order of name.
  std::vector<Attribute> attributes;
  std::vector<std::string> derived_tag_fields;
  // Those of `build --tag-field`.
  std::vector<std::string> declared_tag_fields;
};

// An item that exists, and has no vector in the version's space.
struct MissingVector {
  uint64_t id = 0;
  std::string string_id;
  // Of the last change that created the item without a vector, or removed its vector.
  int64_t time_ms = 0;
};

// Thread-safe. Searches of a snapshot take no lock.
class LiveShard {
 public:
  // The base alone is the snapshot of every position before the first commit.
  LiveShard(std::shared_ptr<const Segment> base, LiveShardOptions options);
  ~LiveShard();

  // The change is invisible until Commit, so the changes of different items may come in any order.
  // An invalid vector, or more than kMaxCollisionCount strings with one hash, gives
  // INVALID_ARGUMENT and changes nothing.
  absl::Status ApplyChange(const ItemChange& change);
  // Makes the changes so far the state from `position` on, which is not below that of the last
  // call. Without new changes it does nothing, and need not be called.
  void Commit(uint64_t position);

  // Returns the state of the last commit at or before `position`, or null if that is released.
  std::shared_ptr<const ShardSnapshot> GetSnapshot(uint64_t position) const;
  // Releases the states that only positions below `position` have, and frees the values that no
  // snapshot refers to any more. Call it periodically, also without changes.
  void ReleaseBefore(uint64_t position);

  // Searches evaluate written vectors and changed values one by one, until this indexes them. Pass
  // all shards that are searched together, because those of one quantizer share their lists.
  // Returns whether anything was due. Changes the state of no position.
  //
  // It may take seconds, and blocks the other calls only briefly, so call it on a background
  // thread. It skips the shards of another running call. If the copies that are due would need more
  // than `max_bytes`, it compacts a part, and a later call continues. With `is_memory_short`,
  // an index that takes more memory than its changed values waits for more changes.
  static absl::StatusOr<bool> CompactShards(std::span<LiveShard* const> shards,
                                            uint64_t max_bytes = UINT64_MAX,
                                            bool is_memory_short = false);

  // Call it before Commit for shards that serve. If they have so many uncommitted changes that
  // searches would be slow, it waits for a running compaction, and compacts until nothing is due
  // that fits in `get_max_bytes()`. Returns whether it has compacted.
  static absl::StatusOr<bool> IndexUncommittedChanges(std::span<LiveShard* const> shards,
                                                      absl::FunctionRef<uint64_t()> get_max_bytes);

  // These two include uncommitted changes. The count is of those with a time up to `max_time_ms`.
  uint64_t CountMissingVectors(int64_t max_time_ms = INT64_MAX) const;
  // In ascending order of id, from `min_id` on.
  std::vector<MissingVector> ListMissingVectors(uint64_t min_id = 0,
                                                size_t max_count = SIZE_MAX) const;

  // The items that have more than kMaxTagCount tags after a change, by ItemChange::id, ascending.
  std::vector<uint64_t> ListTagLimitIds(size_t max_count) const;

  // The memory that changes take, with the superseded values and without the base segment.
  uint64_t GetSizeBytes() const;
  // What that grows by when a change first reads the tags of a row of the base.
  uint64_t CountTagTableBytes() const;
  // The same for the tags of one item, in whichever segment has it.
  uint64_t CountTagTableBytes(uint64_t id) const;
  // Of one indexed row. A change of its vector copies its tags, and one that clears tags lists
  // them.
  TagSizes GetMeanTagSizes() const;
  // What the memory grows by when the buffer of written rows next doubles, or 0 if the buffer has
  // capacity for `appended_row_count` more rows.
  uint64_t CountBufferGrowthBytes(uint64_t appended_row_count) const;

 private:
  class State;
  class Compactor;

  std::shared_ptr<State> state_;
};

}  // namespace lockstep::index
