#pragma once

#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace lockstep::index {

// Caches, in 4 bits per row, whether a blocklist holds the rows of a segment or of merged lists. A
// query's candidates lie in few cells, so they share cache lines here, and not in the IdSet
// (journal/interface-costs.md). Each word names the set that it describes, so a new blocklist needs
// no invalidation, and queries with different ones may overlap. Thread-safe.
class BlockedRowCache {
 public:
  static constexpr size_t kRowsPerWord = 16;

  enum class RowState : uint8_t { kUnknown, kAllowed, kBlocked };

  BlockedRowCache() = default;
  explicit BlockedRowCache(size_t row_count);

  void PrefetchRow(size_t row) const { __builtin_prefetch(words_.get() + row / kRowsPerWord); }

  // One bit per row of a block of 16.
  struct BlockMasks {
    uint16_t known = 0;
    uint16_t blocked = 0;
  };

  // `serial_number` is that of the blocklist's IdSet.
  BlockMasks GetMasks(size_t block, uint32_t serial_number) const {
    const uint64_t word = std::atomic_ref(words_.get()[block]).load(std::memory_order_relaxed);
    if (word >> kSerialNumberShift != serial_number) return {};
    return std::bit_cast<BlockMasks>(static_cast<uint32_t>(word));
  }

  // Replaces the masks, so a concurrent call for the same block may leave the rows of either
  // unknown.
  void StoreMasks(size_t block, uint32_t serial_number, BlockMasks masks) const {
    std::atomic_ref(words_.get()[block])
        .store(uint64_t{serial_number} << kSerialNumberShift | std::bit_cast<uint32_t>(masks),
               std::memory_order_relaxed);
  }

  RowState GetState(size_t row, uint32_t serial_number) const {
    const BlockMasks masks = GetMasks(row / kRowsPerWord, serial_number);
    if ((masks.known & GetBit(row)) == 0) return RowState::kUnknown;
    return (masks.blocked & GetBit(row)) != 0 ? RowState::kBlocked : RowState::kAllowed;
  }

  void StoreState(size_t row, uint32_t serial_number, bool is_blocked) const {
    BlockMasks masks = GetMasks(row / kRowsPerWord, serial_number);
    masks.known |= GetBit(row);
    if (is_blocked) masks.blocked |= GetBit(row);
    StoreMasks(row / kRowsPerWord, serial_number, masks);
  }

 private:
  static constexpr int kSerialNumberShift = 32;

  static uint16_t GetBit(size_t row) { return 1U << (row % kRowsPerWord); }

  // The high half is the serial number of an IdSet, and the low half is BlockMasks.
  std::shared_ptr<uint64_t[]> words_;
};

}  // namespace lockstep::index
