#include "node/serving/search/search_target.h"

#include <algorithm>

#include "index/quantizer.h"

namespace lockstep::node {
namespace {

constexpr Duration kUseTimeResolution = std::chrono::milliseconds(10);
// The items that can be hits over those of the manifest, for which a router's plan is valid. The
// minimum omits written items, which may supply no hit.
constexpr double kMinPlannedItemRatio = 0.9;
constexpr double kMaxPlannedItemRatio = 1.25;

// A repeated shard would return its hits twice.
bool AreShardsValid(std::span<const uint32_t> shards, size_t shard_count) {
  if (shards.empty() || std::ranges::max(shards) >= shard_count) return false;
  if (std::ranges::adjacent_find(shards, std::greater_equal()) == shards.end()) return true;
  std::vector<uint32_t> sorted_shards(shards.begin(), shards.end());
  std::ranges::sort(sorted_shards);
  return std::ranges::adjacent_find(sorted_shards) == sorted_shards.end();
}

bool HasPlannedItemCount(const SearchTarget& target) {
  const LoadedVersion& version = *target.version->loaded;
  if (version.quantizer == nullptr) return false;
  double item_count = 0;
  double kept_count = 0;
  double built_count = 0;
  for (const uint32_t shard : target.shards) {
    item_count += static_cast<double>(target.snapshot->shards[shard]->item_count);
    kept_count +=
        static_cast<double>(target.snapshot->shards[shard]->segments.front()->GetLiveRowCount());
    built_count += static_cast<double>(version.manifest.segments(shard).row_count());
  }
  // The blocklist may name items that the catalog lacks.
  const double blocked_fraction =
      static_cast<double>(target.replica_snapshot->blocklist->CountEntries()) /
      version.quantizer->GetModel().row_count;
  return (1 - blocked_fraction) * kept_count >= kMinPlannedItemRatio * built_count &&
         item_count <= kMaxPlannedItemRatio * built_count;
}

// Sets `snapshot`, `segments`, `accepts_plans` and `unfit_log_position`.
internal::SubReplyCode FindSegments(SearchTarget& target) {
  const LogWindow& log = target.replica_snapshot->log;
  if (!log.can_answer) return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  if (target.version == nullptr) return internal::SUB_REPLY_CODE_NOT_RESIDENT;
  if (!AreShardsValid(target.shards, target.version->replicas.size())) {
    return internal::SUB_REPLY_CODE_INVALID;
  }
  for (const uint32_t shard : target.shards) {
    if (!target.IsResident(shard)) return internal::SUB_REPLY_CODE_NOT_RESIDENT;
  }
  if (!log.ContainsPoint(target.log_position, target.log_term)) {
    return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
  }
  target.snapshot = target.version->snapshots->GetSnapshot(target.log_position);
  target.segments.reserve(target.shards.size());
  for (const uint32_t shard : target.shards) {
    const auto& state = target.snapshot->shards[shard];
    if (state == nullptr) return internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE;
    target.segments.insert(target.segments.end(), state->segments.begin(), state->segments.end());
    const uint64_t position = target.version->snapshots->GetReplicas()[shard]->GetUnfitPosition();
    if (position <= target.log_position) target.unfit_log_position = position;
  }
  target.accepts_plans = HasPlannedItemCount(target);
  return internal::SUB_REPLY_CODE_OK;
}

}  // namespace

TargetPointer ResolveTarget(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                            std::string_view manifest_digest, std::span<const uint32_t> shards,
                            uint64_t log_position, uint64_t log_term, TimePoint now) {
  const auto target = std::make_shared<SearchTarget>();
  target->shards.assign(shards.begin(), shards.end());
  target->log_position = log_position;
  target->log_term = log_term;
  target->version = replica_snapshot->FindVersion(manifest_digest);
  target->replica_snapshot = std::move(replica_snapshot);
  target->code = FindSegments(*target);
  if (target->version == nullptr) return target;
  // Writes rarely, because all threads read this cache line.
  std::atomic<TimePoint>& use_time = target->version->loaded->last_use_time;
  if (now - use_time.load() > kUseTimeResolution) use_time = now;
  return target;
}

}  // namespace lockstep::node
