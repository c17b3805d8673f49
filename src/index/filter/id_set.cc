#include "index/filter/id_set.h"

#include <atomic>
#include <bit>

#include "common/page_buffer.h"

namespace lockstep::index {
namespace {

// With three bits per id, about 1% of the absent ids pass the filter.
constexpr size_t kIdsPerWord = 4;

uint64_t HashId(uint64_t id) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  id *= kMultiplier;
  return (id ^ (id >> 32)) * kMultiplier;
}

uint64_t GetFilterBits(uint64_t hash) {
  const auto get_bit = [hash](int shift) { return uint64_t{1} << ((hash >> shift) & 63); };
  return get_bit(14) | get_bit(20) | get_bit(26);
}

uint32_t AllocateSerialNumber() {
  static std::atomic<uint32_t> last_number = 0;
  const uint32_t number = ++last_number;
  LOCKSTEP_CHECK(number != 0);
  return number;
}

}  // namespace

struct IdSet::BloomFilter {
  explicit BloomFilter(size_t id_count)
      : word_count(std::bit_ceil(id_count / kIdsPerWord + 1)),
        memory(PageBuffer::Allocate(word_count * sizeof(uint64_t)).value()) {}

  uint64_t& GetWord(uint64_t hash) {
    return reinterpret_cast<uint64_t*>(memory.GetBytes().data())[(hash >> 32) & (word_count - 1)];
  }
  void AddId(uint64_t id) {
    std::atomic_ref(GetWord(HashId(id)))
        .fetch_or(GetFilterBits(HashId(id)), std::memory_order_relaxed);
    ++added_count;
  }

  // A power of two.
  const size_t word_count;
  PageBuffer memory;
  size_t added_count = 0;
};

IdSet::IdSet(std::span<const uint64_t> ids)
    : serial_number_(AllocateSerialNumber()), filter_(std::make_shared<BloomFilter>(ids.size())) {
  ChangeIds(ids, {});
}

IdSet IdSet::ApplyChanges(std::span<const uint64_t> added_ids,
                          std::span<const uint64_t> removed_ids) const {
  IdSet result = *this;
  result.ChangeIds(added_ids, removed_ids);
  return result;
}

void IdSet::ChangeIds(std::span<const uint64_t> added_ids, std::span<const uint64_t> removed_ids) {
  // The filter is rebuilt at 1.5 times its nominal load, so that at least a third of the ids of a
  // rebuild have been added since the last one.
  const bool rebuilds_filter =
      filter_->added_count + added_ids.size() > filter_->word_count * kIdsPerWord * 3 / 2;
  bool has_changed = false;
  for (const uint64_t id : added_ids) {
    if (!ids_.SetMembership(id, true)) continue;
    has_changed = true;
    if (!rebuilds_filter) filter_->AddId(id);
  }
  for (const uint64_t id : removed_ids) has_changed |= ids_.SetMembership(id, false);
  if (has_changed) serial_number_ = AllocateSerialNumber();
  if (!rebuilds_filter) return;
  filter_ = std::make_shared<BloomFilter>(ids_.GetSize());
  ids_.VisitElements([&](uint64_t id) { filter_->AddId(id); });
}

uint32_t IdSet::FindIds(std::span<const uint64_t> ids) const {
  BloomFilter& filter = *filter_;
  for (const uint64_t id : ids) __builtin_prefetch(&filter.GetWord(HashId(id)));
  // No branch depends on a filter word, so the cache misses overlap.
  uint32_t passed = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    const uint64_t hash = HashId(ids[i]);
    const uint64_t word = std::atomic_ref(filter.GetWord(hash)).load(std::memory_order_relaxed);
    passed |= uint32_t{(~word & GetFilterBits(hash)) == 0} << i;
  }
  uint32_t found = 0;
  for (; passed != 0; passed &= passed - 1) {
    const int i = std::countr_zero(passed);
    found |= uint32_t{ids_.ContainsElement(ids[i])} << i;
  }
  return found;
}

}  // namespace lockstep::index
