// The background threads of LiveManager.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "absl/cleanup/cleanup.h"
#include "change_log/writer/memory_admission.h"
#include "common/memory_headroom.h"
#include "common/metrics.h"
#include "common/process.h"
#include "node/live/live_manager.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 1s;
constexpr Duration kCompactionInterval = 200ms;
// A replay calls AdmitChanges after at most this many changes.
constexpr uint64_t kCheckIntervalChangeCount = 16'384;
// Snapshots keep the sources of a compaction for seconds, in which writes need memory too.
constexpr uint64_t kFreeBytesPerCompactionByte = 4;
// The last entries of a catch-up are applied under the lock, so they must be few.
constexpr size_t kMaxFinalEntryCount = 2;

std::vector<LiveReplicaPointer> ListReplicas(const auto& replicas_by_key) {
  const auto replicas = std::views::values(replicas_by_key);
  return {replicas.begin(), replicas.end()};
}

// Any replica may receive all of the next `change_count` changes.
uint64_t CountBufferGrowthBytes(const CatchUp& catch_up, uint64_t change_count) {
  uint64_t size_bytes = 0;
  for (const auto& [key, replica] : catch_up.GetReplicas())
    size_bytes += replica->GetLiveShard().CountBufferGrowthBytes(change_count);
  return size_bytes;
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
  const uint64_t live_bytes = MeasureLiveUsage().size_bytes;
  return limit_bytes - std::min(limit_bytes, live_bytes + GetWriteHeadroomBytes(live_bytes));
}

void LiveManager::CompactReplicas(std::span<const LiveReplicaPointer> replicas) const {
  std::vector<index::LiveShard*> shards;
  for (const LiveReplicaPointer& replica : replicas) shards.push_back(&replica->GetLiveShard());
  absl::StatusOr<bool> has_compacted;
  try {
    has_compacted = index::LiveShard::CompactShards(shards, CountCompactionBytes());
  } catch (const std::bad_alloc&) {
    has_compacted = absl::ResourceExhaustedError("out of memory: an allocation failed");
  }
  if (!has_compacted.ok()) {
    spdlog::warn("cannot compact the changes of {} replicas: {}", replicas.size(),
                 has_compacted.status());
  } else if (!*has_compacted) {
    return;
  }
  GetCounter("lockstep_node_compactions_total", "Compactions of replicas' changes, by outcome.",
             {{"outcome", has_compacted.ok() ? "compacted" : "failed"}})
      .Increment();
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
    absl::Status status;
    try {
      status = CatchUpBatch(batch, stop_token);
    } catch (const std::bad_alloc&) {
      status = absl::ResourceExhaustedError("out of memory: an allocation failed");
    }
    GetCounter("lockstep_node_log_replays_total", "Replays for new replicas, by outcome.",
               {{"outcome", status.ok() ? "replayed" : "failed"}})
        .Increment();
    if (!status.ok() && !absl::IsCancelled(status)) {
      spdlog::warn("cannot replay the change log for {} shards of version {:?}: {}", batch.size(),
                   batch.front().version->manifest.name(), status);
      // The version's content is not at fault, whatever the code.
      status = absl::UnavailableError(fmt::format("cannot replay the change log: {}", status));
      for (const PendingReplica& pending : batch) RecordFailure(pending, status);
    }
    environment_.request_step();
  }
}

absl::StatusOr<LiveReplicaPointer> LiveManager::CreateReplica(const PendingReplica& pending) const {
  const index::Segment* segment = pending.base->segment;
  const auto& reference = pending.GetSegment();
  internal::IdOverrides overrides;
  if (reference.has_id_overrides()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const cluster::LoadedBlob blob,
                              environment_.load_blob(reference.id_overrides()));
    const std::string_view bytes = blob.buffer.GetStringView();
    if (!overrides.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return absl::DataLossError("the blob does not parse");
    }
  }
  auto replica = std::make_unique<LiveReplica>(
      *pending.version, std::shared_ptr<const index::Segment>(pending.base, segment),
      std::move(overrides));
  return LiveReplicaPointer(replica.release(), [&unmapper = environment_.unmapper](auto* dropped) {
    boost::asio::post(unmapper, [owned = std::unique_ptr<LiveReplica>(dropped)] {});
  });
}

absl::Status LiveManager::CatchUpBatch(const std::vector<PendingReplica>& batch,
                                       const std::stop_token& stop_token) {
  LiveReplicaSet::ReplicasByKey replicas;
  for (const PendingReplica& pending : batch) {
    if (stop_token.stop_requested()) return absl::CancelledError("the node is stopping");
    if (auto replica = CreateReplica(pending); replica.ok()) {
      replicas.emplace(pending.key, *std::move(replica));
    } else {
      const absl::Status status =
          AddContext(replica.status(), fmt::format("the id overrides of shard {} of version {:?}",
                                                   pending.base->segment->GetShard(),
                                                   pending.version->manifest.name()));
      spdlog::warn("cannot load {}", status);
      RecordFailure(pending, status);
    }
  }
  if (replicas.empty()) return absl::OkStatus();
  {
    const absl::MutexLock lock(&mutex_);
    replaying_replicas_ = replicas;
    applier_.BeginCatchUp();
  }
  const absl::Cleanup end_catch_up = [this] {
    const absl::MutexLock lock(&mutex_);
    replaying_replicas_.clear();
    applier_.CancelCatchUp();
  };
  CatchUp catch_up(std::move(replicas));
  const internal::Manifest& manifest = batch.front().version->manifest;
  return RunCatchUp(
      catch_up, change_log::EstimateRowBytes(manifest.dimension(), manifest.columns().id_type()),
      stop_token);
}

absl::Status LiveManager::RunCatchUp(CatchUp& catch_up, uint64_t change_bytes,
                                     const std::stop_token& stop_token) {
  uint64_t change_count = 0;
  uint64_t admitted_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(catch_up.ReplayChanges([&](uint64_t start, const auto& visitor) {
    return environment_.replay_changes(
        start, [&](uint64_t position, int64_t time_ms, const v1::Change& change) -> absl::Status {
          if (admitted_count == 0) {
            LOCKSTEP_ASSIGN_OR_RETURN(admitted_count,
                                      AdmitChanges(catch_up, change_bytes, stop_token));
          }
          // Tags and attributes count as further rows, by twice the change's encoded size.
          admitted_count -=
              std::min(admitted_count, 1 + (2 * change.ByteSizeLong() / change_bytes));
          ++change_count;
          return visitor(position, time_ms, change);
        });
  }));
  GetCounter("lockstep_node_replayed_changes_total", "Changes read for new replicas.")
      .Increment(change_count);
  if (!stop_token.stop_requested()) CompactReplicas(ListReplicas(catch_up.GetReplicas()));
  std::vector<change_log::EntryPointer> entries;
  do {
    absl::ReleasableMutexLock lock(&mutex_);
    entries = applier_.TakeBufferedEntries();
    lock.Release();
    catch_up.ApplyEntries(entries);
  } while (entries.size() > kMaxFinalEntryCount && !stop_token.stop_requested());
  const absl::MutexLock lock(&mutex_);
  const auto can_finish = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return applier_.CanFinishCatchUp(catch_up);
  };
  if (!changed_condition_.WaitUntil(mutex_, stop_token, TimePoint::max(), can_finish)) {
    return absl::CancelledError("the node is stopping");
  }
  LOCKSTEP_RETURN_IF_ERROR(applier_.FinishCatchUp(catch_up));
  for (const auto& [key, replica] : catch_up.GetReplicas()) failures_.erase(key);
  replaying_replicas_.clear();
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> LiveManager::AdmitChanges(const CatchUp& catch_up, uint64_t change_bytes,
                                                   const std::stop_token& stop_token) {
  LOCKSTEP_RETURN_IF_ERROR(CheckMemoryHeadroom(0));
  // The first change of a replica may allocate its tag table.
  uint64_t setup_bytes = 0;
  uint64_t replayed_bytes = 0;
  for (const auto& [key, replica] : catch_up.GetReplicas()) {
    setup_bytes = std::max(setup_bytes, replica->GetLiveShard().CountTagTableBytes());
    replayed_bytes += replica->GetSizeBytes();
  }
  uint64_t free_bytes = CountFreeBytes();
  // A full buffer of rows doubles, which compaction prevents.
  if (free_bytes < 2 * replayed_bytes) {
    CompactReplicas(ListReplicas(catch_up.GetReplicas()));
    free_bytes = CountFreeBytes();
  }
  const auto count_required_bytes = [&](uint64_t count) {
    return (count * (change_bytes + setup_bytes)) + CountBufferGrowthBytes(catch_up, count);
  };
  uint64_t change_count =
      std::min(free_bytes / (change_bytes + setup_bytes), kCheckIntervalChangeCount);
  while (change_count > 0 && count_required_bytes(change_count) > free_bytes) change_count /= 2;
  const uint64_t next_change_bytes = count_required_bytes(1);
  const absl::MutexLock lock(&mutex_);
  if (stop_token.stop_requested() ||
      std::ranges::none_of(pending_replicas_, [&](const PendingReplica& pending) {
        return catch_up.GetReplicas().contains(pending.key);
      })) {
    return absl::CancelledError("the replicas are no longer needed");
  }
  if (change_count > 0) return change_count;
  const LiveUsage usage = MeasureLiveUsage();
  refused_bytes_ =
      usage.replaying_bytes + next_change_bytes + GetWriteHeadroomBytes(usage.size_bytes);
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
    CompactReplicas(replicas);
  }
}

}  // namespace lockstep::node
