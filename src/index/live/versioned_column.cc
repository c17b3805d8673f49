#include "index/live/versioned_column.h"

#include <memory>

#include "index/filter/bitmap.h"

namespace lockstep::index {
namespace {

// Each superseded block keeps its capacity for seconds, so a block grows by only this part.
constexpr size_t kBytesPerSpareByte = 8;

// Replaces `old_size` bytes at `offset`, and keeps the capacity below twice the size.
void ReplaceBytes(std::string& bytes, size_t offset, size_t old_size, std::string_view value) {
  const size_t size = bytes.size() - old_size + value.size();
  if (size <= bytes.capacity() && (value.size() >= old_size || 2 * size >= bytes.capacity())) {
    bytes.replace(offset, old_size, value);
    return;
  }
  std::string result;
  result.reserve(size + (size / kBytesPerSpareByte));
  result.append(bytes, 0, offset).append(value).append(bytes, offset + old_size);
  bytes.swap(result);
}

}  // namespace

VersionedColumn::VersionedColumn(size_t max_row_count, bool has_numbers, ColumnChanges& changes,
                                 ChangeMemory& memory)
    : word_count_(GetWordCount(max_row_count)),
      has_numbers_(has_numbers),
      changes_(changes),
      memory_(memory) {
  changes_.generation = UINT64_MAX;
}

VersionedColumn::~VersionedColumn() {
  for (const std::atomic<ValueBlock*>& pointer : newest_blocks_)
    std::default_delete<ValueBlock>()(pointer.load(std::memory_order_relaxed));
  memory_.AddBytes(-size_bytes_);
}

void VersionedColumn::AddBytes(int64_t size_bytes) {
  size_bytes_ += size_bytes;
  memory_.AddBytes(size_bytes);
}

ValueBlock& VersionedColumn::GetWritableBlock(size_t word, uint64_t generation) {
  if (newest_blocks_.empty()) {
    newest_blocks_ = std::vector<std::atomic<ValueBlock*>>(word_count_);
    changes_.newest_blocks = newest_blocks_.data();
    AddBytes(static_cast<int64_t>(std::span(newest_blocks_).size_bytes()));
  }
  ValueBlock* const previous = newest_blocks_[word].load(std::memory_order_relaxed);
  // Readers pass over this block, and read only its generation and its predecessor.
  if (previous != nullptr && previous->generation == generation) return *previous;
  auto* const block = previous != nullptr ? new ValueBlock(*previous) : new ValueBlock;
  if (previous == nullptr && !has_numbers_) block->offsets = {0};
  block->generation = generation;
  block->previous = previous;
  AddBytes(static_cast<int64_t>(GetBlockMemoryBytes(*block)));
  newest_blocks_[word].store(block, std::memory_order_release);
  if (previous != nullptr) {
    size_bytes_ -= static_cast<int64_t>(GetBlockMemoryBytes(*previous));
    memory_.RetireBlock(std::unique_ptr<ValueBlock>(previous), generation);
  }
  return *block;
}

void VersionedColumn::SetValue(size_t row, std::string_view value, uint64_t generation) {
  ValueBlock& block = GetWritableBlock(row / 64, generation);
  const uint64_t old_memory_bytes = GetBlockMemoryBytes(block);
  const uint64_t bit = uint64_t{1} << row % 64;
  const size_t index = block.GetValueIndex(row % 64);
  const size_t old_size = block.GetValue(row % 64).size();
  if (block.offsets.empty() && !value.empty() && value.size() != kNumberBytes) {
    for (size_t offset = 0; offset <= block.bytes.size(); offset += kNumberBytes) {
      block.offsets.push_back(offset);
    }
  }
  ReplaceBytes(block.bytes, block.GetOffset(index), old_size, value);
  if (!block.offsets.empty()) {
    std::vector<uint32_t>& offsets = block.offsets;
    const auto next_index = static_cast<ptrdiff_t>(index + 1);
    if (old_size == 0) offsets.insert(offsets.begin() + next_index, offsets[index]);
    for (uint32_t& offset : std::span(offsets).subspan(index + 1)) {
      offset += value.size() - old_size;
    }
    if (value.empty()) offsets.erase(offsets.begin() + next_index);
  }
  changes_.row_count += (block.row_mask & bit) == 0 ? 1 : 0;
  block.row_mask |= bit;
  block.value_mask = value.empty() ? block.value_mask & ~bit : block.value_mask | bit;
  AddBytes(static_cast<int64_t>(GetBlockMemoryBytes(block) - old_memory_bytes));
}

}  // namespace lockstep::index
