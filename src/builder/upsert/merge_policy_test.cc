#include "builder/upsert/merge_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "common/median.h"
#include "manifest/manifest.h"

namespace lockstep::builder {
namespace {

constexpr uint64_t kBaseSize = 1'000'000;
constexpr size_t kShardCount = 48;

struct StepResult {
  double written_fraction = 0;
  double delta_fraction = 0;
  size_t merged_shard_count = 0;
  size_t max_delta_count = 0;
};

// Applies an upsert that replaces `change_size` rows of each shard, all of them new to its deltas.
StepResult ApplyUpsert(std::vector<ShardSizes>& shards, uint64_t change_size,
                       std::optional<uint32_t> max_merged_shard_count = {}) {
  for (ShardSizes& shard : shards) shard.change_size = change_size;
  const std::vector<ShardMerge> merges = PlanMerges(shards, max_merged_shard_count);
  const double total_size = kBaseSize * shards.size();
  StepResult result;
  for (size_t index = 0; index < shards.size(); ++index) {
    std::vector<uint64_t>& sizes = shards[index].delta_sizes;
    uint64_t written_size = kBaseSize;
    if (merges[index].merges_base) {
      ++result.merged_shard_count;
      sizes.clear();
    } else {
      const auto first = sizes.end() - merges[index].merged_delta_count;
      written_size = std::reduce(first, sizes.end(), change_size);
      sizes.erase(first, sizes.end());
      sizes.push_back(written_size);
    }
    result.written_fraction += written_size / total_size;
    result.delta_fraction += std::reduce(sizes.begin(), sizes.end()) / total_size;
    result.max_delta_count = std::max(result.max_delta_count, sizes.size());
  }
  return result;
}

std::vector<ShardSizes> MakeShards() { return {kShardCount, {.base_size = kBaseSize}}; }

TEST(MergePolicyTest, HourlyUpsertsMergeFewShardsAndLeaveMemoryForAFullRollout) {
  std::vector<ShardSizes> shards = MakeShards();
  std::vector<double> written_fractions;
  for (int step = 1; step <= 240; ++step) {
    const StepResult result = ApplyUpsert(shards, kBaseSize / 50);
    written_fractions.push_back(result.written_fraction);
    if (step == 24 || step == 240) {
      // Six merged shards of 48, and the deltas of the others.
      EXPECT_LE(ComputeMedian(written_fractions), 0.16);
    }
    EXPECT_LE(result.merged_shard_count, 6);
    EXPECT_LE(result.delta_fraction, 0.085);
    EXPECT_LE(result.delta_fraction + result.written_fraction, 0.3);
  }
}

TEST(MergePolicyTest, SmallUpsertsMergeInProportionToTheirSize) {
  std::vector<ShardSizes> shards = MakeShards();
  size_t merged_shard_count = 0;
  for (int step = 0; step < 5000; ++step) {
    const StepResult result = ApplyUpsert(shards, 100);
    merged_shard_count += result.merged_shard_count;
    EXPECT_LE(result.delta_fraction, 0.095);
  }
  EXPECT_LE(merged_shard_count * kBaseSize, kShardCount * 5000 * 100 * 13);
}

TEST(MergePolicyTest, OneRowRewritesNoShardThatIsDueForMerging) {
  for (uint64_t size = 1; size < 500; ++size) {
    const std::vector<ShardSizes> shards(
        2, {.base_size = 1000, .delta_sizes = {size}, .change_size = 1});
    EXPECT_EQ(std::ranges::count_if(PlanMerges(shards, {}), &ShardMerge::merges_base), 0) << size;
  }
}

TEST(MergePolicyTest, FewRowsRewriteNoLargeDelta) {
  std::vector<ShardSizes> shards = MakeShards();
  for (int step = 0; step < 4; ++step) ApplyUpsert(shards, kBaseSize / 50);
  for (int step = 0; step < 100; ++step) {
    EXPECT_LE(ApplyUpsert(shards, 5).written_fraction, 0.001);
  }
}

TEST(MergePolicyTest, DeltaCountFitsTheFormatWithoutBaseMerges) {
  std::vector<ShardSizes> shards = MakeShards();
  for (uint64_t step = 0; step < 2000; ++step) {
    const StepResult result =
        ApplyUpsert(shards, 1 + (step * step % 5000), /*max_merged_shard_count=*/0);
    EXPECT_EQ(result.merged_shard_count, 0);
    EXPECT_LE(result.max_delta_count, manifest::kMaxDeltaCount);
  }
}

TEST(MergePolicyTest, MergesTheOnlyShardThatChanges) {
  std::vector<ShardSizes> shards = MakeShards();
  shards[7].change_size = kBaseSize;
  const std::vector<ShardMerge> merges = PlanMerges(shards, {});
  EXPECT_TRUE(merges[7].merges_base);
  EXPECT_EQ(std::ranges::count_if(merges, &ShardMerge::merges_base), 1);
}

}  // namespace
}  // namespace lockstep::builder
