// Checks that the candidate has the active version's items and column types.

#include "validation/content_checks.h"
#include "version/column_schema.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::validation {
namespace {

constexpr double kMaxLostShareOfChangedShards = 0.5;

// Of the shards of `manifest` that `other` does not share.
uint64_t CountChangedItems(const internal::Manifest& manifest, const ContentProfile& profile,
                           const internal::Manifest& other) {
  uint64_t item_count = 0;
  for (const uint32_t shard : version::ListUnsharedShards(manifest, other)) {
    if (shard != profile.omitted_shard) item_count += profile.shards[shard].item_count;
  }
  return item_count;
}

void CompareItemCounts(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const uint64_t active_count =
      active.item_count +
      (active.omitted_shard ? active.shards[*active.omitted_shard].item_count : 0);
  const bool omits_written_items =
      active_count != version::GetRowCount(comparison.active_manifest) ||
      candidate.item_count != version::GetRowCount(comparison.candidate_manifest);
  const std::string_view remark = omits_written_items ? ", apart from written items" : "";
  comparison.AddCheck("lost_items", ComputeLostShare(active_count, candidate.item_count),
                      kMaxLostItemShare,
                      fmt::format("it has {} items, and active version {} has {}{}",
                                  candidate.item_count, active.name, active_count, remark));
  const uint64_t before =
      CountChangedItems(comparison.active_manifest, active, comparison.candidate_manifest);
  if (before == active.item_count) return;
  const uint64_t after =
      CountChangedItems(comparison.candidate_manifest, candidate, comparison.active_manifest);
  comparison.AddCheck(
      "lost_items_of_changed_shards", ComputeLostShare(before, after), kMaxLostShareOfChangedShards,
      fmt::format("the changed shards have {} items instead of {}{}", after, before, remark));
}

// Below both hash limits, an id that the candidate's sample lacks is not in the candidate.
void CompareIds(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const uint64_t hash_limit = std::min(active.complete_hash_limit, candidate.complete_hash_limit);
  size_t sampled_count = 0;
  size_t lost_count = 0;
  for (const auto& [id, vector] : active.sampled_vectors) {
    if (version::GetSamplingHash(id) > hash_limit) continue;
    ++sampled_count;
    if (!candidate.sampled_vectors.contains(id)) ++lost_count;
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
