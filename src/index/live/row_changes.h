// What a search reads of the changes to a segment's rows. A generation numbers the commits of one
// shard, and each block of 64 rows of a column has a list of its versions, newest first.

#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/columns/value.h"

namespace lockstep::index {

// The changed values of 64 rows. Immutable once its generation is committed.
struct ValueBlock {
  std::string_view GetValue(size_t bit) const {
    if ((value_mask >> bit & 1) == 0) return {};
    const size_t index = GetValueIndex(bit);
    return {bytes.data() + GetOffset(index), GetOffset(index + 1) - GetOffset(index)};
  }
  size_t GetValueIndex(size_t bit) const {
    return std::popcount(value_mask & ((uint64_t{1} << bit) - 1));
  }
  size_t GetOffset(size_t index) const {
    return offsets.empty() ? index * kNumberBytes : offsets[index];
  }
  // Returns the rows of `rows` for which `match_value(value)` is true.
  template <typename MatchValue>
  uint64_t MatchValues(uint64_t rows, MatchValue match_value) const {
    uint64_t matches = 0;
    for (; rows != 0; rows &= rows - 1) {
      const int bit = std::countr_zero(rows);
      matches |= uint64_t{match_value(GetValue(bit))} << bit;
    }
    return matches;
  }

  uint64_t generation = 0;
  // Valid only for a reader of an earlier generation.
  const ValueBlock* previous = nullptr;
  // The changed rows, and those of them whose value is not empty.
  uint64_t row_mask = 0;
  uint64_t value_mask = 0;
  // The values of `value_mask`, in row order.
  std::string bytes;
  // By value, plus one element. Empty for numbers.
  std::vector<uint32_t> offsets;
};

// The changed values of one column, at one generation. Thread-safe.
struct ColumnChanges {
  // Returns null if no row from 64 * `word` to the next word has changed.
  const ValueBlock* FindBlock(size_t word) const {
    if (row_count == 0) return nullptr;
    const ValueBlock* block = newest_blocks[word].load(std::memory_order_acquire);
    while (block != nullptr && block->generation > generation) block = block->previous;
    return block;
  }
  uint64_t GetRowMask(size_t word) const {
    const ValueBlock* const block = FindBlock(word);
    return block != nullptr ? block->row_mask : 0;
  }
  bool DiffersFromBase() const { return row_count > 0 || is_reindexed; }
  // Returns nothing if the row has the value that its segment stores.
  std::optional<std::string_view> FindValue(size_t row) const {
    const ValueBlock* const block = FindBlock(row / 64);
    if (block == nullptr || (block->row_mask >> row % 64 & 1) == 0) return std::nullopt;
    return block->GetValue(row % 64);
  }

  // Replaces the bits of the changed rows in `masks`, whose first element is word `first_word`, by
  // those of `match_rows(block, row_mask)`. It returns the rows of `row_mask` that pass, which are
  // the changed ones of `candidates`.
  template <typename MatchRows>
  void ReplaceMasks(size_t first_word, std::span<const uint64_t> candidates,
                    std::span<uint64_t> masks, MatchRows match_rows) const {
    for (size_t i = 0; i < masks.size(); ++i) {
      const ValueBlock* const block = candidates[i] != 0 ? FindBlock(first_word + i) : nullptr;
      if (block == nullptr) continue;
      masks[i] =
          (masks[i] & ~block->row_mask) | match_rows(*block, block->row_mask & candidates[i]);
    }
  }

  // Of an attribute.
  std::string_view name;
  // By word.
  const std::atomic<ValueBlock*>* newest_blocks = nullptr;
  uint64_t generation = 0;
  // The changed rows.
  size_t row_count = 0;
  // The stored values include earlier changes, so any of them may differ from that of MergedLists.
  bool is_reindexed = false;
};

struct RowChanges {
  // Returns null if the attribute has never changed.
  const ColumnChanges* FindAttribute(std::string_view name) const {
    const auto found = std::ranges::find(attributes, name, &ColumnChanges::name);
    return found != attributes.end() && found->DiffersFromBase() ? &*found : nullptr;
  }

  // Has only empty values. A deleted row is never restored.
  ColumnChanges deleted_rows;
  // Each value is a TagList.
  ColumnChanges tags;
  std::vector<ColumnChanges> attributes;
};

}  // namespace lockstep::index
