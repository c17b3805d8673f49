#include "index/ivf/format1/estimate_kernel.h"

#include <gtest/gtest.h>

#include <numeric>

#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index::format1 {
namespace {

constexpr std::array kRanks = {GetRankOfCodeUnits(1), GetRankOfCodeUnits(2), GetRankOfCodeUnits(3),
                               kMaxRank};

class EstimateKernelTest : public ::testing::TestWithParam<InstructionSet> {};

TEST_P(EstimateKernelTest, EstimatesEqualTheProductWithTheDecodedResidual) {
  constexpr size_t kRowCount = 37;
  for (const uint32_t rank : kRanks) {
    const size_t code_size = GetCodeSizeBytes(rank);
    RoundedVector query;
    RoundVector(MakeGaussianVector(rank, 1000), kMaxQueryCode, query);
    TableMemory<uint8_t> memory(kRowCount * code_size);
    std::vector<const uint8_t*> codes(kRowCount + kEstimatePadding, memory.GetData());
    std::vector<double> products(kRowCount);
    for (size_t row = 0; row < kRowCount; ++row) {
      const std::span code(memory.GetData() + row * code_size, code_size);
      const std::vector<float> residual = MakeGaussianVector(rank, row);
      std::vector<float> error = residual;
      EncodeResidual(error, code);
      EncodeRowTerm(row, code);
      EXPECT_LT(std::inner_product(error.begin(), error.end(), error.begin(), 0.0), 0.03 * rank);
      codes[row] = code.data();
      for (size_t i = 0; i < rank; ++i)
        products[row] += query.step * query.codes[i] * (residual[i] - error[i]);
    }
    const std::vector<float> cell_terms(codes.size(), 5);
    std::vector<SortKey> keys(codes.size());
    for (const Metric metric : {Metric::kDot, Metric::kL2}) {
      KernelQuery kernel_query;
      kernel_query.AssignVector(metric, query);
      EstimateRows(GetParam(), kernel_query, codes.data(), cell_terms.data(), kRowCount,
                   keys.data());
      for (size_t row = 0; row < kRowCount; ++row) {
        const double expected =
            metric == Metric::kL2 ? 5 + products[row] + row : (5 + products[row]) * row;
        EXPECT_NEAR(DecodeSortKey(keys[row]), expected, 0.005)
            << "rank " << rank << ", row " << row;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllInstructionSets, EstimateKernelTest,
                         ::testing::ValuesIn(GetSupportedInstructionSets()), [](const auto& info) {
                           return std::string(GetInstructionSetName(info.param));
                         });

}  // namespace
}  // namespace lockstep::index::format1
