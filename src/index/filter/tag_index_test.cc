#include "index/filter/tag_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "index/filter/filter_matcher.h"
#include "index/filter/passing_rows.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr size_t kRowCount = 1000;

TEST(TagIndexTest, NormalizedNameFindsUnnormalizedStoredSpellings) {
  std::vector<TestItem> items = MakeGaussianItems(4, 1, 1);
  items[0].tags = {"café"};
  items[1].tags = {"cafe\u0301"};
  items[2].tags = {"\ufeffcafé"};
  const TestSegment shard = BuildTestSegment({.dimension = 1}, items);
  const TagFilter required = {.all_of = {"café"}};
  const TagFilter forbidden = {.none_of = {"café"}};
  std::vector<uint64_t> bitmap;
  EXPECT_EQ(FindPassingRows(*shard.segment, &required, bitmap), 3);
  EXPECT_EQ(FindPassingRows(*shard.segment, &forbidden, bitmap), 1);
}

TEST(TagIndexTest, FindsThePassingRowsOfRandomFilters) {
  // Each row has a tag below 10, which is stored as a bitmap, and an even one that is not.
  std::vector<TestItem> items = MakeGaussianItems(kRowCount, 1, 1);
  for (TestItem& item : items) {
    item.tags = {std::to_string(item.id % 7), std::to_string(10 + 2 * (item.id % 200))};
  }
  const TestSegment shard = BuildTestSegment({.dimension = 1}, items);
  std::vector<uint64_t> scratch;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_tags = [&](size_t max_count) {
      std::vector<std::string> tags(random() % 2 == 0 ? 0 : 1 + random() % max_count);
      for (std::string& tag : tags) tag = std::to_string(random() % (random() % 4 == 0 ? 10 : 999));
      if (random() % 2 == 0) std::ranges::sort(tags);
      return tags;
    };
    const size_t max_count = seed % 2 == 0 ? 1 : 100;
    const TagFilter filter = {draw_tags(1), draw_tags(max_count), draw_tags(max_count / 20 + 1)};
    std::vector<uint64_t> expected((kRowCount + 63) / 64);
    size_t expected_count = 0;
    for (size_t row = 0; row < kRowCount; ++row) {
      if (!PassesFilter(items[shard.segment->GetIds()[row]], filter)) continue;
      expected[row / 64] |= uint64_t{1} << (row % 64);
      ++expected_count;
    }
    ASSERT_EQ(FindPassingRows(*shard.segment, &filter, scratch), expected_count) << "seed " << seed;
    ASSERT_EQ(scratch, expected) << "seed " << seed;

    FilterMatcher matcher;
    matcher.StartFilter(shard.segment->GetFilterIndex(), &filter);
    ASSERT_GE(matcher.GetMaxPassingCount(), expected_count) << "seed " << seed;
    for (int i = 0; i < 10; ++i) {
      const size_t first_word = random() % (expected.size() - 1);
      std::vector<uint64_t> masks(2);
      matcher.FillMasks(first_word, masks);
      ASSERT_EQ(masks, std::vector({expected[first_word], expected[first_word + 1]}))
          << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace lockstep::index
