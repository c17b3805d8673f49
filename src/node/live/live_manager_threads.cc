// The background threads of LiveManager.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "absl/cleanup/cleanup.h"
#include "change_log/writer/memory_admission.h"
#include "cluster/cluster_hash.h"
#include "common/memory_headroom.h"
#include "common/metrics.h"
#include "common/process.h"
#include "node/live/deleted_items.h"
#include "node/live/live_manager.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 1s;
constexpr Duration kCompactionInterval = 200ms;
// A replay calls AdmitReplayBytes after at most this many changes.
constexpr uint64_t kCheckIntervalChangeCount = 16'384;
// Snapshots keep the sources of a compaction for seconds, in which writes need memory too.
constexpr uint64_t kFreeBytesPerCompactionByte = 4;
// With less free memory, as between the waves of a rationed rollout, writes need it more than
// filters need an index of changed values.
constexpr uint64_t kLimitBytesPerAmpleFreeByte = 10;
// A replay takes at most this part of the free memory between two compactions, so that a copy of
// its buffers always fits.
constexpr uint64_t kFreeBytesPerReplayedByte = 4;
// It leaves this part of its size to the allocations that it does not predict.
constexpr uint64_t kReplayedBytesPerSlackByte = 32;
// The last entries of a catch-up are applied under the lock, so they must be few.
constexpr size_t kMaxFinalEntryCount = 2;

std::vector<LiveReplicaPointer> ListReplicas(const auto& replicas_by_key) {
  const auto replicas = std::views::values(replicas_by_key);
  return {replicas.begin(), replicas.end()};
}

uint64_t CountReplicaBytes(std::span<const LiveReplicaPointer> replicas) {
  uint64_t size_bytes = 0;
  for (const LiveReplicaPointer& replica : replicas) size_bytes += replica->GetSizeBytes();
  return size_bytes;
}

uint64_t CountHeadroomBytes(const LiveUsage& usage) {
  return GetWriteHeadroomBytes(usage.GetServingBytes()) +
         (usage.replaying_bytes / kReplayedBytesPerSlackByte);
}

// Returns whether `compact_shards` has compacted anything.
bool RunCompaction(
    std::span<const LiveReplicaPointer> replicas,
    absl::FunctionRef<absl::StatusOr<bool>(std::span<index::LiveShard* const>)> compact_shards) {
  std::vector<index::LiveShard*> shards;
  for (const LiveReplicaPointer& replica : replicas) shards.push_back(&replica->GetLiveShard());
  absl::StatusOr<bool> has_compacted;
  try {
    has_compacted = compact_shards(shards);
  } catch (const std::bad_alloc&) {
    has_compacted = absl::ResourceExhaustedError("out of memory: an allocation failed");
  }
  if (!has_compacted.ok()) {
    spdlog::warn("cannot compact the changes of {} replicas: {}", replicas.size(),
                 has_compacted.status());
  } else if (!*has_compacted) {
    return false;
  }
  GetCounter("lockstep_node_compactions_total", "Compactions of replicas' changes, by outcome.",
             {{"outcome", has_compacted.ok() ? "compacted" : "failed"}})
      .Increment();
  return has_compacted.ok();
}

}  // namespace

// A compaction may be what frees memory, so it can use the whole margin that writes leave.
uint64_t LiveManager::CountCompactionBytes() const {
  const uint64_t free_bytes = CountFreeBytes();
  const absl::MutexLock lock(&mutex_);
  return std::clamp(change_log::GetLiveMarginBytes(MeasureLiveUsage().size_bytes),
                    free_bytes / kFreeBytesPerCompactionByte, free_bytes);
}

uint64_t LiveManager::CountFreeBytes() const {
  const uint64_t limit_bytes = environment_.get_live_limit();
  const absl::MutexLock lock(&mutex_);
  const LiveUsage usage = MeasureLiveUsage();
  return limit_bytes - std::min(limit_bytes, usage.size_bytes + CountHeadroomBytes(usage));
}

bool LiveManager::CompactReplicas(std::span<const LiveReplicaPointer> replicas,
                                  uint64_t max_bytes) const {
  const bool is_memory_short =
      CountFreeBytes() < environment_.index_memory_limit_bytes / kLimitBytesPerAmpleFreeByte;
  return RunCompaction(replicas, [&](std::span<index::LiveShard* const> shards) {
    return index::LiveShard::CompactShards(shards, max_bytes, is_memory_short);
  });
}

change_log::ChangeVisitor LiveManager::MakeLimitedApplier(const LiveReplicaSet& replicas) const {
  // `admitted_bytes` is what the replicas may grow by until the next measurement.
  return [this, &replicas, admitted_bytes = uint64_t{0}](
             uint64_t position, int64_t time_ms, const v1::Change& change) mutable -> absl::Status {
    const uint64_t change_bytes =
        replicas.CountSetupBytes(position, change) + (2 * change.ByteSizeLong());
    if (change_bytes > admitted_bytes) {
      const uint64_t free_bytes = CountFreeBytes();
      if (change_bytes > free_bytes)
        return absl::ResourceExhaustedError("the changes would exceed the index memory limit");
      admitted_bytes = free_bytes / kFreeBytesPerReplayedByte;
    }
    admitted_bytes -= std::min(admitted_bytes, replicas.ApplyChange(position, time_ms, change));
    return absl::OkStatus();
  };
}

void LiveManager::IndexUncommittedChanges(const LiveReplicaSet& replicas) const {
  RunCompaction(ListReplicas(replicas.GetReplicas()),
                [&](std::span<index::LiveShard* const> shards) {
                  return index::LiveShard::IndexUncommittedChanges(
                      shards, [&] { return CountCompactionBytes(); });
                });
}

std::vector<LiveManager::PendingReplica> LiveManager::ChooseBatch(TimePoint now) const {
  std::vector<PendingReplica> batch;
  // Before that, the follower may still skip to a checkpoint, which would abort the catch-up.
  if (!status_->CanAnswer()) return batch;
  for (const PendingReplica& pending : pending_replicas_) {
    if (!batch.empty() && pending.version != batch.front().version) break;
    const auto failure = failures_.find(pending.key);
    if (failure != failures_.end() && now < failure->second.retry_time) continue;
    if (!pending.is_deferred && !applier_.GetReplicas().contains(pending.key))
      batch.push_back(pending);
  }
  return batch;
}

void LiveManager::RunCatchUpThread(const std::stop_token& stop_token) {
  SetThreadName("catch-up");
  LowerThreadPriority();
  while (!stop_token.stop_requested()) {
    // The replicas that become warm during one replay share the next.
    std::vector<PendingReplica> batch;
    {
      const absl::MutexLock lock(&mutex_);
      const auto has_batch = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
        batch = ChooseBatch(Clock::now());
        return !batch.empty();
      };
      if (!changed_condition_.WaitUntil(mutex_, stop_token, TimePoint::max(), has_batch)) return;
    }
    const TimePoint start_time = Clock::now();
    absl::Status status;
    try {
      status = CatchUpWithinLimit(batch, stop_token);
    } catch (const std::bad_alloc&) {
      status = absl::ResourceExhaustedError("out of memory: an allocation failed");
    }
    GetCounter("lockstep_node_log_replays_total", "Replays for new replicas, by outcome.",
               {{"outcome", status.ok() ? "replayed" : "failed"}})
        .Increment();
    if (status.ok()) {
      spdlog::info("replayed the change log for {} shards of version {:?} in {:.3f} s",
                   batch.size(), batch.front().version->manifest.name(),
                   ToSeconds(Clock::now() - start_time));
    } else if (!absl::IsCancelled(status)) {
      spdlog::warn("cannot replay the change log for {} shards of version {:?}: {}", batch.size(),
                   batch.front().version->manifest.name(), status);
      // The version's content is not at fault, whatever the code.
      status = absl::UnavailableError(fmt::format("cannot replay the change log: {}", status));
      for (const PendingReplica& pending : batch) RecordFailure(pending, status);
    }
    environment_.request_step();
  }
}

absl::StatusOr<LiveReplicaPointer> LiveManager::CreateReplica(
    const PendingReplica& pending, internal::PendingItems& pending_items) const {
  const index::Segment* segment = pending.base->segment;
  const auto& reference = pending.GetSegment();
  const auto load_message = [this](const internal::BlobReference& blob_reference,
                                   google::protobuf::MessageLite& message) -> absl::Status {
    if (blob_reference.digest().empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(const cluster::LoadedBlob blob,
                              environment_.load_blob(blob_reference));
    const std::string_view bytes = blob.buffer.GetStringView();
    return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
               ? absl::OkStatus()
               : absl::DataLossError("the blob does not parse");
  };
  internal::IdOverrides overrides;
  LOCKSTEP_RETURN_IF_ERROR(load_message(reference.id_overrides(), overrides));
  LOCKSTEP_RETURN_IF_ERROR(load_message(reference.pending_items(), pending_items));
  if (const absl::MutexLock lock(&mutex_);
      cluster::AreDifferentClusters(pending_items.cluster_hash(), replica_snapshot_.cluster_hash)) {
    pending_items.Clear();
  }
  auto replica = std::make_unique<LiveReplica>(
      *pending.version, std::shared_ptr<const index::Segment>(pending.base, segment),
      std::move(overrides));
  return LiveReplicaPointer(replica.release(), [&unmapper = environment_.unmapper](auto* dropped) {
    boost::asio::post(unmapper, [owned = std::unique_ptr<LiveReplica>(dropped)] {});
  });
}

absl::Status LiveManager::AddItemsWithinLimit(const internal::PendingItems& items,
                                              LiveReplica& replica,
                                              const LiveReplicaSet::ReplicasByKey& replicas,
                                              const std::stop_token& stop_token) {
  // The size that `replica` may reach.
  uint64_t admitted_bytes = 0;
  return replica.AddPendingItems(items, [&](const v1::Change& change) -> absl::Status {
    const uint64_t change_bytes = 2 * change.ByteSizeLong();
    if (replica.GetSizeBytes() + change_bytes <= admitted_bytes) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                              AdmitReplayBytes(replicas, [&] { return change_bytes; }, stop_token));
    admitted_bytes = replica.GetSizeBytes() + size_bytes;
    return absl::OkStatus();
  });
}

absl::Status LiveManager::CatchUpWithinLimit(const std::vector<PendingReplica>& batch,
                                             const std::stop_token& stop_token) {
  attempt_ = {};
  absl::Status status = CatchUpBatch(batch, stop_token);
  if (attempt_.refused_bytes == 0) return status;
  attempt_ = {.omits_deleted_items = true};
  status = CatchUpBatch(batch, stop_token);
  const absl::MutexLock lock(&mutex_);
  refused_bytes_ = std::max(refused_bytes_, attempt_.refused_bytes);
  return status;
}

absl::Status LiveManager::CatchUpBatch(const std::vector<PendingReplica>& batch,
                                       const std::stop_token& stop_token) {
  const absl::Cleanup end_catch_up = [this] {
    const absl::MutexLock lock(&mutex_);
    replaying_replicas_.clear();
    applier_.CancelCatchUp();
  };
  LiveReplicaSet::ReplicasByKey replicas;
  for (const PendingReplica& pending : batch) {
    if (stop_token.stop_requested()) return absl::CancelledError("the node is stopping");
    internal::PendingItems items;
    if (auto replica = CreateReplica(pending, items); replica.ok()) {
      replicas.emplace(pending.key, *replica);
      absl::ReleasableMutexLock lock(&mutex_);
      replaying_replicas_.emplace(pending.key, *replica);
      lock.Release();
      LOCKSTEP_RETURN_IF_ERROR(AddItemsWithinLimit(items, **replica, replicas, stop_token));
    } else {
      const absl::Status status = AddContext(
          replica.status(),
          fmt::format("the id overrides and pending items of shard {} of version {:?}",
                      pending.base->segment->GetShard(), pending.version->manifest.name()));
      spdlog::warn("cannot load {}", status);
      RecordFailure(pending, status);
    }
  }
  if (replicas.empty()) return absl::OkStatus();
  {
    const absl::MutexLock lock(&mutex_);
    applier_.BeginCatchUp();
  }
  CatchUp catch_up(std::move(replicas));
  return RunCatchUp(catch_up, stop_token);
}

absl::Status LiveManager::ReplayWithinLimit(CatchUp& catch_up, const std::stop_token& stop_token) {
  uint64_t change_count = 0;
  // The value that CatchUp::GetGrownBytes may reach.
  uint64_t admitted_bytes = 0;
  const auto admit_change = [&](uint64_t position, const v1::Change& change) -> absl::Status {
    const auto estimate_bytes = [&] { return catch_up.EstimateChangeBytes(position, change); };
    if (change_count++ % kCheckIntervalChangeCount != 0 &&
        catch_up.GetGrownBytes() + estimate_bytes() <= admitted_bytes) {
      return absl::OkStatus();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                              AdmitReplayBytes(catch_up.GetReplicas(), estimate_bytes, stop_token));
    admitted_bytes = catch_up.GetGrownBytes() + size_bytes;
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(catch_up.ReplayChanges([&](uint64_t start, const auto& visitor) {
    const auto visit_change = [&](uint64_t position, int64_t time_ms,
                                  const v1::Change& change) -> absl::Status {
      LOCKSTEP_RETURN_IF_ERROR(admit_change(position, change));
      return visitor(position, time_ms, change);
    };
    return attempt_.omits_deleted_items ? ReplayWithoutDeletedItems(environment_.replay_changes,
                                                                    start, visit_change, stop_token)
                                        : environment_.replay_changes(start, visit_change);
  }));
  GetCounter("lockstep_node_replayed_changes_total", "Changes read for new replicas.")
      .Increment(change_count);
  if (!stop_token.stop_requested())
    CompactReplicas(ListReplicas(catch_up.GetReplicas()), CountFreeBytes() / 2);
  return absl::OkStatus();
}

absl::Status LiveManager::RunCatchUp(CatchUp& catch_up, const std::stop_token& stop_token) {
  const auto can_finish = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return applier_.CanFinishCatchUp(catch_up);
  };
  for (bool needs_replay = true; !stop_token.stop_requested();) {
    if (needs_replay) LOCKSTEP_RETURN_IF_ERROR(ReplayWithinLimit(catch_up, stop_token));
    absl::ReleasableMutexLock buffer_lock(&mutex_);
    if (!changed_condition_.WaitUntil(mutex_, stop_token, TimePoint::max(), can_finish)) break;
    needs_replay = applier_.NeedsReplay(catch_up);
    if (needs_replay) continue;
    const std::vector<change_log::EntryPointer> entries = applier_.TakeBufferedEntries();
    buffer_lock.Release();
    catch_up.ApplyEntries(entries);
    if (entries.size() > kMaxFinalEntryCount) continue;

    const absl::MutexLock apply_lock(&apply_mutex_);
    const absl::MutexLock lock(&mutex_);
    needs_replay = applier_.NeedsReplay(catch_up);
    if (needs_replay) continue;
    LOCKSTEP_RETURN_IF_ERROR(applier_.FinishCatchUp(catch_up));
    for (const auto& [key, replica] : catch_up.GetReplicas()) failures_.erase(key);
    replaying_replicas_.clear();
    return absl::OkStatus();
  }
  return absl::CancelledError("the node is stopping");
}

absl::StatusOr<uint64_t> LiveManager::AdmitReplayBytes(
    const LiveReplicaSet::ReplicasByKey& replicas_by_key,
    absl::FunctionRef<uint64_t()> estimate_change_bytes, const std::stop_token& stop_token) {
  LOCKSTEP_RETURN_IF_ERROR(CheckMemoryHeadroom(0));
  const std::vector<LiveReplicaPointer> replicas = ListReplicas(replicas_by_key);
  // No snapshot keeps the sources. Merges take only half, so that their results can be copied again
  // once rows of them are deleted.
  if (CountFreeBytes() < kFreeBytesPerReplayedByte * CountReplicaBytes(replicas))
    CompactReplicas(replicas, CountFreeBytes() / 2);
  while (estimate_change_bytes() > CountFreeBytes() && !stop_token.stop_requested()) {
    if (!CompactReplicas(replicas, CountFreeBytes())) break;
  }
  const uint64_t free_bytes = CountFreeBytes();
  const uint64_t change_bytes = estimate_change_bytes();
  const absl::MutexLock lock(&mutex_);
  if (stop_token.stop_requested() ||
      std::ranges::none_of(pending_replicas_, [&](const PendingReplica& pending) {
        return replicas_by_key.contains(pending.key);
      })) {
    return absl::CancelledError("the replicas are no longer needed");
  }
  if (change_bytes <= free_bytes)
    return std::max(change_bytes, free_bytes / kFreeBytesPerReplayedByte);
  const LiveUsage usage = MeasureLiveUsage();
  attempt_.refused_bytes =
      usage.replaying_bytes + change_bytes + GetWriteHeadroomBytes(usage.size_bytes);
  return absl::ResourceExhaustedError(
      fmt::format("its changes need more than the {} bytes that the index memory limit leaves",
                  usage.replaying_bytes + free_bytes));
}

void LiveManager::RecordFailure(const PendingReplica& pending, const absl::Status& status) {
  const absl::MutexLock lock(&mutex_);
  failures_[pending.key] = {status, Clock::now() + kRetryDelay};
}

void LiveManager::RunCompactionThread(const std::stop_token& stop_token) {
  SetThreadName("compact");
  while (SleepFor(kCompactionInterval, stop_token)) {
    absl::ReleasableMutexLock lock(&mutex_);
    const std::vector<LiveReplicaPointer> replicas = ListReplicas(applier_.GetReplicas());
    lock.Release();
    const uint64_t oldest_position =
        environment_.snapshot_holder.GetSnapshot()->log.oldest_position;
    for (const LiveReplicaPointer& replica : replicas)
      replica->GetLiveShard().ReleaseBefore(oldest_position);
    CompactReplicas(replicas, CountCompactionBytes());
  }
}

}  // namespace lockstep::node
