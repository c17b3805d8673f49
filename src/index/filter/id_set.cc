#include "index/filter/id_set.h"

#include <atomic>
#include <bit>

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

IdSet::IdSet(std::span<const uint64_t> ids)
    : serial_number_(AllocateSerialNumber()), ids_(ids.begin(), ids.end()) {
  const size_t word_count = std::bit_ceil(ids.size() / kIdsPerWord);
  filter_memory_ = PageBuffer::Allocate(word_count * sizeof(uint64_t)).value();
  filter_words_ = {reinterpret_cast<uint64_t*>(filter_memory_.GetBytes().data()), word_count};
  for (const uint64_t id : ids) GetFilterWord(HashId(id)) |= GetFilterBits(HashId(id));
}

uint32_t IdSet::FindIds(std::span<const uint64_t> ids) const {
  for (const uint64_t id : ids) __builtin_prefetch(&GetFilterWord(HashId(id)));
  // No branch depends on a filter word, so the cache misses overlap.
  uint32_t passed = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    const uint64_t hash = HashId(ids[i]);
    passed |= uint32_t{(~GetFilterWord(hash) & GetFilterBits(hash)) == 0} << i;
  }
  uint32_t found = 0;
  for (; passed != 0; passed &= passed - 1) {
    const int i = std::countr_zero(passed);
    found |= uint32_t{ids_.contains(ids[i])} << i;
  }
  return found;
}

uint64_t& IdSet::GetFilterWord(uint64_t hash) const {
  return filter_words_[(hash >> 32) & (filter_words_.size() - 1)];
}

}  // namespace lockstep::index
