#include "index/filter/blocked_row_cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "index/filter/id_set.h"

namespace lockstep::index {
namespace {

using RowState = BlockedRowCache::RowState;

RowState GetExpectedState(size_t row, size_t divisor) {
  return row % divisor == 0 ? RowState::kBlocked : RowState::kAllowed;
}

TEST(BlockedRowCacheTest, KeepsStatesUntilTheSetChanges) {
  for (const size_t row_count : {1, 15, 16, 17, 100}) {
    const BlockedRowCache cache(row_count);
    for (const size_t divisor : {3, 1, 7}) {
      // Every set has the same address.
      const IdSet blocked_ids({});
      for (size_t row = 0; row < row_count; ++row) {
        ASSERT_EQ(cache.GetState(row, blocked_ids.GetSerialNumber()), RowState::kUnknown)
            << "row " << row;
        cache.StoreState(row, blocked_ids.GetSerialNumber(), row % divisor == 0);
      }
      for (size_t row = 0; row < row_count; ++row) {
        ASSERT_EQ(cache.GetState(row, blocked_ids.GetSerialNumber()),
                  GetExpectedState(row, divisor))
            << "row " << row;
      }
    }
  }
}

TEST(BlockedRowCacheTest, KeepsTheStatesOfCachesInSharedPagesApart) {
  // A page holds 4,194,304 rows.
  const std::vector<size_t> row_counts = {16, 17, 3'000'000, 3'000'000, 5'000'000, 1, 100};
  const std::vector<BlockedRowCache> caches(row_counts.begin(), row_counts.end());
  for (size_t i = 0; i < caches.size(); ++i) {
    for (size_t row = 0; row < row_counts[i]; ++row) {
      ASSERT_EQ(caches[i].GetState(row, 1), RowState::kUnknown) << "cache " << i << ", row " << row;
      caches[i].StoreState(row, 1, true);
    }
  }
}

TEST(BlockedRowCacheTest, NeverReturnsTheStateOfAConcurrentSet) {
  constexpr size_t kRowCount = 40;
  const BlockedRowCache cache(kRowCount);
  std::vector<std::jthread> threads;
  for (const size_t divisor : {2, 3, 5}) {
    threads.emplace_back([&cache, divisor] {
      const IdSet blocked_ids({});
      for (size_t step = 0; step < 200'000; ++step) {
        const size_t row = step % kRowCount;
        cache.StoreState(row, blocked_ids.GetSerialNumber(), row % divisor == 0);
        const RowState state = cache.GetState(row / 2, blocked_ids.GetSerialNumber());
        ASSERT_TRUE(state == RowState::kUnknown || state == GetExpectedState(row / 2, divisor));
      }
    });
  }
}

}  // namespace
}  // namespace lockstep::index
