#include "index/live/vectorless_items.h"

#include <utility>

namespace lockstep::index {
namespace {

int64_t CountItemBytes(const DetachedItem& item) {
  size_t size_bytes = sizeof(DetachedItem) + item.string_id.size() + item.tag_list.size();
  for (const std::string& value : item.attributes) size_bytes += sizeof(std::string) + value.size();
  return static_cast<int64_t>(size_bytes);
}

}  // namespace

void VectorlessItems::InsertItem(uint64_t id, DetachedItem item, uint64_t generation) {
  ++counts_[item.missing_time_ms];
  memory_.AddBytes(CountItemBytes(item));
  const absl::MutexLock lock(&mutex_);
  entries_.emplace(id, Entry{std::move(item), generation});
}

void VectorlessItems::RemoveItem(uint64_t id, uint64_t generation) {
  const absl::MutexLock lock(&mutex_);
  Entry entry = std::move(entries_.extract(id).mapped());
  if (--counts_[entry.item.missing_time_ms] == 0) counts_.erase(entry.item.missing_time_ms);
  if (entry.first_generation == generation) return memory_.AddBytes(-CountItemBytes(entry.item));
  removed_entries_.emplace(removals_.emplace_back(id, generation), std::move(entry));
}

const DetachedItem* VectorlessItems::FindNewestItem(uint64_t id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() ? &entry->second.item : nullptr;
}

uint64_t VectorlessItems::CountItems(int64_t max_time_ms) const {
  uint64_t count = entries_.size();
  for (auto entry = counts_.upper_bound(max_time_ms); entry != counts_.end(); ++entry) {
    count -= entry->second;
  }
  return count;
}

std::vector<MissingVector> VectorlessItems::ListItems(uint64_t min_id, size_t max_count) const {
  std::vector<MissingVector> items;
  for (auto entry = entries_.lower_bound(min_id);
       entry != entries_.end() && items.size() < max_count; ++entry) {
    const DetachedItem& item = entry->second.item;
    items.push_back({entry->first, item.string_id, item.missing_time_ms});
  }
  return items;
}

std::optional<DetachedItem> VectorlessItems::FindItem(uint64_t id, uint64_t generation) const {
  const absl::MutexLock lock(&mutex_);
  const Entry* entry = nullptr;
  if (const auto removed = removed_entries_.upper_bound(RemovalKey(id, generation));
      removed != removed_entries_.end() && removed->first.first == id) {
    entry = &removed->second;
  } else if (const auto newest = entries_.find(id); newest != entries_.end()) {
    entry = &newest->second;
  }
  if (entry == nullptr || entry->first_generation > generation) return std::nullopt;
  return entry->item;
}

void VectorlessItems::FreeRemovedItems() {
  // One at a time, so that a backfill of many items does not block a reader.
  while (true) {
    const absl::MutexLock lock(&mutex_);
    if (removals_.empty() || removals_.front().second > memory_.GetOldestGeneration()) return;
    memory_.AddBytes(-CountItemBytes(removed_entries_.extract(removals_.front()).mapped().item));
    removals_.pop_front();
  }
}

}  // namespace lockstep::index
