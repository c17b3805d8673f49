#include "index/ivf/format/code_scanner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "index/kernels/score.h"
#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kRowCount = 2000;
constexpr float kNoThreshold = std::numeric_limits<float>::lowest();

// Random rows of one cell with their codes, and a random query.
class CodedCell {
 public:
  CodedCell(Metric metric, uint32_t dimension)
      : metric_(metric),
        centroid_(MakeGaussianVector(dimension, 1)),
        query_(MakeGaussianVector(dimension, 2)),
        blocks_(GetBlockCount(kRowCount) * GetBlockSizeBytes(dimension)),
        fine_codes_(kRowCount * GetFineCodeSizeBytes(dimension) + kFineCodePaddingBytes) {
    NormalizeVector(centroid_, centroid_);
    std::vector<TestItem> items = MakeGaussianItems(kRowCount, dimension, 3);
    std::vector<UncodedRow> rows;
    for (TestItem& item : items) {
      // Norms differ within a block.
      const RowTerms terms =
          metric == Metric::kL2 ? RowTerms() : RowTerms{1.0F + item.id % 3, item.vector[0]};
      scores_.push_back(kAlpha * terms.bias +
                        terms.norm * ComputeReferenceScore(metric, query_, item.vector));
      rows.push_back({item.vector, terms, centroid_});
    }
    for (size_t row = 0; row < kRowCount; row += kBlockRowCount) {
      EncodeBlock(metric, std::span(rows).subspan(row, kBlockRowCount),
                  blocks_.GetData() + row / kBlockRowCount * GetBlockSizeBytes(dimension),
                  &fine_codes_[row * GetFineCodeSizeBytes(dimension)]);
    }
  }

  // Returns the coarse and the fine keys of all rows but the first and the last.
  std::pair<Candidates, Candidates> ComputeKeys(InstructionSet instruction_set, float margin) {
    const float product = ComputeScore(Metric::kDot, query_, centroid_);
    const float square = ComputeScore(Metric::kDot, query_, query_);
    const float squared_distance = square - 2 * product + 1;
    const CellTerms terms =
        metric_ == Metric::kL2
            ? CellTerms{-squared_distance, 2 * (product - 1), 2 * std::sqrt(squared_distance)}
            : CellTerms{0, product, std::sqrt(square - product * product)};
    CodeScanner scanner(instruction_set);
    scanner.StartQuery(metric_, query_, kAlpha, margin, margin);
    std::pair<Candidates, Candidates> keys;
    const RowRange range = {blocks_.GetData(), 1, kRowCount - 1, terms};
    scanner.ScanBlocks({&range, 1}, kNoThreshold, keys.first);
    const uint8_t* const page = fine_codes_.data();
    scanner.RefineRows({&page, 1}, keys.first, kNoThreshold, keys.second);
    return keys;
  }

  double GetFractionBelowScore(const Candidates& candidates) const {
    double count = 0;
    for (size_t i = 0; i < candidates.count; ++i) {
      count += DecodeSortKey(candidates.keys[i]) < scores_[candidates.rows[i]] ? 1 : 0;
    }
    return count / static_cast<double>(candidates.count);
  }

 private:
  static constexpr float kAlpha = 0.7F;

  Metric metric_;
  std::vector<float> centroid_;
  std::vector<float> query_;
  std::vector<double> scores_;
  TableMemory<uint8_t> blocks_;
  std::vector<uint8_t> fine_codes_;
};

// A normal error exceeds one standard deviation for 16% of the rows, and two for 2.3%.
TEST(CodeScannerTest, EstimatesHaveTheStatedErrorsAndTheSameBitsOnEveryInstructionSet) {
  for (const Metric metric : {Metric::kDot, Metric::kL2}) {
    for (const uint32_t dimension : {32, 96, 128, 160, 1024}) {
      CodedCell cell(metric, dimension);
      for (const auto& [margin, min_fraction, max_fraction] :
           {std::tuple{1.0F, 0.08, 0.21}, {2.0F, 0.003, 0.05}}) {
        const auto [expected_coarse, expected_fine] =
            cell.ComputeKeys(InstructionSet::kPortable, margin);
        for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
          SCOPED_TRACE(fmt::format("{}, dimension {}, margin {}, {}", GetMetricName(metric),
                                   dimension, margin, GetInstructionSetName(instruction_set)));
          const auto [coarse, fine] = cell.ComputeKeys(instruction_set, margin);
          EXPECT_TRUE(std::ranges::equal(coarse.GetKeys(), expected_coarse.GetKeys()));
          EXPECT_TRUE(std::ranges::equal(fine.GetKeys(), expected_fine.GetKeys()));
          for (const Candidates* candidates : {&coarse, &fine}) {
            ASSERT_EQ(candidates->count, kRowCount - 2);
            EXPECT_GE(cell.GetFractionBelowScore(*candidates), min_fraction);
            EXPECT_LE(cell.GetFractionBelowScore(*candidates), max_fraction);
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace lockstep::index
