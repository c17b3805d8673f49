#include "builder/upsert/merge_policy.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace lockstep::builder {
namespace {

// The mean size of the deltas over that of the base segments. With three replicas, a full rollout
// holds two of each version, which fit in 1.4 times the memory only with deltas of up to 10%.
constexpr double kMeanDeltaFraction = 0.08;
// Smaller upserts leave the merging to larger ones. One a minute adds under 1% a day to 1.5M items.
constexpr double kMinMergingChangeSize = 10;
// A delta up to this fraction of the base segment is cheap enough to rewrite in every upsert.
constexpr double kSmallDeltaFraction = 0.001;
// A shard with deltas of this fraction is merged even if the other shards have none.
constexpr double kMaxShardDeltaFraction = 0.5;
// The most deltas of a shard, by shard in turn, not counting a small newest one. With one limit,
// all shards would merge their deltas in the same upsert, and nodes would hold the old and new
// ones.
constexpr std::array<size_t, 3> kMaxDeltaCounts = {4, 5, 6};

uint64_t SumDeltaSizes(const ShardSizes& shard) {
  return std::reduce(shard.delta_sizes.begin(), shard.delta_sizes.end(), shard.change_size);
}

double GetDeltaFraction(const ShardSizes& shard) {
  return SumDeltaSizes(shard) / std::max<double>(1, shard.base_size);
}

// Merges nothing while the count allows it. Beyond that, merging continues up to a delta that is
// larger than the result, so that a row is rewritten only a few times before its shard is merged.
size_t CountMergedDeltas(const ShardSizes& shard, size_t max_delta_count) {
  if (shard.change_size == 0) return 0;
  const auto is_small = [&](uint64_t size) {
    return size <= kSmallDeltaFraction * shard.base_size;
  };
  std::span<const uint64_t> kept = shard.delta_sizes;
  uint64_t merged_size = shard.change_size;
  const auto merge_newest = [&] {
    merged_size += kept.back();
    kept = kept.first(kept.size() - 1);
  };
  if (!kept.empty() && is_small(kept.back())) merge_newest();
  const auto exceeds_count = [&] {
    return kept.size() + (is_small(merged_size) ? 0 : 1) > max_delta_count;
  };
  if (exceeds_count()) {
    while (!kept.empty() && (exceeds_count() || kept.back() <= merged_size)) merge_newest();
  }
  return shard.delta_sizes.size() - kept.size();
}

}  // namespace

std::vector<ShardMerge> PlanMerges(std::span<const ShardSizes> shards,
                                   std::optional<uint32_t> max_merged_shard_count) {
  std::vector<ShardMerge> merges;
  double base_size = 1;
  double delta_size = 0;
  double change_size = 0;
  for (const ShardSizes& shard : shards) {
    const size_t max_delta_count = kMaxDeltaCounts[merges.size() % kMaxDeltaCounts.size()];
    merges.push_back({.merged_delta_count = CountMergedDeltas(shard, max_delta_count)});
    base_size += shard.base_size;
    delta_size += SumDeltaSizes(shard);
    change_size += shard.change_size;
  }
  // When the shards take turns, each is merged at twice the mean fraction. Rounding the totals lets
  // smaller upserts add up to one merge.
  const double size_per_merge = 2 * kMeanDeltaFraction * base_size / shards.size();
  const double steady_count = std::floor(delta_size / size_per_merge) -
                              std::floor((delta_size - change_size) / size_per_merge);
  size_t remaining_count =
      max_merged_shard_count.value_or(change_size < kMinMergingChangeSize ? 0 : steady_count);
  std::vector<size_t> order(shards.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](size_t index) { return GetDeltaFraction(shards[index]); });
  for (const size_t index : order) {
    // Merging starts early, because the first merged shards have few changes.
    const bool is_due = delta_size > kMeanDeltaFraction / 2 * base_size ||
                        GetDeltaFraction(shards[index]) > kMaxShardDeltaFraction;
    if (!is_due || remaining_count-- == 0) break;
    merges[index] = {.merges_base = true};
    delta_size -= SumDeltaSizes(shards[index]);
  }
  return merges;
}

}  // namespace lockstep::builder
