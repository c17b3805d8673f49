// Changes bytes of a valid plan, and searches with it.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <string>

#include "index/ivf/planning/plan_codec.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

void SearchWithChangedPlan(FuzzedDataProvider& input) {
  static const TestIvfVersion kVersion = BuildTestIvfVersion(
      Metric::kDot, MakeGaussianItems(300, 3, 1), MakeGaussianItems(3, 3, 2), 1, 0.95, 8);
  const Quantizer& quantizer = *kVersion.quantizer;
  const PassPlan pass = {
      .cells = {{0, 1}, {2, 7}, {quantizer.GetModel().GetOutlierCell(), UINT16_MAX}},
      .threshold = 0.2F,
      .coarse_margin = 2,
      .floor = 0.1F,
      .fine_margin = 1,
      .rank_error = 0.4F};
  std::string plan;
  EncodePlan(quantizer, pass, NearestCells{0, 1, 2}, plan);
  const std::vector<float> vector = MakeGaussianVector(3, 2);
  SearchQuery query = {.segments = kVersion.segments,
                       .vector = vector,
                       .calibration = &kVersion.parameters,
                       .k = 100,
                       .limit = 10};
  if (input.ConsumeBool()) query.merged_lists = kVersion.merged_lists;
  if (input.ConsumeBool()) plan.resize(input.ConsumeIntegralInRange<size_t>(1, 200));
  while (input.remaining_bytes() > 0) {
    const auto index = input.ConsumeIntegralInRange<size_t>(0, plan.size() - 1);
    plan[index] = input.ConsumeIntegral<char>();
  }
  query.plan = plan;
  const std::vector<Hit> hits = GetValue(Searcher().Search({&query, 1}, &quantizer)[0]).hits;
  LOCKSTEP_CHECK(hits.size() <= query.limit && std::ranges::is_sorted(hits, RanksBefore) &&
                 std::ranges::adjacent_find(hits) == hits.end());
}

}  // namespace
}  // namespace lockstep::index

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  lockstep::index::SearchWithChangedPlan(input);
  return 0;
}
