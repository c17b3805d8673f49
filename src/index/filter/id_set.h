#pragma once

#include <cstdint>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "common/page_buffer.h"

namespace lockstep::index {

// A large set of ids that is asked mostly for ids outside it. A Bloom filter in one huge page
// answers those lookups without a page walk (journal/interface-costs.md). Immutable.
class IdSet {
 public:
  explicit IdSet(std::span<const uint64_t> ids);

  // Returns a mask with bit i set if the set holds `ids[i]`. Takes at most 32 ids.
  uint32_t FindIds(std::span<const uint64_t> ids) const;

  const absl::flat_hash_set<uint64_t>& GetIds() const { return ids_; }
  // Positive, and unique among the sets of this process.
  uint32_t GetSerialNumber() const { return serial_number_; }

 private:
  uint64_t& GetFilterWord(uint64_t hash) const;

  uint32_t serial_number_;
  absl::flat_hash_set<uint64_t> ids_;
  PageBuffer filter_memory_;
  // The size is a power of two.
  std::span<uint64_t> filter_words_;
};

}  // namespace lockstep::index
