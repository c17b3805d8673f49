#include "index/columns/columns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "index/columns/hit_record.h"
#include "index/columns/hit_values.h"
#include "index/columns/segment_columns.h"
#include "index/filter/filter_matcher.h"
#include "index/searcher.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr size_t kRowCount = 1000;

std::string GetPrice(uint64_t id) { return id % 9 == 0 ? "" : EncodeInteger(id * 7 % 300); }
std::string GetSeller(uint64_t id) { return std::string(id % 4, 's'); }

TestSegment BuildShop(uint64_t first_id, uint32_t shard) {
  const std::vector<TestItem> items = MakeGaussianItems(kRowCount, 2, first_id + 1, first_id);
  Columns columns = {ValueList(), {{"price", ValueType::kInt64}, {"seller", ValueType::kString}}};
  for (const TestItem& item : items) {
    columns.string_ids->AppendValue(std::to_string(item.id));
    columns.attributes[0].values.AppendValue(GetPrice(item.id));
    columns.attributes[1].values.AppendValue(GetSeller(item.id));
  }
  return BuildTestSegment({.dimension = 2}, items, shard, nullptr, &columns);
}

TEST(ColumnsTest, EncodingKeepsTheOrderAndTheValues) {
  std::string previous;
  for (const double value : {-HUGE_VAL, -1e300, -1.5, -5e-324, 0.0, 5e-324, 19.99, HUGE_VAL}) {
    const std::string bytes = EncodeFloat(value, ValueType::kFloat64);
    EXPECT_EQ(DecodeFloat(bytes), value);
    EXPECT_LT(std::exchange(previous, bytes), bytes);
  }
  previous.clear();
  for (const int64_t value : {INT64_MIN, -256L, -1L, 0L, 255L, INT64_MAX}) {
    EXPECT_EQ(DecodeInteger(EncodeInteger(value)), value);
    EXPECT_LT(std::exchange(previous, EncodeInteger(value)), EncodeInteger(value));
  }
  EXPECT_EQ(EncodeFloat(-0.0, ValueType::kFloat32), EncodeFloat(0.0, ValueType::kFloat32));
  EXPECT_EQ(DecodeFloat(EncodeFloat(19.99, ValueType::kFloat32)), 19.99F);
  EXPECT_EQ(DecodeFloat(EncodeFloat(19.99, ValueType::kFloat16)), 19.984375);
}

TEST(ColumnsTest, HashesOfStringIdsAreFixed) {
  EXPECT_EQ(HashStringId("0"), 0);
  EXPECT_EQ(HashStringId("9223372036854775807"), INT64_MAX);
  // The SHA-256 of "abc" starts with ba7816bf8f01cfea.
  EXPECT_EQ(HashStringId("abc"), 0xeacf018fbf1678b8);
  for (const char* text : {"07", "+7", "-7", "7.0", "9223372036854775808"}) {
    EXPECT_TRUE(IsHashedId(HashStringId(text))) << text;
  }
  const StringIdDigest first = DigestStringId("sku-15e0ef53a1924c3");
  const StringIdDigest second = DigestStringId("sku-5ea7f6c6abc1f5b");
  EXPECT_EQ(first.hash, second.hash);
  EXPECT_NE(first.check, second.check);
}

TEST(ColumnsTest, MasksOfAnyRangeOfRowsFollowTheValues) {
  const TestSegment shop = BuildShop(0, 0);
  const size_t word_count = GetWordCount(kRowCount);
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const int64_t min = static_cast<int64_t>(random() % 320) - 10;
    const int64_t max = min + static_cast<int64_t>(random() % (seed % 2 == 0 ? 10 : 300)) - 1;
    const std::string seller(1 + random() % 4, 's');
    TagFilter filter = {.ranges = {{"price", EncodeInteger(min), EncodeInteger(max)}},
                        .value_sets = {{"seller", {seller}, /*is_negated=*/true}}};
    ValueSet prices = {.attribute = "price", .is_negated = seed % 4 < 2};
    for (size_t count = 1 + random() % (seed % 5 == 0 ? 200 : 8); count > 0; --count) {
      prices.values.push_back(EncodeInteger(static_cast<int64_t>(random() % 320) - 10));
    }
    std::ranges::sort(prices.values);
    const bool has_prices = seed % 7 < 3;
    if (has_prices) filter.value_sets.push_back(prices);
    FilterMatcher matcher;
    matcher.StartFilter(shop.segment->GetFilterIndex(), &filter);
    const size_t first_word = seed % 3 == 0 ? 0 : random() % word_count;
    std::vector<uint64_t> masks(word_count - first_word);
    matcher.FillMasks(first_word, masks);
    EXPECT_LE(CountBits(masks), matcher.GetMaxPassingCount());
    for (size_t row = 64 * first_word; row < kRowCount; ++row) {
      const uint64_t id = shop.segment->GetIds()[row];
      const bool passes = GetPrice(id) >= EncodeInteger(min) &&
                          GetPrice(id) <= EncodeInteger(max) && GetSeller(id) != seller &&
                          (!has_prices || std::ranges::binary_search(prices.values, GetPrice(id)) !=
                                              prices.is_negated);
      ASSERT_EQ(HasBit(masks, row - 64 * first_word), passes) << "seed " << seed << ", id " << id;
    }
  }
}

TEST(ColumnsTest, MergedAttributeHasTheValuesOfItsSources) {
  const TestSegment first = BuildShop(0, 0);
  const TestSegment second = BuildShop(kRowCount, 1);
  // The rows interleave, and every third merged row has no source.
  std::array<std::vector<uint32_t>, 2> merged_rows;
  for (uint32_t row = 0; row < 2 * kRowCount; ++row) merged_rows[row % 2].push_back(row + row / 2);
  const std::array<MergeSource, 2> sources = {
      {{&first.segment->GetFilterIndex(), merged_rows[0]},
       {&second.segment->GetFilterIndex(), merged_rows[1]}}};
  const std::vector<Section> sections = MergeFilterIndexes(sources, 3 * kRowCount);
  std::vector<SectionSize> sizes(sections.size());
  std::ranges::transform(sections, sizes.begin(), [](const Section& section) {
    return SectionSize{section.kind, section.bytes.size()};
  });
  auto writer =
      SegmentFileWriter::Create({.schema = {.dimension = 1}, .row_count = 3 * kRowCount}, sizes)
          .value();
  for (size_t i = 0; i < sections.size(); ++i)
    std::ranges::copy(sections[i].bytes, writer.GetSectionBytes(i).begin());
  const PageBuffer bytes = writer.FinishFile();
  const FilterIndex merged =
      FilterIndex::Open(SegmentFile::Parse(bytes.GetBytes()).value()).value();
  for (size_t row = 0; row < kRowCount; ++row) {
    EXPECT_EQ(merged.attributes[0].GetValue(3 * row), GetPrice(first.segment->GetIds()[row]));
    EXPECT_EQ(merged.attributes[1].GetValue(3 * row + 1), GetSeller(second.segment->GetIds()[row]));
    EXPECT_EQ(merged.attributes[0].GetValue(3 * row + 2), "");
  }
}

TEST(ColumnsTest, HitsGetTheirValuesWithAndWithoutLocations) {
  const TestSegment first = BuildShop(0, 1);
  const TestSegment second = BuildShop(kRowCount, 1 + kLocationShardModulus);
  const std::vector<const Segment*> segments = {first.segment.get(), second.segment.get()};
  const std::vector<float> vector = {1, 2};
  const SearchQuery query = {.segments = segments, .vector = vector, .limit = 100};
  std::vector<Hit> hits = Searcher().Search({&query, 1}, nullptr).front()->hits;
  ASSERT_EQ(hits.size(), 100);
  for (size_t index = 0; index < hits.size(); ++index) {
    const Segment& segment = *segments[hits[index].id / kRowCount];
    EXPECT_EQ(segment.GetIds()[hits[index].location / kLocationShardModulus], hits[index].id);
    if (index % 2 == 0) hits[index].location = 0;
  }
  const std::string bytes =
      EncodeHitValues(segments, hits, true, std::vector<std::string_view>{"seller", "price"})
          .value_or("");
  std::string_view records = bytes;
  for (const Hit& hit : hits) {
    EXPECT_EQ(ConsumeField(records), std::to_string(hit.id));
    EXPECT_EQ(ConsumeField(records), GetSeller(hit.id));
    EXPECT_EQ(ConsumeField(records), GetPrice(hit.id));
  }
  EXPECT_EQ(ConsumeField(records), std::nullopt);
}

}  // namespace
}  // namespace lockstep::index
