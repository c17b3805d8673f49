// Finds, for random shard sizes on 12 nodes, the lowest memory limit at which the planner accepts a
// rollout, as a multiple of steady memory. Two old and two new replicas need at least 4/3.
//
//   cmake --build --preset release --target packing_limit && build/release/packing_limit

#include <algorithm>

#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

constexpr uint64_t kTrialCount = 20;

double FindLowestFactor(double skew, uint64_t seed) {
  const auto make_version = [&](const std::string& name) {
    std::vector<uint64_t> sizes = MakeSkewedSizes(48, skew, seed);
    const std::vector<uint64_t> noise =
        MakeSkewedSizes(48, 1.1, seed + std::hash<std::string>()(name));
    for (size_t shard = 0; shard < sizes.size(); ++shard) {
      sizes[shard] = sizes[shard] * noise[shard] / kTestSegmentBytes;
    }
    return MakeCandidate(name, name, sizes);
  };
  TestCluster cluster(12);
  LOCKSTEP_CHECK(cluster.CompleteRollout(make_version("v1")).ok());
  // From above, because a user's limit must work whenever it is at least the result.
  for (int percent = 145;; --percent) {
    cluster.LimitMemory(percent / 100.0);
    if (!cluster.PredictWaves(make_version("v2")).ok()) return (percent + 1) / 100.0;
  }
}

}  // namespace
}  // namespace lockstep::controller

int main() {
  fmt::print("| Skew | Median | Worst |\n");
  for (const double skew : {1, 3, 9, 30}) {
    std::vector<double> factors(lockstep::controller::kTrialCount);
    for (uint64_t seed = 0; seed < factors.size(); ++seed) {
      factors[seed] = lockstep::controller::FindLowestFactor(skew, seed);
    }
    std::ranges::sort(factors);
    fmt::print("| {} | {:.2f} | {:.2f} |\n", skew, factors[factors.size() / 2], factors.back());
  }
}
