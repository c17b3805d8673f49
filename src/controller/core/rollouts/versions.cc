#include "controller/core/rollouts/versions.h"

#include <algorithm>

#include "common/units.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/lineage.h"
#include "version/manifest.h"

namespace lockstep::controller {
namespace {

constexpr uint64_t kDefaultRetainMs = 120'000;
constexpr int kHistorySize = 32;
// The most that a change of leader prolongs a retention by. Observations knows table ages up to
// twice this.
constexpr Duration kCheckpointInterval = std::chrono::minutes(1);

internal::CachedVersion RecordHolders(const internal::RoutingTable& table,
                                      const internal::VersionEntry& version) {
  internal::CachedVersion cached;
  *cached.mutable_version() = version;
  const ShardsByDigest shards = IndexShards(version);
  for (const internal::NodeEntry& node : table.nodes()) {
    internal::NodeShards holder;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard != shards.end()) holder.add_shards(shard->second);
    }
    holder.set_node(node.name());
    if (!holder.shards().empty()) *cached.add_nodes() = std::move(holder);
  }
  return cached;
}

internal::Retention ComputeRetention(const TableUpdate& update, const v1::Rollout& rollout) {
  internal::Retention retention;
  retention.set_alias(update.alias_name);
  retention.set_start_table_number(update.table.number());
  retention.set_checkpoint_table_number(update.table.number());
  retention.set_checkpoint_time_ms(update.wall_time_ms);
  // Clients that know only the withdrawn space are answered until an operator decides otherwise.
  if (rollout.rollback() &&
      update.GetAlias().GetPrevious().space() != update.GetAlias().GetActive().space()) {
    return retention;
  }
  const v1::RolloutOptions& options = rollout.options();
  retention.set_earliest_time_ms(
      update.wall_time_ms + (options.has_retain_ms() ? options.retain_ms() : kDefaultRetainMs));
  if (options.has_max_retain_ms()) {
    retention.set_latest_time_ms(update.wall_time_ms + options.max_retain_ms());
  }
  return retention;
}

// Returns the time that `retention` keeps version `name` resident for, or nothing if it has passed.
std::string DescribeRetentionTime(const TableUpdate& update, const internal::Retention& retention,
                                  const std::string& name) {
  const int64_t end_time_ms =
      std::min(retention.earliest_time_ms(),
               retention.has_latest_time_ms() ? retention.latest_time_ms() : INT64_MAX);
  const std::chrono::milliseconds remaining(end_time_ms - GetRetentionTimeMs(update, retention));
  if (remaining.count() <= 0) return "";
  return fmt::format("the retention of version {} to end in {}", name,
                     FormatDuration(std::chrono::ceil<std::chrono::seconds>(remaining)));
}

}  // namespace

ShardsByDigest IndexShards(const internal::VersionEntry& version) {
  ShardsByDigest shards;
  shards.reserve(version.segments_size());
  for (int shard = 0; shard < version.segments_size(); ++shard) {
    shards.emplace(version.segments(shard).digest(), shard);
  }
  return shards;
}

absl::flat_hash_set<std::string_view> ListSegmentsInUse(const internal::RoutingTable& table) {
  absl::flat_hash_set<std::string_view> digests;
  for (const internal::VersionEntry* version : cluster::ListVersionsInUse(table)) {
    for (const auto& segment : version->segments()) digests.insert(segment.digest());
  }
  return digests;
}

uint64_t SumIndexBytes(const internal::VersionEntry& version) {
  uint64_t size_bytes = 0;
  for (const auto& segment : version.segments()) size_bytes += cluster::GetIndexBytes(segment);
  return size_bytes;
}

internal::VersionEntry MakeVersionEntry(const internal::Manifest& manifest,
                                        const internal::BlobReference& manifest_blob) {
  internal::VersionEntry version;
  version.set_name(manifest.name());
  version.set_space(manifest.space());
  version.set_dimension(manifest.dimension());
  *version.mutable_manifest() = manifest_blob;
  version.set_format_version(manifest.format_version());
  version.set_metric(manifest.metric());
  version.set_index_type(manifest.index_type());
  if (manifest.has_columns()) *version.mutable_columns() = manifest.columns();
  version.set_fallback_reason(manifest.fallback_reason());
  if (manifest.has_recall()) *version.mutable_recall() = manifest.recall();
  for (const internal::SegmentReference& segment : manifest.segments()) {
    internal::SegmentEntry& entry = *version.add_segments();
    entry.set_digest(segment.blob().digest());
    entry.set_size_bytes(segment.blob().size_bytes());
    entry.set_merged_size_bytes(segment.merged_size_bytes());
    entry.set_id_overrides_size_bytes(segment.id_overrides().size_bytes());
  }
  version.set_item_count(version::GetRowCount(manifest));
  version.set_base_manifest_digest(manifest.base_manifest_digest());
  version.set_base_name(manifest.base_name());
  version.set_build_id(manifest.build_id());
  *version.mutable_tag_fields() = manifest.tag_fields();
  *version.mutable_derived_tag_fields() = manifest.derived_tag_fields();
  *version.mutable_declared_tag_fields() = manifest.declared_tag_fields();
  version.set_export_log_position(version::GetExportPosition(manifest));
  return version;
}

std::set<uint64_t> ListExportPositions(const internal::Manifest& manifest) {
  std::set<uint64_t> positions;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    positions.insert({segment.log_position(), segment.absent_log_position()});
  }
  return positions;
}

bool IsSameVersion(const internal::VersionEntry& left, const internal::VersionEntry& right) {
  return left.manifest().digest() == right.manifest().digest();
}

const internal::VersionEntry& GetTargetVersion(const cluster::Alias& alias) {
  return alias.HasStaged() ? alias.GetStaged() : alias.GetPrevious();
}

void ActivateVersion(TableUpdate& update, v1::Rollout& rollout) {
  internal::RoutingTable& table = update.table;
  internal::ControllerState& state = update.GetMutableState();
  const cluster::Alias alias = update.GetAlias();
  internal::VersionEntry version = GetTargetVersion(alias);
  update.must_be_logged = true;
  cluster::EraseByAlias(*table.mutable_staged_versions(), alias.GetName());
  RecordActivatedVersion(alias, version, rollout.rollback(), state);
  if (alias.HasActive()) {
    cluster::SetByAlias(*state.mutable_rollback_targets(), RecordHolders(table, alias.GetActive()));
    cluster::SetByAlias(*table.mutable_previous_versions(), alias.GetActive());
  }
  table.set_epoch(table.epoch() + 1);
  table.set_number(std::max(table.number(), table.epoch() * kTableNumbersPerEpoch));
  version.set_activation_epoch(table.epoch());
  cluster::SetByAlias(*table.mutable_active_versions(), std::move(version));

  rollout.set_epoch(table.epoch());
  rollout.clear_release_log_position();
  // The latest rollout is the one that `status` shows. Others may have failed since this one began.
  std::stable_partition(state.mutable_rollouts()->pointer_begin(),
                        state.mutable_rollouts()->pointer_end(),
                        [&](const v1::Rollout* other) { return other != &rollout; });
  state.set_activation_table_number(table.number());
  if (alias.HasPrevious())
    cluster::SetByAlias(*state.mutable_retentions(), ComputeRetention(update, rollout));
  v1::Activation& activation = *state.add_history();
  activation.set_epoch(table.epoch());
  activation.set_alias(alias.GetName());
  activation.set_version(alias.GetActive().name());
  activation.set_space(alias.GetActive().space());
  activation.set_time_ms(update.wall_time_ms);
  activation.set_rollback(rollout.rollback());
  TrimOldest(*state.mutable_history(), kHistorySize);
  internal::ActivationDigest& digest = *state.add_activation_digests();
  digest.set_epoch(table.epoch());
  digest.set_manifest_digest(alias.GetActive().manifest().digest());
  TrimOldest(*state.mutable_activation_digests(), kHistorySize);
}

void RetirePreviousVersion(TableUpdate& update) {
  cluster::EraseByAlias(*update.table.mutable_previous_versions(), update.alias_name);
  cluster::EraseByAlias(*update.GetMutableState().mutable_retentions(), update.alias_name);
}

bool IsPreviousVersionRecent(const TableUpdate& update) {
  return update.observations.GetTableAge(update.GetAlias().GetRetention().start_table_number(),
                                         update.now) <
         std::min(update.options.idle_period, kCheckpointInterval);
}

bool IsPreviousVersionIdle(const TableUpdate& update) {
  const internal::VersionEntry& previous = update.GetAlias().GetPrevious();
  // A router falls back only for a space that the active version does not have.
  if (previous.space() == update.GetAlias().GetActive().space()) return true;
  const uint64_t activation_number = update.GetAlias().GetRetention().start_table_number();
  const Duration idle_period = update.options.idle_period;
  const auto is_router_idle = [&](const auto& entry) {
    const auto& uses = entry.second->previous_versions();
    const auto use = std::ranges::find(uses, previous.activation_epoch(),
                                       &internal::PreviousVersionUse::activation_epoch);
    return entry.second->table_number() >= activation_number && use != uses.end() &&
           use->idle_seconds() >= ToSeconds(idle_period);
  };
  // A router without a lease still sends queries, which only the nodes can report.
  const auto is_node_idle = [&](const auto& entry) {
    const internal::ManifestReport* manifest = FindManifestReport(*entry.second, previous);
    return manifest == nullptr || manifest->idle_seconds() >= ToSeconds(idle_period);
  };
  return !IsFrozen(update.table) && !update.reports.nodes.empty() &&
         !IsPreviousVersionRecent(update) &&
         !update.observations.WasPreviousVersionLoading(update.alias_name, idle_period,
                                                        update.now) &&
         std::ranges::all_of(update.reports.routers, is_router_idle) &&
         std::ranges::all_of(update.reports.nodes, is_node_idle);
}

int64_t GetRetentionTimeMs(const TableUpdate& update, const internal::Retention& retention) {
  // As in the table that `migrate` writes.
  if (retention.checkpoint_table_number() == 0) return update.wall_time_ms;
  const Duration age =
      update.observations.GetTableAge(retention.checkpoint_table_number(), update.now);
  return retention.checkpoint_time_ms() + age / std::chrono::milliseconds(1);
}

void AdvanceRetentionClock(TableUpdate& update) {
  auto* found =
      cluster::FindByAlias(*update.GetMutableState().mutable_retentions(), update.alias_name);
  if (found == nullptr) return;
  internal::Retention& retention = *found;
  const int64_t time_ms = GetRetentionTimeMs(update, retention);
  const std::chrono::milliseconds elapsed(time_ms - retention.checkpoint_time_ms());
  if (retention.checkpoint_time_ms() <
          std::max(retention.earliest_time_ms(), retention.latest_time_ms()) &&
      elapsed >= kCheckpointInterval) {
    retention.set_checkpoint_time_ms(time_ms);
    retention.set_checkpoint_table_number(update.table.number());
  }
}

std::string ApplyRetention(TableUpdate& update) {
  const internal::Retention& retention = update.GetAlias().GetRetention();
  const std::string& name = update.GetAlias().GetPrevious().name();
  if (!retention.has_latest_time_ms() ||
      GetRetentionTimeMs(update, retention) < retention.latest_time_ms()) {
    if (!retention.has_earliest_time_ms()) {
      return fmt::format("the retire command to free the withdrawn version {}", name);
    }
    if (std::string time = DescribeRetentionTime(update, retention, name); !time.empty())
      return time;
    if (!IsPreviousVersionIdle(update)) {
      return fmt::format("version {} to receive no query for {}", name,
                         FormatDuration(update.options.idle_period));
    }
  }
  RetirePreviousVersion(update);
  return "";
}

}  // namespace lockstep::controller
