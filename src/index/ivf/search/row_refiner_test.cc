#include "index/ivf/search/row_refiner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>

#include "index/ivf/format/fine_codes.h"
#include "index/kernels/score.h"
#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 128;
constexpr CodeFormat kCoarseFormat = {kDimension, 2};
constexpr uint32_t kRowCount = 4096;
constexpr size_t kHitCount = 200;

// Scans the `first_count` rows of one l2 list, and then the others, of which it returns the
// fraction of the best kHitCount that became candidates. The first rows are all equal.
double MeasureRecallAfterEqualRows(uint32_t first_count) {
  const std::vector<float> query = MakeGaussianVector(kDimension, kRowCount);
  const std::vector<float> centroid(kDimension);
  TableMemory<uint8_t> blocks(GetBlockCount(kRowCount) * GetBlockSizeBytes(kCoarseFormat));
  std::vector<uint8_t> fine_codes(GetFineCodesSizeBytes(kDimension, kRowCount));
  std::vector<std::pair<float, uint32_t>> scored_rows;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    std::vector<float> vector = MakeGaussianVector(kDimension, row < first_count ? 0 : row);
    NormalizeVector(vector, vector);
    if (row >= first_count) scored_rows.emplace_back(ComputeScore(Metric::kL2, query, vector), row);
    const Residual residual = {vector, centroid, SubtractCentroid(Metric::kL2, centroid, vector)};
    EncodeBlockRow(kCoarseFormat, Metric::kL2, residual, blocks.GetData(), row);
    EncodeFineRow(Metric::kL2, residual, &fine_codes[row * GetFineRowSizeBytes(kDimension)]);
  }
  QueryCodes coarse_query;
  QueryCodes fine_query;
  coarse_query.RoundQuery(kCoarseFormat, Metric::kL2, query);
  fine_query.RoundQuery({kDimension, 4}, Metric::kL2, query);
  CandidateBuffer candidates(GetInstructionSet());
  candidates.StartQuery(kHitCount, std::numeric_limits<float>::lowest(), {.upper_bound_offset = 3},
                        nullptr);
  RowRefiner refiner(GetInstructionSet());
  refiner.StartQuery(coarse_query, fine_query, 3, candidates);
  const auto norm = static_cast<float>(ComputeNorm(query));
  const FineList list = {fine_codes.data(), 0, {-norm * norm, 1, kFineErrorFactor * 2 * norm}};
  const auto scan_rows = [&](uint32_t begin, uint32_t end) {
    std::vector<BlockReference> references;
    for (uint32_t block = begin / kBlockRowCount; block < end / kBlockRowCount; ++block)
      references.push_back({block, kAllBlockRows});
    PrefetchQueue queue;
    refiner.ScanBlocks(list, blocks.GetData(), references, queue);
    refiner.RefineBestRows();
  };
  scan_rows(0, first_count);
  // Short rounds, so that the first refined rows of each cannot hold all of its hits.
  for (uint32_t begin = first_count; begin < kRowCount; begin += 512)
    scan_rows(begin, std::min(begin + 512, kRowCount));
  refiner.RefineAllRows();
  EXPECT_LT(refiner.GetRefinedCount(), kRowCount * 9 / 10);

  std::ranges::sort(scored_rows, std::greater());
  const auto found_count = std::ranges::count_if(
      std::span(scored_rows).first(kHitCount),
      [&](const auto& hit) { return std::ranges::count(candidates.GetRows(), hit.second) == 1; });
  return static_cast<double>(found_count) / kHitCount;
}

TEST(RowRefinerTest, DoesNotTakeTheCoarseErrorFromFewOrEqualRows) {
  for (const uint32_t first_count : {0U, 16U, 512U})
    EXPECT_GE(MeasureRecallAfterEqualRows(first_count), 0.99) << first_count << " equal rows";
}

}  // namespace
}  // namespace lockstep::index
