#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/synchronization/mutex.h"
#include "index/live/change_memory.h"
#include "index/live/item_fields.h"

namespace lockstep::index {

// The items of one shard that have no vector, in each generation that a reader has pinned.
// FindItem and FreeRemovedItems are thread-safe. Only the shard's writer calls the others.
class VectorlessItems {
 public:
  // `memory` outlives this object.
  explicit VectorlessItems(ChangeMemory& memory) : memory_(memory) {}

  // `generation` has no reader yet, and never decreases. The first needs an id without an item, and
  // the second one with an item.
  void InsertItem(uint64_t id, DetachedItem item, uint64_t generation);
  void RemoveItem(uint64_t id, uint64_t generation);

  // These read the newest state. The first returns null if there is no such item.
  const DetachedItem* FindNewestItem(uint64_t id) const;
  uint64_t CountItems(int64_t max_time_ms) const;
  std::vector<MissingVector> ListItems(uint64_t min_id, size_t max_count) const;

  // `generation` is pinned.
  std::optional<DetachedItem> FindItem(uint64_t id, uint64_t generation) const;
  // Frees the items that no pinned generation has.
  void FreeRemovedItems();

 private:
  struct Entry {
    DetachedItem item;
    uint64_t first_generation = 0;
  };
  // An id, and the first generation without its entry.
  using RemovalKey = std::pair<uint64_t, uint64_t>;

  ChangeMemory& memory_;
  mutable absl::Mutex mutex_;
  // The writer changes it under the mutex, and reads it without.
  absl::btree_map<uint64_t, Entry> entries_;
  // The number of those by DetachedItem::missing_time_ms.
  absl::btree_map<int64_t, uint64_t> counts_;
  absl::btree_map<RemovalKey, Entry> removed_entries_ ABSL_GUARDED_BY(mutex_);
  // Their keys, in ascending order of generation.
  std::deque<RemovalKey> removals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::index
