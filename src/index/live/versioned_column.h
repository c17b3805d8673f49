#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "index/live/change_memory.h"
#include "index/live/row_changes.h"

namespace lockstep::index {

// Writes the blocks that a ColumnChanges reads. Not thread-safe, but readers of earlier generations
// may run concurrently.
class VersionedColumn {
 public:
  // With `has_numbers`, most values are empty or have kNumberBytes. `changes` and `memory` outlive
  // the column, which keeps `changes` at its newest values.
  VersionedColumn(size_t max_row_count, bool has_numbers, ColumnChanges& changes,
                  ChangeMemory& memory);
  VersionedColumn(const VersionedColumn&) = delete;
  VersionedColumn& operator=(const VersionedColumn&) = delete;
  ~VersionedColumn();

  // `generation` has no reader yet, and never decreases. Copies at most one block.
  void SetValue(size_t row, std::string_view value, uint64_t generation);
  // Without the superseded blocks.
  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  void AddBytes(int64_t size_bytes);
  ValueBlock& GetWritableBlock(size_t word, uint64_t generation);

  size_t word_count_;
  bool has_numbers_;
  ColumnChanges& changes_;
  ChangeMemory& memory_;
  int64_t size_bytes_ = 0;
  // Owns the blocks. Empty until the first change.
  std::vector<std::atomic<ValueBlock*>> newest_blocks_;
};

}  // namespace lockstep::index
