#include "node/live/live_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

namespace lockstep::node {
namespace {

// An item that has lacked its vector for this long is overdue.
constexpr std::chrono::milliseconds kMissingVectorGracePeriod = std::chrono::minutes(1);
// Bounds the size of a report.
constexpr size_t kMaxTagLimitIdCount = 1024;

void ReportMissingVectors(const ServedVersion& version, internal::ManifestReport& report) {
  const auto overdue_time = std::chrono::system_clock::now() - kMissingVectorGracePeriod;
  const int64_t overdue_time_ms = overdue_time.time_since_epoch() / std::chrono::milliseconds(1);
  for (const LiveReplicaPointer& replica : version.snapshots->GetReplicas()) {
    const uint64_t count = replica ? replica->GetLiveShard().CountMissingVectors() : 0;
    if (count == 0) continue;
    internal::MissingVectorCount& missing = *report.add_missing_vectors();
    missing.set_shard(replica->GetShard());
    missing.set_count(count);
    missing.set_overdue_count(replica->GetLiveShard().CountMissingVectors(overdue_time_ms));
  }
}

uint64_t FindFirstPosition(const ServedVersion& version) {
  uint64_t position = 0;
  for (const LiveReplicaPointer& replica : version.snapshots->GetReplicas()) {
    if (replica == nullptr) continue;
    const auto& segment = version.loaded->manifest.segments(static_cast<int>(replica->GetShard()));
    position = std::max({position, replica->GetFirstPosition(), segment.log_position()});
  }
  return position;
}

void ReportTags(const LiveReplicaSet::ReplicasByKey& replicas, internal::NodeReport& report) {
  std::set<uint64_t> ids;
  index::TagSizes sizes;
  for (const auto& [key, replica] : replicas) {
    const index::LiveShard& shard = replica->GetLiveShard();
    sizes.RaiseTo(shard.GetMeanTagSizes());
    for (const uint64_t id : shard.ListTagLimitIds(kMaxTagLimitIdCount - ids.size()))
      ids.insert(id);
  }
  report.mutable_tag_limit_ids()->Assign(ids.begin(), ids.end());
  sizes.KeepLargestFields();
  report.set_row_tag_bytes(sizes.row_bytes);
  report.set_other_tag_field_bytes(sizes.other_field_bytes);
  for (const auto& [field, size_bytes] : sizes.field_bytes) {
    internal::TagFieldSize& size = *report.add_tag_field_sizes();
    size.set_field(field);
    size.set_size_bytes(size_bytes);
  }
}

internal::ManifestReport& FindManifestReport(const LoadedVersion& version,
                                             internal::NodeReport& report) {
  return *std::ranges::find(*report.mutable_manifests(), version.digest,
                            &internal::ManifestReport::manifest_digest);
}

}  // namespace

LiveManager::LiveManager(Environment environment)
    : environment_(std::move(environment)),
      catch_up_thread_(std::bind_front(&LiveManager::RunCatchUpThread, this)),
      compaction_thread_(std::bind_front(&LiveManager::RunCompactionThread, this)) {}

void LiveManager::SetBlocklist(cluster::BlocklistPointer blocklist) {
  const absl::MutexLock lock(&mutex_);
  replica_snapshot_.blocklist.swap(blocklist);
  PublishSnapshot();
}

void LiveManager::ResetLog(const internal::LogHistory& history) {
  absl::ReleasableMutexLock begin_lock(&mutex_);
  const internal::LogPoint end = applier_.GetEnd();
  if (end.position() == history.end().position() && end.term() == history.end().term()) return;
  std::optional<LiveReplicaSet> replicas = applier_.BeginSkip(history);
  begin_lock.Release();
  const bool has_skipped = replicas && ReplaySkippedChanges(*replicas, end.position());
  if (has_skipped) IndexUncommittedChanges(*replicas);
  {
    const absl::MutexLock lock(&mutex_);
    if (has_skipped) {
      applier_.FinishSkip(history, Clock::now());
    } else {
      applier_.ResetLog(history);
      replica_snapshot_.versions.clear();
    }
    PublishSnapshot();
    changed_condition_.NotifyAll();
  }
  environment_.request_step();
}

bool LiveManager::ReplaySkippedChanges(LiveReplicaSet& replicas, uint64_t position) const {
  const auto result = environment_.replay_changes(position, MakeLimitedApplier(replicas));
  if (!result.ok()) {
    spdlog::warn("cannot replay the change log after position {}, so all replicas start again: {}",
                 position, result.status());
  }
  return result.ok();
}

bool LiveManager::ApplyChanges(const LiveReplicaSet& replicas,
                               const change_log::Entry& entry) const {
  if (replicas.GetReplicas().empty() ||
      std::ranges::count(entry.header.unchecked_node_names(), environment_.node_name) == 0) {
    replicas.ApplyChanges(entry);
    return true;
  }
  const change_log::ChangeVisitor apply_change = MakeLimitedApplier(replicas);
  const absl::Status status = entry.VisitChanges([&](const v1::Change& change) {
    return apply_change(entry.GetPosition(), entry.header.time_ms(), change);
  });
  if (!status.ok()) {
    spdlog::warn(
        "cannot apply log entry {}, which was admitted while this node had no lease, so "
        "all replicas start again: {}",
        entry.GetPosition(), status);
  }
  return status.ok();
}

void LiveManager::ApplyEntry(const change_log::EntryPointer& entry) {
  absl::ReleasableMutexLock apply_lock(&apply_mutex_);
  absl::ReleasableMutexLock begin_lock(&mutex_);
  const std::shared_ptr<const LiveReplicaSet> replicas = applier_.GetReplicaSet();
  begin_lock.Release();
  // Queries see none of the changes until the published window includes the entry.
  const bool is_applied = ApplyChanges(*replicas, *entry);
  if (is_applied) {
    IndexUncommittedChanges(*replicas);
    replicas->CommitChanges();
  }
  {
    const absl::MutexLock lock(&mutex_);
    if (!is_applied) {
      applier_.RetainReplicas({});
      replica_snapshot_.versions.clear();
    }
    applier_.FinishEntry(entry, Clock::now());
    PublishSnapshot();
    if (!replaying_replicas_.empty()) changed_condition_.NotifyAll();
  }
  apply_lock.Release();
  if (!is_applied) environment_.request_step();
}

void LiveManager::UpdateLogStatus(const change_log::FollowerStatusPointer& status) {
  {
    const absl::MutexLock lock(&mutex_);
    const change_log::FollowerStatusPointer previous = std::exchange(status_, status);
    if (status->is_caught_up == previous->is_caught_up &&
        status->is_diverged == previous->is_diverged &&
        status->history.takedown_position() == previous->history.takedown_position()) {
      return;
    }
    PublishSnapshot();
  }
  environment_.request_step();
}

void LiveManager::PublishReplicas(ReplicaSnapshot replica_snapshot,
                                  const std::set<std::string>& deferred_digests,
                                  internal::NodeReport& report) {
  // By segment digest: the first version that lists it, which is the most urgent one.
  std::map<std::string, const LoadedVersion*> first_versions;
  for (const ServedVersion& version : replica_snapshot.versions) {
    for (const auto& segment : version.loaded->manifest.segments()) {
      first_versions.emplace(segment.blob().digest(), version.loaded.get());
    }
  }
  const absl::MutexLock lock(&mutex_);
  pending_replicas_.clear();
  std::set<std::string> keys;
  for (ServedVersion& version : replica_snapshot.versions) {
    AttachReplicas(version, keys);
    internal::ManifestReport& manifest = FindManifestReport(*version.loaded, report);
    ReportMissingVectors(version, manifest);
    manifest.set_first_log_position(FindFirstPosition(version));
  }
  for (PendingReplica& pending : pending_replicas_)
    pending.is_deferred = deferred_digests.contains(pending.GetSegment().blob().digest());
  applier_.RetainReplicas(keys);
  std::erase_if(failures_, [&](const auto& item) { return !keys.contains(item.first); });
  ReportPendingReplicas(first_versions, report);
  ReportTags(applier_.GetReplicas(), report);
  *report.mutable_log() = status_->MakeReport();
  *report.mutable_log()->mutable_end() = applier_.GetEnd();

  std::erase_if(replica_snapshot.versions, [](const ServedVersion& version) {
    return std::ranges::all_of(version.replicas, std::logical_not());
  });
  replica_snapshot.blocklist = replica_snapshot_.blocklist;
  replica_snapshot_ = std::move(replica_snapshot);
  applier_.ExpirePositions(Clock::now(), environment_.snapshot_holder.FindOldestPinnedPosition());
  PublishSnapshot();
  if (!pending_replicas_.empty()) changed_condition_.NotifyAll();
}

void LiveManager::AttachReplicas(ServedVersion& version, std::set<std::string>& keys) {
  std::vector<LiveReplicaPointer> live_replicas(version.replicas.size());
  for (uint32_t shard = 0; shard < version.replicas.size(); ++shard) {
    if (!version.replicas[shard]) continue;
    const std::string& key =
        *keys.insert(MakeLiveReplicaKey(version.loaded->manifest, shard)).first;
    if (const auto found = applier_.GetReplicas().find(key);
        found != applier_.GetReplicas().end()) {
      live_replicas[shard] = found->second;
    } else {
      pending_replicas_.push_back(
          {key, version.loaded, std::exchange(version.replicas[shard], {})});
    }
  }
  version.snapshots = std::make_shared<VersionSnapshots>(std::move(live_replicas));
}

void LiveManager::ReportPendingReplicas(
    const std::map<std::string, const LoadedVersion*>& first_versions,
    internal::NodeReport& report) const {
  if (pending_replicas_.empty()) return;
  std::map<std::string_view, internal::ReplicaReport*> replicas;
  for (internal::ReplicaReport& replica : *report.mutable_replicas()) {
    replicas.emplace(replica.segment_digest(), &replica);
  }
  for (const PendingReplica& pending : pending_replicas_) {
    const uint32_t shard = pending.base->segment->GetShard();
    FindManifestReport(*pending.version, report).add_incomplete_shards(shard);
    const std::string& digest = pending.GetSegment().blob().digest();
    internal::ReplicaReport& replica = *replicas.at(digest);
    const auto failure = failures_.find(pending.key);
    const absl::Status status =
        failure != failures_.end() ? failure->second.status : absl::Status();
    if (!status.ok()) replica.set_error(std::string(status.message()));
    // A segment stays warm for its base while a refresh catches up.
    if (first_versions.at(digest) != pending.version.get()) continue;
    replica.set_state(absl::IsDataLoss(status) ? internal::REPLICA_STATE_FAILED
                                               : internal::REPLICA_STATE_WARMING);
  }
}

void LiveManager::PublishSnapshot() {
  replica_snapshot_.log = applier_.GetWindow();
  replica_snapshot_.log.can_answer = status_->CanAnswer();
  environment_.snapshot_holder.PublishSnapshot(
      std::make_shared<const ReplicaSnapshot>(replica_snapshot_));
}

bool LiveManager::IsCatchingUp(const std::string& manifest_digest) const {
  const absl::MutexLock lock(&mutex_);
  for (const PendingReplica& pending : pending_replicas_) {
    if (pending.version->digest != manifest_digest) continue;
    const auto failure = failures_.find(pending.key);
    if (failure == failures_.end() || !absl::IsDataLoss(failure->second.status)) return true;
  }
  return false;
}

LiveUsage LiveManager::MeasureLiveUsage() const {
  LiveUsage usage = {.log_position = applier_.GetEnd().position()};
  for (const auto& [key, replica] : replaying_replicas_)
    usage.replaying_bytes += replica->GetSizeBytes();
  usage.size_bytes = usage.replaying_bytes;
  for (const auto& [key, replica] : applier_.GetReplicas())
    usage.size_bytes += replica->GetSizeBytes();
  return usage;
}

LiveUsage LiveManager::TakeLiveUsage() {
  const absl::MutexLock lock(&mutex_);
  LiveUsage usage = MeasureLiveUsage();
  usage.refused_bytes = std::exchange(refused_bytes_, 0);
  for (const auto& [key, replica] : applier_.GetReplicas())
    usage.tag_table_bytes += replica->GetLiveShard().CountTagTableBytes();
  return usage;
}

void LiveManager::Stop() {
  catch_up_thread_ = {};
  compaction_thread_ = {};
  const absl::MutexLock apply_lock(&apply_mutex_);
  const absl::MutexLock lock(&mutex_);
  applier_.RetainReplicas({});
  pending_replicas_.clear();
  replica_snapshot_.versions.clear();
  PublishSnapshot();
}

}  // namespace lockstep::node
