#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace lockstep::index::format1 {

// Caches, in 4 bits per row, whether a blocklist holds the rows of a segment. A query's candidates
// lie in few cells, so they share cache lines here, and not in the IdSet
// (journal/interface-costs.md). Each word names the set that it describes, so a new blocklist needs
// no invalidation, and queries with different ones may overlap. Thread-safe.
class BlockedRowCache {
 public:
  enum class RowState : uint8_t { kUnknown, kAllowed, kBlocked };

  BlockedRowCache() = default;
  explicit BlockedRowCache(size_t row_count);

  void PrefetchRow(size_t row) const { __builtin_prefetch(&GetWord(row)); }

  // `serial_number` is that of the blocklist's IdSet.
  RowState GetState(size_t row, uint32_t serial_number) const {
    return static_cast<RowState>((LoadWord(row, serial_number) >> GetShift(row)) & kStateMask);
  }

  // A concurrent call for a neighbouring row may leave either row unknown.
  void StoreState(size_t row, uint32_t serial_number, bool is_blocked) const {
    const auto state = static_cast<uint64_t>(is_blocked ? RowState::kBlocked : RowState::kAllowed);
    std::atomic_ref(GetWord(row))
        .store(LoadWord(row, serial_number) | state << GetShift(row), std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kRowsPerWord = 16;
  static constexpr uint64_t kStateMask = 3;
  static constexpr int kSerialNumberShift = 32;

  uint64_t& GetWord(size_t row) const { return words_.get()[row / kRowsPerWord]; }
  static size_t GetShift(size_t row) { return 2 * (row % kRowsPerWord); }

  // Returns a word of unknown rows if the stored one describes another set.
  uint64_t LoadWord(size_t row, uint32_t serial_number) const {
    const uint64_t word = std::atomic_ref(GetWord(row)).load(std::memory_order_relaxed);
    return word >> kSerialNumberShift == serial_number
               ? word
               : uint64_t{serial_number} << kSerialNumberShift;
  }

  // The high half is the serial number of an IdSet, and the low half has a RowState per row.
  std::shared_ptr<uint64_t[]> words_;
};

}  // namespace lockstep::index::format1
