#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "index/filter/persistent_set.h"

namespace lockstep::index {

// A large set of ids that is asked mostly for ids outside it. A Bloom filter in one huge page
// answers those lookups without a page walk (journal/interface-costs.md). Immutable.
class IdSet {
 public:
  explicit IdSet(std::span<const uint64_t> ids = {});

  // Returns this set with `added_ids` and then without `removed_ids`. The amortized time and memory
  // are proportional to the sizes of the two lists. One thread at a time may call it.
  IdSet ApplyChanges(std::span<const uint64_t> added_ids,
                     std::span<const uint64_t> removed_ids) const;

  bool ContainsId(uint64_t id) const { return FindIds({&id, 1}) != 0; }
  // Returns a mask with bit i set if the set holds `ids[i]`. Takes at most 32 ids.
  uint32_t FindIds(std::span<const uint64_t> ids) const;

  const PersistentSet<uint64_t>& GetIds() const { return ids_; }
  size_t GetSize() const { return ids_.GetSize(); }
  // Positive. Two sets of this process with the same number are equal.
  uint32_t GetSerialNumber() const { return serial_number_; }

 private:
  struct BloomFilter;

  void ChangeIds(std::span<const uint64_t> added_ids, std::span<const uint64_t> removed_ids);

  uint32_t serial_number_ = 0;
  PersistentSet<uint64_t> ids_;
  // Shared with the sets that derive from this one. Their ids only add false positives.
  std::shared_ptr<BloomFilter> filter_;
};

}  // namespace lockstep::index
