#include "controller/core/versions.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "common/units.h"
#include "controller/core/command_guards.h"
#include "controller/core/lost_upserts.h"
#include "controller/core/membership.h"
#include "index/columns/string_ids.h"
#include "manifest/cell_shards.h"
#include "manifest/manifest.h"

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
  retention.set_start_table_number(update.table.number());
  retention.set_checkpoint_table_number(update.table.number());
  retention.set_checkpoint_time_ms(update.wall_time_ms);
  // Clients that know only the withdrawn space are answered until an operator decides otherwise.
  if (rollout.rollback() && !rollout.upsert() &&
      update.table.previous().space() != update.table.active().space()) {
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

internal::VersionReference MakeReference(const internal::VersionEntry& version) {
  internal::VersionReference reference;
  reference.set_name(version.name());
  reference.set_manifest_digest(version.manifest().digest());
  return reference;
}

// Returns whether the last full activation returned to a version that a newer one had replaced. The
// second attempt at a version that was withdrawn in favour of an older one is no return.
bool IsLastActivationAReturn(const internal::ControllerState& state) {
  const auto history = state.history() | std::views::reverse;
  const auto last_full = std::ranges::find(history, false, &v1::Activation::upsert);
  if (last_full == history.end()) return false;
  const auto earlier = std::ranges::find(std::next(last_full), history.end(), last_full->version(),
                                         &v1::Activation::version);
  if (earlier == history.end()) return false;
  const auto find_first = [&](const v1::Activation& activation) {
    return &*std::ranges::find(state.history(), activation.version(), &v1::Activation::version);
  };
  return std::none_of(std::next(last_full), earlier, [&](const v1::Activation& activation) {
    const v1::Activation* first = find_first(activation);
    // The history may no longer list the first activation of a rollback's target.
    return !activation.upsert() && (first->epoch() < find_first(*earlier)->epoch() ||
                                    (first == &activation && activation.rollback()));
  });
}

// Returns the version that was active before the full build of the active one.
internal::VersionReference GetVersionBeforeBuild(const internal::ControllerState& state) {
  if (state.has_version_before_build()) return state.version_before_build();
  // After a return, the rollback target is the withdrawn version.
  return IsLastActivationAReturn(state) ? internal::VersionReference()
                                        : MakeReference(state.rollback_target().version());
}

// Returns whether `version` was the first full activation after the last one of `predecessor`.
bool IsSuccessor(const internal::ControllerState& state, const std::string& version,
                 const std::string& predecessor) {
  const auto history = state.history() | std::views::reverse;
  const auto last = std::ranges::find(history, predecessor, &v1::Activation::version);
  if (last == history.end()) return false;
  const auto successor =
      std::ranges::find(last.base(), state.history().end(), false, &v1::Activation::upsert);
  return successor != state.history().end() && successor->version() == version;
}

// Returns ControllerState.version_before_build for the full activation of `version` by `rollout`,
// or nothing if GetVersionBeforeBuild can derive it.
std::optional<internal::VersionReference> FindVersionBeforeBuild(
    const TableUpdate& update, const v1::Rollout& rollout, const internal::VersionEntry& version) {
  const internal::ControllerState& state = update.GetState();
  const internal::VersionEntry& active = update.table.active();
  const internal::CachedVersion& target = state.rollback_target();
  internal::VersionReference before_active = GetVersionBeforeBuild(state);
  // Two builds can have equal segments, so the rules that compare no segments come first.
  if (rollout.rollback() && target.has_version_before_build()) return target.version_before_build();
  const std::string& predecessor_digest = before_active.manifest_digest();
  const bool is_target_predecessor = predecessor_digest == target.version().manifest().digest();
  // The predecessor, or a version that is built on it, withdraws the active build.
  if (!predecessor_digest.empty() && (predecessor_digest == version.manifest().digest() ||
                                      predecessor_digest == version.base_manifest_digest())) {
    return is_target_predecessor ? target.version_before_build() : internal::VersionReference();
  }
  if (SharesFullBuild(version, active)) return before_active;
  if (rollout.rollback()) return internal::VersionReference();
  // A return to the full build from which the active version derives.
  if (active.base_manifest_digest() == version.manifest().digest() ||
      (SharesFullBuild(active, version) &&
       IsSuccessor(state, version.name(), before_active.name()))) {
    return before_active;
  }
  if (IsSameVersion(version, target.version()) || SharesFullBuild(version, target.version())) {
    return is_target_predecessor ? target.version_before_build() : MakeReference(active);
  }
  return std::nullopt;
}

// Returns ControllerState.activated_upserts for a full activation of `version`.
internal::UpsertHistory FindActivatedUpserts(const internal::ControllerState& state,
                                             const v1::Rollout& rollout,
                                             const internal::VersionEntry& version) {
  if (rollout.rollback() && state.rollback_target().has_included_upserts()) {
    return state.rollback_target().included_upserts();
  }
  return state.restores_upserts() ? internal::UpsertHistory() : version.upsert_history();
}

// For the full activation of `version` by `rollout`, before the active version changes.
void UpdateRollbackTarget(TableUpdate& update, const v1::Rollout& rollout,
                          const internal::VersionEntry& version) {
  internal::ControllerState& state = update.GetMutableState();
  const internal::VersionEntry& active = update.table.active();
  internal::CachedVersion target = RecordHolders(update.table, active);
  *target.mutable_version_before_build() = GetVersionBeforeBuild(state);
  if (!rollout.rollback()) {
    if (rollout.options().discard_upserts() || state.has_discarded_upserts())
      target.mutable_included_upserts();
    target.set_lacks_upserts(update.table.has_active() &&
                             state.lacking_manifest_digest() == active.manifest().digest());
  } else if (state.activated_upserts().upsert_count() < active.upsert_history().upsert_count()) {
    *target.mutable_included_upserts() = state.activated_upserts();
  }

  if (auto before_build = FindVersionBeforeBuild(update, rollout, version)) {
    *state.mutable_version_before_build() = *std::move(before_build);
  } else {
    state.clear_version_before_build();
  }
  state.clear_activated_upserts();
  if (version.has_upsert_history())
    *state.mutable_activated_upserts() = FindActivatedUpserts(state, rollout, version);
  if (update.table.has_active()) *state.mutable_rollback_target() = std::move(target);
}

// Upserts take at most half of a full history, so that they do not displace the other activations.
void TrimHistory(google::protobuf::RepeatedPtrField<v1::Activation>& history) {
  if (history.size() > kHistorySize &&
      std::ranges::count_if(history, &v1::Activation::upsert) > kHistorySize / 2) {
    history.erase(std::ranges::find_if(history, &v1::Activation::upsert));
  }
  TrimOldest(history, kHistorySize);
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
    for (const auto& delta : segment.changes().deltas()) {
      *entry.add_deltas() = delta.blob();
      entry.add_delta_merged_size_bytes(delta.merged_size_bytes());
    }
  }
  version.set_item_count(manifest::GetRowCount(manifest));
  version.set_base_manifest_digest(manifest.base_manifest_digest());
  version.set_upsert(manifest.has_upsert());
  if (manifest::HasCellShards(manifest)) {
    version.set_cell_shards_hash(index::HashStringId(manifest.cell_shards()));
  }
  if (manifest.has_upsert_history()) *version.mutable_upsert_history() = manifest.upsert_history();
  return version;
}

bool SharesFullBuild(const internal::VersionEntry& version, const internal::VersionEntry& active) {
  if (version.base_manifest_digest().empty()) return false;
  const ShardsByDigest shards = IndexShards(active);
  return version.base_manifest_digest() == active.manifest().digest() ||
         std::ranges::any_of(version.segments(), [&](const auto& segment) {
           return shards.contains(segment.digest());
         });
}

bool DoesRollbackKeepBuild(const internal::ControllerState& state) {
  // Two builds have different predecessors. Earlier releases did not record that of the target.
  const internal::CachedVersion& target = state.rollback_target();
  return state.has_version_before_build() &&
         (!target.has_version_before_build() || target.version_before_build().manifest_digest() ==
                                                    state.version_before_build().manifest_digest());
}

bool IsSameVersion(const internal::VersionEntry& left, const internal::VersionEntry& right) {
  return left.manifest().digest() == right.manifest().digest();
}

const internal::VersionEntry& GetNextVersion(const internal::RoutingTable& table, bool upsert) {
  return upsert ? table.next_upsert() : table.next();
}

const internal::VersionEntry& GetPreviousVersion(const internal::RoutingTable& table, bool upsert) {
  return upsert ? table.previous_upsert() : table.previous();
}

const internal::VersionEntry& GetTargetVersion(const internal::RoutingTable& table, bool upsert) {
  const internal::VersionEntry& next = GetNextVersion(table, upsert);
  return next.has_manifest() ? next : GetPreviousVersion(table, upsert);
}

void ActivateVersion(TableUpdate& update, v1::Rollout& rollout) {
  internal::RoutingTable& table = update.table;
  internal::ControllerState& state = update.GetMutableState();
  internal::VersionEntry version = GetTargetVersion(table, rollout.upsert());
  if (rollout.upsert()) {
    table.clear_next_upsert();
    *state.mutable_upsert_rollback_target() = RecordHolders(table, table.active());
    *table.mutable_previous_upsert() = table.active();
    table.set_upsert_count(table.upsert_count() + 1);
  } else {
    table.clear_next();
    UpdateRollbackTarget(update, rollout, version);
    if (table.has_active()) *table.mutable_previous() = table.active();
    state.clear_upsert_rollback_target();
    state.clear_upsert_retention();
    table.set_upsert_count(0);
  }
  RetainUpsertLog(update, rollout, version);
  table.set_epoch(table.epoch() + 1);
  table.set_number(std::max(table.number(), table.epoch() * kTableNumbersPerEpoch));
  version.set_activation_epoch(table.epoch());
  *table.mutable_active() = std::move(version);

  rollout.set_epoch(table.epoch());
  ClearDroppedHolds(update, rollout.upsert());
  state.set_activation_table_number(table.number());
  if (rollout.upsert()) {
    *state.mutable_upsert_retention() = ComputeRetention(update, rollout);
  } else if (table.has_previous()) {
    *state.mutable_retention() = ComputeRetention(update, rollout);
  }
  v1::Activation& activation = *state.add_history();
  activation.set_epoch(table.epoch());
  activation.set_version(table.active().name());
  activation.set_space(table.active().space());
  activation.set_time_ms(update.wall_time_ms);
  activation.set_rollback(rollout.rollback());
  activation.set_upsert(rollout.upsert());
  TrimHistory(*state.mutable_history());
}

void RetirePreviousVersion(TableUpdate& update) {
  update.table.clear_previous();
  update.GetMutableState().clear_retention();
}

bool IsPreviousVersionRecent(const TableUpdate& update) {
  return update.observations.GetTableAge(update.GetState().retention().start_table_number(),
                                         update.now) <
         std::min(update.options.idle_period, kCheckpointInterval);
}

bool IsPreviousVersionIdle(const TableUpdate& update) {
  // A router falls back only for a space that the active version does not have.
  if (update.table.previous().space() == update.table.active().space()) return true;
  const uint64_t activation_number = update.GetState().retention().start_table_number();
  const Duration idle_period = update.options.idle_period;
  const auto is_router_idle = [&](const auto& entry) {
    return entry.second->table_number() >= activation_number &&
           entry.second->fallback_idle_seconds() >= ToSeconds(idle_period);
  };
  // A router without a lease still sends queries, which only the nodes can report.
  const auto is_node_idle = [&](const auto& entry) {
    const internal::ManifestReport* manifest =
        FindManifestReport(*entry.second, update.table.previous());
    return manifest == nullptr || manifest->idle_seconds() >= ToSeconds(idle_period);
  };
  return !IsFrozen(update.table) && !update.reports.nodes.empty() &&
         !IsPreviousVersionRecent(update) &&
         !update.observations.WasPreviousVersionLoading(idle_period, update.now) &&
         std::ranges::all_of(update.reports.routers, is_router_idle) &&
         std::ranges::all_of(update.reports.nodes, is_node_idle);
}

int64_t GetRetentionTimeMs(const TableUpdate& update, const internal::Retention& retention) {
  if (retention.checkpoint_table_number() == 0) return update.wall_time_ms;
  const Duration age =
      update.observations.GetTableAge(retention.checkpoint_table_number(), update.now);
  return retention.checkpoint_time_ms() + age / std::chrono::milliseconds(1);
}

void AdvanceRetentionClock(TableUpdate& update, bool upsert) {
  internal::ControllerState& state = update.GetMutableState();
  if (!(upsert ? state.has_upsert_retention() : state.has_retention())) return;
  internal::Retention& retention =
      upsert ? *state.mutable_upsert_retention() : *state.mutable_retention();
  const int64_t time_ms = GetRetentionTimeMs(update, retention);
  const std::chrono::milliseconds elapsed(time_ms - retention.checkpoint_time_ms());
  if (retention.checkpoint_time_ms() <
          std::max(retention.earliest_time_ms(), retention.latest_time_ms()) &&
      elapsed >= kCheckpointInterval) {
    retention.set_checkpoint_time_ms(time_ms);
    retention.set_checkpoint_table_number(update.table.number());
  }
}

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

std::string ApplyRetention(TableUpdate& update) {
  const internal::Retention& retention = update.GetState().retention();
  const std::string& name = update.table.previous().name();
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
