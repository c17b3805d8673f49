#include "index/segment/partial_segment.h"

#include <numeric>

#include "common/testing/assertions.h"
#include "index/segment/segment_builder.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

// Rows of this dimension cross the blocks that the checksums cover.
constexpr uint32_t kDimension = 100;
constexpr size_t kRowCount = 10'000;

class PartialSegmentTest : public testing::Test {
 protected:
  void BuildFile(bool has_vector_checksums) {
    std::vector<uint64_t> ids(kRowCount);
    std::iota(ids.begin(), ids.end(), 0);
    const std::vector<float> values = MakeGaussianVector(kRowCount * kDimension, 1);
    file_ = BuildSegment({.schema = {.dimension = kDimension},
                          .ids = ids,
                          .vectors = {values, kDimension},
                          .has_vector_checksums = has_vector_checksums})
                .value();
    whole_ = Segment::Open(file_.GetBytes()).value();
  }

  absl::StatusOr<PartialSegment> OpenPartially() {
    const auto fill_range = [this](uint64_t offset, std::span<std::byte> output) {
      std::ranges::copy(file_.GetBytes().subspan(offset, output.size()), output.begin());
      read_bytes_ += output.size();
      return absl::OkStatus();
    };
    return PartialSegment::Open(fill_range, file_.GetBytes().size());
  }

  void FlipBit(const void* address) {
    *const_cast<std::byte*>(static_cast<const std::byte*>(address)) ^= std::byte{1};
  }

  const std::vector<uint32_t> rows_ = {0, 40, kRowCount - 1};
  PageBuffer file_;
  std::unique_ptr<Segment> whole_;
  uint64_t read_bytes_ = 0;
};

TEST_F(PartialSegmentTest, ReadsOnlyTheBlocksOfItsRowsIfTheyHaveChecksums) {
  for (const bool has_checksums : {true, false}) {
    BuildFile(has_checksums);
    PartialSegment partial = OpenPartially().value();
    ASSERT_OK(partial.LoadVectors(rows_));
    for (const uint32_t row : rows_) {
      EXPECT_EQ(partial.GetSegment().FindRow(whole_->GetIds()[row]), row);
      EXPECT_EQ(partial.GetSegment().GetVector(row), whole_->GetVector(row));
    }
    EXPECT_EQ(read_bytes_ < file_.GetBytes().size() / 20, has_checksums);
  }
}

TEST_F(PartialSegmentTest, DetectsDamageInWhatItReads) {
  for (const bool has_checksums : {true, false}) {
    BuildFile(has_checksums);
    FlipBit(&whole_->GetVectorBytes(40).back());
    EXPECT_TRUE(absl::IsDataLoss(OpenPartially().value().LoadVectors(rows_)));
    FlipBit(&whole_->GetIds().back());
    EXPECT_TRUE(absl::IsDataLoss(OpenPartially().status()));
  }
}

}  // namespace
}  // namespace lockstep::index
