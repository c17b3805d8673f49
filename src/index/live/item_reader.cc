#include "index/live/item_reader.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "index/columns/segment_columns.h"
#include "index/live/vectorless_items.h"

namespace lockstep::index {
namespace {

// Appends the items that are rows of `segment`, and removes their keys from `key_indexes`.
void ReadRows(const Segment& segment, const LiveShardOptions& options,
              std::span<const ItemKey> keys, std::vector<size_t>& key_indexes,
              std::vector<FoundItem>& items) {
  // Each is a row and the index of its key.
  std::vector<std::pair<uint32_t, size_t>> matches;
  std::erase_if(key_indexes, [&](size_t key_index) {
    const auto& [id, string_id] = keys[key_index];
    const std::optional<size_t> row =
        options.has_string_ids ? FindStringId(segment, string_id, id) : segment.FindRow(id);
    if (row) matches.emplace_back(*row, key_index);
    return row.has_value();
  });
  std::vector<uint32_t> stored_rows(matches.size());
  std::ranges::copy(matches | std::views::keys, stored_rows.begin());
  std::ranges::sort(stored_rows);
  stored_rows.erase(std::ranges::unique(stored_rows).begin(), stored_rows.end());
  const auto stored_tags = segment.GetTags().FindRowTags(stored_rows);
  for (const auto& [row, key_index] : matches) {
    const auto stored = std::ranges::lower_bound(stored_rows, row);
    ItemFields fields = {.tags = stored_tags[stored - stored_rows.begin()],
                         .attributes = ReadAttributes(segment, options, row)};
    FindTagList(segment, row).ApplyToTags(fields.tags);
    items.push_back({key_index,
                     segment.GetIds()[row],
                     {.fields = std::move(fields), .vector = segment.GetVector(row)}});
  }
}

std::optional<FoundItem> FindVectorlessItem(const ShardSnapshot& snapshot, const ItemKey& key) {
  const uint64_t id_count = !key.string_id.empty() && IsHashedId(key.id) ? kMaxCollisionCount : 1;
  for (uint64_t offset = 0; snapshot.vectorless_items != nullptr && offset < id_count; ++offset) {
    const uint64_t id = key.id + offset;
    auto item = snapshot.vectorless_items->FindItem(id, snapshot.generation);
    if (item && item->string_id == key.string_id) {
      ItemFields fields = {.attributes = std::move(item->attributes)};
      TagList(item->tag_list).ApplyToTags(fields.tags);
      return FoundItem{.id = id, .item = {.fields = std::move(fields)}};
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<FoundItem> ReadItems(const ShardSnapshot& snapshot, const LiveShardOptions& options,
                                 std::span<const ItemKey> keys) {
  std::vector<size_t> key_indexes(keys.size());
  std::iota(key_indexes.begin(), key_indexes.end(), 0);
  std::vector<FoundItem> items;
  for (const Segment* segment : snapshot.segments) {
    ReadRows(*segment, options, keys, key_indexes, items);
  }
  for (const size_t key_index : key_indexes) {
    if (std::optional<FoundItem> found = FindVectorlessItem(snapshot, keys[key_index])) {
      items.emplace_back(*std::move(found)).key_index = key_index;
    }
  }
  for (FoundItem& found : items) {
    std::vector<std::string>& tags = found.item.fields.tags;
    std::ranges::sort(tags);
    tags.erase(std::ranges::unique(tags).begin(), tags.end());
  }
  return items;
}

}  // namespace lockstep::index
