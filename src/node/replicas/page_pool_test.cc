#include "node/replicas/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "common/process.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kNegligibleRate = 1024;

PageBuffer AllocateFilledBuffer(PagePool& pool, size_t size_bytes, std::byte value) {
  PageBuffer buffer = pool.AllocateBuffer(size_bytes).value();
  std::ranges::fill(buffer.GetBytes(), value);
  return buffer;
}

bool IsResident(std::byte* address) {
  unsigned char state = 0;
  return mincore(address, 1, &state) == 0 && (state & 1) != 0;
}

TEST(PagePoolTest, JoinsThePagesOfSeveralBuffers) {
  PagePool pool(kNegligibleRate);
  PageBuffer first = AllocateFilledBuffer(pool, 2 * kHugePageBytes + 5, std::byte{1});
  PageBuffer second = AllocateFilledBuffer(pool, kHugePageBytes, std::byte{2});
  pool.RecycleBuffer(std::move(first));
  pool.RecycleBuffer(std::move(second));
  EXPECT_EQ(pool.GetSpareBytes(), 3 * kHugePageBytes);

  PageBuffer joined = pool.AllocateBuffer(4 * kHugePageBytes + 7).value();
  const std::span<std::byte> bytes = joined.GetBytes();
  EXPECT_EQ(pool.GetSpareBytes(), 0);
  EXPECT_TRUE(IsResident(&bytes[0]));
  EXPECT_TRUE(IsResident(&bytes[2 * kHugePageBytes]));
  EXPECT_FALSE(IsResident(&bytes[3 * kHugePageBytes]));
  std::ranges::fill(bytes, std::byte{3});
  EXPECT_EQ(std::ranges::count(bytes, std::byte{3}), 4 * kHugePageBytes + 7);
}

TEST(PagePoolTest, AllocationLowersTheSpareBytesByAtLeastItsSize) {
  PagePool pool(kNegligibleRate);
  pool.RecycleBuffer(AllocateFilledBuffer(pool, 4 * kHugePageBytes, std::byte{1}));
  const PageBuffer large = AllocateFilledBuffer(pool, kHugePageBytes + 1, std::byte{2});
  EXPECT_EQ(pool.GetSpareBytes(), 2 * kHugePageBytes);
  const PageBuffer small = AllocateFilledBuffer(pool, 1, std::byte{3});
  EXPECT_EQ(pool.GetSpareBytes(), kHugePageBytes);
  EXPECT_EQ(std::ranges::count(large.GetBytes(), std::byte{2}), kHugePageBytes + 1);
}

TEST(PagePoolTest, ZeroedBufferTouchesOnlyItsReusedPages) {
  PagePool pool(kNegligibleRate);
  pool.RecycleBuffer(AllocateFilledBuffer(pool, 2 * kHugePageBytes, std::byte{1}));
  PageBuffer buffer = pool.AllocateZeroedBuffer(4 * kHugePageBytes).value();
  EXPECT_FALSE(IsResident(&buffer.GetBytes()[2 * kHugePageBytes]));
  EXPECT_EQ(std::ranges::count(buffer.GetBytes(), std::byte{0}), 4 * kHugePageBytes);
}

TEST(PagePoolTest, ReleasesUnusedPages) {
  PagePool pool(/*release_bytes_per_second=*/1 << 30);
  pool.RecycleBuffer(AllocateFilledBuffer(pool, 4 * kHugePageBytes, std::byte{1}));
  const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
  while (pool.GetSpareBytes() > 0 && Clock::now() < deadline) {
    SleepFor(std::chrono::milliseconds(1), {});
  }
  EXPECT_EQ(pool.GetSpareBytes(), 0);
}

}  // namespace
}  // namespace lockstep::node
