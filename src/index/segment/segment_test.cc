#include "index/segment/segment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "common/digest.h"
#include "common/testing/assertions.h"
#include "index/segment/segment_builder.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

using ::testing::ElementsAreArray;

constexpr Schema kSchema = {.metric = Metric::kCosine, .dimension = 3};
constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

// Has ties in norm, ids above 2^63, a tag stored as a bitmap, and one stored as a list.
std::vector<TestItem> MakeItems() {
  std::vector<TestItem> items;
  for (uint64_t i = 0; i < 70; ++i) {
    const auto value = static_cast<float>(i % 50);
    items.push_back({.id = ~uint64_t{0} - 2 * i, .vector = {value, 1 - value / 8, 3}});
    if (i % 2 == 0) items.back().tags = {"frequent", "frequent"};
  }
  items[9].tags = {"rare"};
  return items;
}

TEST(SegmentTest, ReturnsWhatWasBuilt) {
  const std::vector<TestItem> items = MakeItems();
  const TestSegment shard = BuildTestSegment(kSchema, items, 5);
  EXPECT_EQ(shard.segment->GetSchema(), kSchema);
  EXPECT_EQ(shard.segment->GetShard(), 5);
  EXPECT_EQ(shard.segment->GetRowCount(), items.size());
  for (const TestItem& item : items) {
    const std::optional<size_t> row = shard.segment->FindRow(item.id);
    ASSERT_TRUE(row.has_value());
    EXPECT_EQ(shard.segment->GetIds()[*row], item.id);
    EXPECT_THAT(shard.segment->GetVector(*row), ElementsAreArray(item.vector));
    EXPECT_EQ(shard.segment->FindRow(item.id - 1), std::nullopt);
  }
}

TEST(SegmentTest, EmptySegmentsDifferByShard) {
  const TestSegment shard = BuildTestSegment(kSchema, {}, 0);
  EXPECT_EQ(shard.segment->GetRowCount(), 0);
  EXPECT_EQ(shard.segment->FindRow(0), std::nullopt);
  EXPECT_NE(shard.bytes.GetStringView(), BuildTestSegment(kSchema, {}, 1).bytes.GetStringView());
  EXPECT_OK(BuildSegment({.schema = kSchema}));
}

// A change of this digest changes the name of every segment, and may need a new format version.
TEST(SegmentTest, BytesAreFixedWhateverTheRowOrder) {
  std::vector<TestItem> items = MakeItems();
  const std::string digest = ComputeDigest(BuildTestSegment(kSchema, items).bytes.GetStringView());
  EXPECT_EQ(digest, "cf56f4e061a679a3c1a83944a37a0db54531a275ad4ff086c62e7a1d7d09fefc");
  std::ranges::reverse(items);
  EXPECT_EQ(ComputeDigest(BuildTestSegment(kSchema, items).bytes.GetStringView()), digest);
}

TEST(SegmentTest, BuilderRefusesBadInput) {
  const auto build = [](std::vector<uint64_t> ids, std::vector<float> values, const RowTags& tags) {
    return BuildSegment(
        {.schema = {.dimension = 1}, .ids = ids, .vectors = {values, 1}, .tags = &tags});
  };
  EXPECT_THAT(build({7, 7}, {1, 2}, {}), HasError(kInvalid, "duplicate id 7"));
  EXPECT_THAT(build({7, 8}, {1, NAN}, {}),
              HasError(kInvalid, "id 8: the vector has the non-finite"));
  EXPECT_THAT(build({7, 8}, {1}, {}), HasError(kInvalid, "not the vectors of 2 ids"));
  EXPECT_THAT(build({7}, {1}, {{"a"}, {0, 2}, {0}}), HasError(kInvalid, "tag offsets"));
  EXPECT_THAT(build({7}, {1}, {{"a"}, {0, 1}, {1}}), HasError(kInvalid, "tag name index 1"));
  EXPECT_THAT(BuildSegment({.schema = {.dimension = 4097}}), HasError(kInvalid, "dimension 4097"));
}

TEST(SegmentTest, DetectsEveryChangedByteAndTruncation) {
  TestSegment shard = BuildTestSegment(kSchema, MakeItems());
  const std::span<std::byte> bytes = shard.bytes.GetBytes();
  for (size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] ^= std::byte{1};
    ASSERT_EQ(Segment::Open(bytes).status().code(), kDataLoss) << "byte " << i;
    bytes[i] ^= std::byte{1};
    ASSERT_EQ(Segment::Open(bytes.first(i)).status().code(), kDataLoss) << "size " << i;
  }
  EXPECT_THAT(Segment::Open(bytes.subspan(8)), HasError(kInvalid, "not aligned"));
}

// Overwrites 4 bytes at `offset` in the file or in the section `kind`, and corrects the checksums.
absl::Status OpenWithChange(std::optional<SectionKind> kind, size_t offset, uint32_t value) {
  TestSegment shard = BuildTestSegment(kSchema, MakeItems());
  const std::span<std::byte> bytes = shard.bytes.GetBytes();
  if (kind) offset += SegmentFile::Parse(bytes)->GetArray<std::byte>(*kind)->data() - bytes.data();
  std::memcpy(&bytes[offset], &value, sizeof(value));
  UpdateChecksums(bytes);
  return Segment::Open(bytes).status();
}

TEST(SegmentTest, NamesEachInconsistency) {
  struct Change {
    std::optional<SectionKind> kind;
    size_t offset;
    uint32_t value;
    std::string message;
  };
  constexpr uint32_t kNanHighBits = 0x7ff80000;
  const std::vector<Change> changes = {
      {{}, 0, 0, "magic number"},
      {{}, 16, 2, "format version 2"},
      {{}, 20, 1000, "table of 1000 sections"},
      {{}, 24, 64, "header states 64"},
      {{}, 32, 3, "unknown metric 3"},
      {{}, 36, 9, "unknown index type 9"},
      {{}, 40, 0, "dimension 0"},
      {{}, 48, 71, "section 1 has 560 bytes, expected 568"},
      {{}, 64, 999, "no section 16"},
      {{}, 72, 0, "has offset 0"},
      {{}, 80, 1 << 30, "bytes ends after the segment"},
      {SectionKind::kRowsById, 0, 70, "lists row 70"},
      {SectionKind::kIds, 4, 0, "not ascending"},
      {SectionKind::kTagEntries, 0, 100, "name of tag 0 ends"},
      {SectionKind::kTagEntries, 8, 1, "rows of tag 0 end"},
      {SectionKind::kTagEntries, 32, 1, "rows of tag 1 end"},
      {SectionKind::kTagEntries, 20, 71, "tag 0 has 71 of 70 rows"},
      {SectionKind::kTagBitmaps, 12, 1, "tag 0 has a bit beyond the row count 70"},
      {SectionKind::kTagNames, 0, 'z', "not in ascending order"},
      {SectionKind::kTagRows, 0, 70, "a tag lists row 70"},
      {SectionKind::kExactCenter, 4, kNanHighBits, "center has the value nan"},
      {SectionKind::kExactTileBounds, 36, kNanHighBits, "bounds of tile 1"}};
  for (const Change& change : changes) {
    EXPECT_THAT(OpenWithChange(change.kind, change.offset, change.value),
                HasError(kDataLoss, change.message));
  }
}

}  // namespace
}  // namespace lockstep::index
