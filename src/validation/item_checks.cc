// Checks that the candidate has the active version's items and column types.

#include "validation/content_checks.h"
#include "version/column_schema.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::validation {
namespace {

constexpr double kMaxLostShareOfChangedShards = 0.5;
constexpr double kMaxRevivedItemShare = 0.25;

double CountChangedItems(const ContentProfile& profile) {
  double item_count = 0;
  for (uint32_t shard = 0; shard < profile.shards.size(); ++shard) {
    if (profile.shards[shard].is_changed && shard != profile.omitted_shard)
      item_count += profile.shards[shard].item_count;
  }
  return item_count;
}

void CompareItemCounts(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const double active_count =
      active.item_count +
      (active.omitted_shard ? active.shards[*active.omitted_shard].item_count : 0);
  std::string remark;
  if (active_count != version::GetRowCount(comparison.active_manifest) ||
      candidate.item_count != version::GetRowCount(comparison.candidate_manifest)) {
    remark = " at the export's log position, apart from items written later";
  }
  if (active.count_weight > 1)
    remark += fmt::format(", estimated from one id in {:.0f}", active.count_weight);
  comparison.AddCheck("lost_items", ComputeLostShare(active_count, candidate.item_count),
                      kMaxLostItemShare,
                      fmt::format("it has {:.0f} items, and active version {} has {:.0f}{}",
                                  candidate.item_count, active.name, active_count, remark));
  if (candidate.revived_count > 0) {
    comparison.AddCheck("revived_items",
                        ComputeShare(candidate.revived_count, candidate.item_count),
                        kMaxRevivedItemShare,
                        fmt::format("writes deleted {:.0f} of its items before its log position",
                                    candidate.revived_count));
  }
  const double before = CountChangedItems(active);
  if (before == active.item_count) return;
  const double after = CountChangedItems(candidate);
  comparison.AddCheck("lost_items_of_changed_shards", ComputeLostShare(before, after),
                      kMaxLostShareOfChangedShards,
                      fmt::format("the changed shards have {:.0f} items instead of {:.0f}{}", after,
                                  before, remark));
}

// Below both hash limits, an id that the candidate's sample lacks is not in the candidate.
void CompareIds(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const uint64_t hash_limit = std::min(active.complete_hash_limit, candidate.complete_hash_limit);
  size_t sampled_count = 0;
  size_t lost_count = 0;
  for (const uint64_t id : active.sampled_ids) {
    if (version::GetSamplingHash(id) > hash_limit) continue;
    ++sampled_count;
    if (!candidate.sampled_ids.contains(id)) ++lost_count;
  }
  if (!comparison.IsSufficientSample(sampled_count)) return;
  comparison.AddCheck("lost_ids", ComputeShare(lost_count, sampled_count), kMaxLostItemShare,
                      fmt::format("it lacks {} of {} sampled ids", lost_count, sampled_count));
}

void CompareColumnTypes(ContentComparison& comparison) {
  const internal::Manifest& active = comparison.active_manifest;
  const internal::Manifest& candidate = comparison.candidate_manifest;
  if (active.has_columns() || candidate.has_columns()) {
    comparison.AddCheck("changed_column_type",
                        version::AreTypesCompatible(active.columns(), candidate.columns()) ? 0 : 1,
                        0,
                        fmt::format("it has {}, and the active version has {}",
                                    version::DescribeColumns(candidate.columns()),
                                    version::DescribeColumns(active.columns())));
  }
}

}  // namespace

void AddItemChecks(ContentComparison& comparison) {
  CompareItemCounts(comparison);
  CompareIds(comparison);
  CompareColumnTypes(comparison);
}

}  // namespace lockstep::validation
