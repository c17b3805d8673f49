#include "node/core/reconciler.h"

#include <algorithm>

#include "change_log/writer/memory_admission.h"
#include "cluster/table.h"
#include "node/core/segment_sources.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 1600ms;
// Finding a segment's sources scans the whole table, so only this many loads are reordered.
constexpr size_t kMaxReorderedCount = 48;
// Each change of the limit is a table write, so a lowered one rises only by this factor or more.
constexpr double kMinLimitGrowth = 1.05;
// A shard with this many serving replicas survives the loss of one.
constexpr size_t kRedundantReplicaCount = 2;
// A stream that has just begun soon outgrows any multiple of its changes.
constexpr uint64_t kLimitBytesPerGrowthByte = 50;
// A fetch of this size has the buffers and the duration for which it takes a whole slot.
constexpr double kFetchSlotBytes = 4 << 20;
constexpr double kMaxStepCountPerSlot = 128;

// Returns the part of a fetch slot that a load takes. Each step of a node takes time in proportion
// to its `replica_count`, and a slot starts one load per step, so small loads share slots as far as
// keeps the number of steps constant.
double CountFetchSlots(uint64_t size_bytes, size_t replica_count) {
  return std::min(1.0,
                  std::max(size_bytes / kFetchSlotBytes, kMaxStepCountPerSlot / replica_count));
}

}  // namespace

Reconciler::Reconciler(std::string node_name, uint64_t index_memory_limit_bytes,
                       size_t fetch_concurrency)
    : node_name_(std::move(node_name)),
      configured_limit_bytes_(index_memory_limit_bytes),
      fetch_concurrency_(fetch_concurrency) {}

ReconcileActions Reconciler::ReconcileReplicas(const internal::RoutingTable& table, TimePoint now) {
  cluster_id_ = table.cluster_id();
  table_number_ = table.number();
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return {};
  UnloadUnassigned(*entry);
  ReconcileActions actions = {.unloaded_digests = std::exchange(evicted_digests_, {})};
  const auto has_failed = [this](const std::string& digest, const std::string& manifest_digest) {
    const auto replica = replicas_.find(digest);
    return replica != replicas_.end() &&
           replica->second.failed_manifest_digests.contains(manifest_digest);
  };
  std::vector<LoadAction> candidates = ListCandidates(table, *entry, has_failed);
  UpdateReservations(candidates);
  // Within a version, the segments that this node reads from the store for its peers come first.
  for (auto first = candidates.begin(); first != candidates.end();) {
    const auto last = std::find_if(first, candidates.end(), [&](const LoadAction& load) {
      return load.manifest.digest() != first->manifest.digest();
    });
    size_t examined_count = 0;
    std::stable_partition(first, last, [&](const LoadAction& load) {
      const std::string& digest = load.segment.digest();
      return GetState(digest) > internal::REPLICA_STATE_FETCHING ||
             (++examined_count <= kMaxReorderedCount &&
              ChooseSegmentSources(table, node_name_, digest, load.shard).store_delay ==
                  Duration());
    });
    first = last;
  }
  const bool is_releasing =
      IsUnloading() || std::ranges::any_of(entry->assignments(), &internal::Assignment::draining);
  actions.loads = StartLoads(std::move(candidates), is_releasing, now);
  for (const internal::VersionEntry& staged : table.staged_versions())
    staged_manifest_digests_[staged.alias()] = staged.manifest().digest();
  for (LoadAction& load : actions.loads) load.repair = load.repair && !IsRestoration(table, load);
  return actions;
}

// A rollout ends by restoring the replica count, which the table does not distinguish from a
// repair. A node that has restarted since the staging does not know the version, and so repairs.
bool Reconciler::IsRestoration(const internal::RoutingTable& table, const LoadAction& load) const {
  const auto is_loaded = [&](const auto& entry) { return entry.second == load.manifest.digest(); };
  return std::ranges::any_of(staged_manifest_digests_, is_loaded) &&
         std::ranges::none_of(table.nodes(), &internal::NodeEntry::suspect) &&
         CountServingPeers(table, node_name_, load.segment.digest()) >= kRedundantReplicaCount;
}

void Reconciler::UnloadUnassigned(const internal::NodeEntry& entry) {
  const AssignmentMap assignments = IndexAssignments(entry);
  std::erase_if(replicas_, [&](const auto& item) {
    return !item.second.reserved_bytes && !assignments.contains(item.first);
  });
  for (const auto& [digest, replica] : replicas_) {
    if (!assignments.contains(digest)) EvictReplica(digest);
  }
}

bool Reconciler::EvictReplica(const std::string& digest) {
  const auto found = replicas_.find(digest);
  if (found == replicas_.end() || !found->second.reserved_bytes ||
      found->second.state == internal::REPLICA_STATE_UNLOADING) {
    return false;
  }
  found->second.state = internal::REPLICA_STATE_UNLOADING;
  found->second.error.clear();
  evicted_digests_.push_back(digest);
  return true;
}

// A refresh keeps a segment loaded, but gives it other id overrides.
void Reconciler::UpdateReservations(const std::vector<LoadAction>& candidates) {
  for (const LoadAction& candidate : candidates) {
    const auto found = replicas_.find(candidate.segment.digest());
    if (found == replicas_.end() || !found->second.reserved_bytes) continue;
    Entry& replica = found->second;
    const uint64_t size_bytes = candidate.GetIndexBytes() - candidate.segment.merged_size_bytes() +
                                replica.merged_share_bytes;
    reserved_bytes_ += size_bytes - *std::exchange(replica.reserved_bytes, size_bytes);
  }
  peak_index_bytes_ = std::max(peak_index_bytes_, CountIndexBytes() + live_.size_bytes);
}

std::vector<LoadAction> Reconciler::StartLoads(std::vector<LoadAction> candidates,
                                               bool is_releasing, TimePoint now) {
  const size_t replica_count = std::max<size_t>(candidates.size(), 1);
  double used_slots = 0;
  for (const auto& [digest, replica] : replicas_) {
    if (replica.reserved_bytes && replica.state == internal::REPLICA_STATE_FETCHING)
      used_slots += CountFetchSlots(*replica.reserved_bytes, replica_count);
  }
  // Segments that could not be fetched go last, so that they do not starve those in the disk cache.
  std::ranges::stable_partition(candidates, [this](const LoadAction& candidate) {
    return !replicas_[candidate.segment.digest()].backoff;
  });
  is_blocked_by_merged_lists_ = false;
  const uint64_t deferred_bytes = std::exchange(deferred_merged_bytes_, 0);
  std::vector<LoadAction> loads;
  for (LoadAction& candidate : candidates) {
    Entry& replica = replicas_[candidate.segment.digest()];
    // The cause may have been a blob of that other version, and not the segment that both share.
    const bool is_retry = replica.failed_manifest_digests.contains(candidate.manifest.digest());
    if (replica.state == internal::REPLICA_STATE_FAILED && !is_retry) {
      replica = {.failed_manifest_digests = std::move(replica.failed_manifest_digests)};
    }
    if (replica.reserved_bytes || replica.retry_time > now) continue;
    if (used_slots >= static_cast<double>(fetch_concurrency_)) continue;
    const uint64_t size_bytes = candidate.GetIndexBytes();
    const uint64_t merged_bytes = candidate.segment.merged_size_bytes();
    replica.state = internal::REPLICA_STATE_FETCHING;
    if (CountIndexBytes(size_bytes, merged_bytes, 0) > limit_bytes_) {
      is_blocked_by_merged_lists_ |= reserved_bytes_ + size_bytes <= limit_bytes_;
      replica.error = fmt::format("waiting for {} bytes under the index memory limit of {} bytes",
                                  size_bytes, limit_bytes_);
      continue;
    }
    if (!replica.backoff) replica.error.clear();
    if (deferred_bytes > 0 &&
        CountIndexBytes(size_bytes, merged_bytes, deferred_bytes) + GetChangeHeadroomBytes() >
            limit_bytes_) {
      continue;
    }
    // The changes may outgrow any plan, so a load lets them grow only if memory can be freed.
    if (const uint64_t index_bytes = CountIndexBytes(size_bytes, merged_bytes, 0);
        index_bytes + GetChangeHeadroomBytes() > limit_bytes_) {
      const bool has_surplus_lists = index_bytes > reserved_bytes_ + size_bytes;
      is_blocked_by_merged_lists_ |= has_surplus_lists;
      if (is_releasing || has_surplus_lists) continue;
      const uint64_t write_headroom_bytes = GetWriteHeadroomBytes(live_.size_bytes);
      if (index_bytes + live_.size_bytes + write_headroom_bytes > limit_bytes_) {
        replica.error = fmt::format("waiting for {} bytes beside {} bytes of changes", size_bytes,
                                    live_.size_bytes);
        RecordShortage(live_.replaying_bytes + write_headroom_bytes, now);
        continue;
      }
    }
    if (is_retry) replica.failed_manifest_digests.clear();
    replica.manifest_digest = candidate.manifest.digest();
    replica.reserved_bytes = size_bytes;
    replica.merged_share_bytes = merged_bytes;
    reserved_bytes_ += size_bytes;
    merged_share_bytes_ += merged_bytes;
    peak_index_bytes_ = std::max(peak_index_bytes_, CountIndexBytes() + live_.size_bytes);
    used_slots += CountFetchSlots(size_bytes, replica_count);
    loads.push_back(std::move(candidate));
  }
  return loads;
}

void Reconciler::SetState(const std::string& digest, internal::ReplicaState state) {
  Entry& replica = replicas_.at(digest);
  if (replica.state == internal::REPLICA_STATE_UNLOADING) return;
  replica.state = state;
  replica.error.clear();
}

void Reconciler::ReleaseReplica(const std::string& digest, const absl::Status& cause,
                                TimePoint now) {
  Entry& replica = replicas_.at(digest);
  LOCKSTEP_CHECK(replica.reserved_bytes.has_value());
  reserved_bytes_ -= *std::exchange(replica.reserved_bytes, std::nullopt);
  merged_share_bytes_ -= replica.merged_share_bytes;
  if (replica.state == internal::REPLICA_STATE_UNLOADING) {
    std::erase(evicted_digests_, digest);
    replicas_.erase(digest);
    return;
  }
  replica.error = std::string(cause.message());
  if (absl::IsDataLoss(cause)) {
    replica.state = internal::REPLICA_STATE_FAILED;
    replica.failed_manifest_digests.insert(replica.manifest_digest);
    replica.retry_time = now + kFailedRetryDelay;
  } else {
    replica.state = internal::REPLICA_STATE_FETCHING;
    if (!replica.backoff) replica.backoff.emplace(kFirstRetryDelay, kMaxRetryDelay);
    replica.retry_time = now + replica.backoff->TakeDelay();
  }
  if (absl::IsResourceExhausted(cause)) {
    has_failed_allocation_ = true;
    headroom_time_ = now;
  }
}

void Reconciler::SetMemoryHeadroom(uint64_t headroom_bytes, TimePoint now) {
  // A fetch has not written its memory yet, so its bytes are still part of the headroom.
  uint64_t capacity_bytes = headroom_bytes + CountIndexBytes();
  for (const auto& [digest, replica] : replicas_) {
    if (replica.state != internal::REPLICA_STATE_FETCHING) continue;
    capacity_bytes -= replica.reserved_bytes.value_or(0);
  }
  if (std::exchange(has_failed_allocation_, false) || capacity_bytes >= configured_limit_bytes_ ||
      capacity_bytes > kMinLimitGrowth * limit_bytes_) {
    limit_bytes_ = std::min(capacity_bytes, configured_limit_bytes_);
  }
  headroom_time_ =
      limit_bytes_ < configured_limit_bytes_ ? now + kHeadroomInterval : TimePoint::max();
}

uint64_t Reconciler::CountIndexBytes(uint64_t added_bytes, uint64_t added_share_bytes,
                                     uint64_t added_merged_bytes) const {
  const uint64_t share_bytes = merged_share_bytes_ + added_share_bytes;
  return reserved_bytes_ + added_bytes + std::max(merged_bytes_ + added_merged_bytes, share_bytes) -
         share_bytes;
}

bool Reconciler::HasMemoryForMerge(uint64_t size_bytes, bool frees_memory) const {
  const uint64_t write_headroom_bytes =
      frees_memory ? GetTransientHeadroomBytes() : GetChangeHeadroomBytes();
  const uint64_t usable_bytes = limit_bytes_ - std::min(limit_bytes_, write_headroom_bytes);
  return CountIndexBytes(0, 0, size_bytes) <= std::max(usable_bytes, reserved_bytes_);
}

bool Reconciler::ReserveMergedBytes(uint64_t size_bytes, bool frees_memory) {
  if (!HasMemoryForMerge(size_bytes, frees_memory)) return false;
  merged_bytes_ += size_bytes;
  peak_index_bytes_ = std::max(peak_index_bytes_, CountIndexBytes() + live_.size_bytes);
  return true;
}

void Reconciler::SetLiveUsage(const LiveUsage& usage, TimePoint now) {
  live_ = usage;
  peak_index_bytes_ = std::max(peak_index_bytes_, CountIndexBytes() + live_.size_bytes);
  if (now >= shortage_expiry_time_) shortage_bytes_ = required_live_bytes_ = 0;
  required_live_bytes_ = std::min(required_live_bytes_, live_.GetServingBytes() + shortage_bytes_);
  if (usage.refused_bytes > 0) RecordShortage(usage.refused_bytes, now);
}

void Reconciler::RecordShortage(uint64_t size_bytes, TimePoint now) {
  shortage_bytes_ = std::max(shortage_bytes_, size_bytes);
  required_live_bytes_ = live_.GetServingBytes() + shortage_bytes_;
  shortage_expiry_time_ = now + kFailedRetryDelay;
}

uint64_t Reconciler::GetChangeHeadroomBytes() const {
  return live_.size_bytes == 0 ? 0
                               : (2 * live_.size_bytes) + (limit_bytes_ / kLimitBytesPerGrowthByte);
}

uint64_t Reconciler::GetTransientHeadroomBytes() const {
  if (live_.size_bytes == 0) return 0;
  return live_.size_bytes + change_log::GetLiveMarginBytes(live_.size_bytes) +
         (limit_bytes_ / kLimitBytesPerGrowthByte / 2);
}

bool Reconciler::IsUnloading() const {
  return std::ranges::any_of(replicas_, [](const auto& item) {
    return item.second.state == internal::REPLICA_STATE_UNLOADING;
  });
}

bool Reconciler::IsExpectedWarm(const std::string& digest) const {
  const auto found = replicas_.find(digest);
  return found != replicas_.end() && found->second.state < internal::REPLICA_STATE_WARM &&
         found->second.error.empty();
}

internal::ReplicaState Reconciler::GetState(const std::string& digest) const {
  const auto found = replicas_.find(digest);
  return found == replicas_.end() ? internal::REPLICA_STATE_UNSPECIFIED : found->second.state;
}

std::optional<TimePoint> Reconciler::GetNextRetryTime(TimePoint now) const {
  std::optional<TimePoint> earliest;
  for (const auto& [digest, replica] : replicas_) {
    if (replica.retry_time > now && (!earliest || replica.retry_time < *earliest)) {
      earliest = replica.retry_time;
    }
  }
  return earliest;
}

bool Reconciler::IsLoadingVersionInUse(const internal::RoutingTable& table) const {
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return false;
  uint64_t assigned_bytes = 0;
  for (const LoadAction& candidate : ListCandidates(table, *entry)) {
    // The candidates of the staged version come last.
    if (cluster::ContainsManifest(table.staged_versions(), candidate.manifest.digest())) break;
    assigned_bytes += candidate.GetIndexBytes();
    const auto found = replicas_.find(candidate.segment.digest());
    if (found == replicas_.end()) return true;
    const Entry& replica = found->second;
    const bool over_limit = !replica.reserved_bytes && assigned_bytes > limit_bytes_;
    const bool is_lost = replica.state == internal::REPLICA_STATE_FAILED &&
                         CountServingPeers(table, node_name_, candidate.segment.digest()) == 0;
    if (replica.state != internal::REPLICA_STATE_WARM && !is_lost && !over_limit) return true;
  }
  return false;
}

void Reconciler::FillReport(internal::NodeReport& report) const {
  report.set_cluster_id(cluster_id_);
  report.set_table_number(table_number_);
  report.set_index_memory_limit_bytes(std::max(limit_bytes_, CountIndexBytes()));
  report.set_index_bytes(CountIndexBytes() + live_.size_bytes);
  report.set_live_bytes(live_.size_bytes);
  report.set_live_log_position(live_.log_position);
  report.set_tag_table_bytes(live_.tag_table_bytes);
  report.set_required_live_bytes(required_live_bytes_);
  report.set_is_memory_full(report.index_bytes() +
                                change_log::GetLiveMarginBytes(live_.size_bytes) >
                            report.index_memory_limit_bytes());
  report.set_peak_index_bytes(peak_index_bytes_);
  report.clear_replicas();
  for (const auto& [digest, replica] : replicas_) {
    internal::ReplicaReport& entry = *report.add_replicas();
    entry.set_segment_digest(digest);
    entry.set_state(replica.state);
    entry.set_error(replica.error);
  }
}

}  // namespace lockstep::node
