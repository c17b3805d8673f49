#include "index/filter/id_set.h"

#include <gtest/gtest.h>

#include <vector>

namespace lockstep::index {
namespace {

TEST(IdSetTest, FindsExactlyItsIds) {
  for (const uint64_t id_count : {0, 1, 5, 100'000}) {
    for (const uint64_t stride : {uint64_t{1}, uint64_t{1} << 44}) {
      std::vector<uint64_t> ids(id_count);
      for (uint64_t index = 0; index < id_count; ++index) ids[index] = 2 * index * stride;
      const IdSet id_set(ids);
      std::vector<uint64_t> batch(32);
      for (uint64_t first = 0; first < 2 * id_count + 64; first += batch.size()) {
        uint32_t expected = 0;
        for (uint64_t i = 0; i < batch.size(); ++i) {
          batch[i] = (first + i) * stride;
          expected |= uint32_t{i % 2 == 0 && first + i < 2 * id_count} << i;
        }
        ASSERT_EQ(id_set.FindIds(batch), expected) << id_count << " ids, stride " << stride;
      }
    }
  }
}

TEST(IdSetTest, LeavesEarlierSetsUnchanged) {
  constexpr uint64_t kSetCount = 300;
  // Set n holds the ids from n / 2 to n - 1.
  std::vector<IdSet> sets(1);
  for (uint64_t id = 0; id + 1 < kSetCount; ++id) {
    const uint64_t removed_id = id / 2;
    sets.push_back(sets.back().ApplyChanges({&id, 1}, {&removed_id, id % 2}));
  }
  for (uint64_t index = 0; index < kSetCount; ++index) {
    ASSERT_EQ(sets[index].GetSize(), index - index / 2);
    for (uint64_t id = 0; id < kSetCount; ++id) {
      ASSERT_EQ(sets[index].ContainsId(id), id >= index / 2 && id < index) << index << " " << id;
    }
  }
  EXPECT_NE(sets[1].GetSerialNumber(), sets[2].GetSerialNumber());
}

}  // namespace
}  // namespace lockstep::index
