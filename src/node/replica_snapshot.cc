#include "node/replica_snapshot.h"

#include <algorithm>
#include <tuple>

namespace lockstep::node {

const ServedVersion* ReplicaSnapshot::FindVersion(std::string_view manifest_digest) const {
  for (const ServedVersion& version : versions) {
    if (version.loaded->digest == manifest_digest) return &version;
  }
  return nullptr;
}

absl::Status CheckSegmentMatches(const index::Segment& segment, const LoadedVersion& version,
                                 uint32_t shard) {
  if (segment.GetShard() != shard) {
    return absl::DataLossError(fmt::format("the segment holds shard {}", segment.GetShard()));
  }
  if (const index::Schema& schema = segment.GetSchema(); schema != version.schema) {
    return absl::DataLossError(
        fmt::format("the segment has index {}, metric {} and dimension {}, unlike its manifest",
                    index::GetIndexTypeName(schema.type), index::GetMetricName(schema.metric),
                    schema.dimension));
  }
  if (const uint64_t row_count = version.manifest.segments(shard).row_count();
      segment.GetRowCount() != row_count) {
    return absl::DataLossError(fmt::format("the segment has {} rows, but its manifest states {}",
                                           segment.GetRowCount(), row_count));
  }
  return absl::OkStatus();
}

std::vector<ServedVersion> JoinVersions(
    std::span<const std::shared_ptr<const LoadedVersion>> versions,
    const ReplicaMap& warm_replicas) {
  std::vector<ServedVersion> served_versions;
  for (const auto& version : versions) {
    ServedVersion served{.loaded = version};
    const int shard_count = version->manifest.segments_size();
    for (int shard = 0; shard < shard_count; ++shard) {
      const auto found = warm_replicas.find(version->manifest.segments(shard).blob().digest());
      if (found == warm_replicas.end()) continue;
      // A reused segment was verified against the manifest of its base only.
      if (!CheckSegmentMatches(*found->second->segment, *version, shard).ok()) continue;
      served.replicas.resize(shard_count);
      served.replicas[shard] = found->second;
    }
    const auto is_warm = [](const auto& replica) { return replica != nullptr; };
    if (std::ranges::any_of(served.replicas, is_warm)) served_versions.push_back(std::move(served));
  }
  return served_versions;
}

void ReplicaSnapshotHolder::PublishSnapshot(
    std::shared_ptr<const ReplicaSnapshot> replica_snapshot) {
  const auto get_end = [](const LogWindow& log) {
    return std::tuple(log.can_answer, log.history.end().position(), log.history.end().term());
  };
  const auto end = get_end(replica_snapshot->log);
  {
    const absl::MutexLock lock(&mutex_);
    replica_snapshot_.swap(replica_snapshot);
  }
  const absl::MutexLock lock(&listener_mutex_);
  if (log_listener_ && end != get_end(replica_snapshot->log)) log_listener_();
}

void ReplicaSnapshotHolder::SetLogListener(std::function<void()> listener) {
  const absl::MutexLock lock(&listener_mutex_);
  log_listener_ = std::move(listener);
}

std::shared_ptr<PositionPin> ReplicaSnapshotHolder::CreatePin(uint64_t position) {
  auto pin = std::make_shared<PositionPin>(position);
  const absl::MutexLock lock(&mutex_);
  pins_.push_back(pin);
  return pin;
}

uint64_t ReplicaSnapshotHolder::FindOldestPinnedPosition() {
  uint64_t position = kNoPinnedPosition;
  const absl::MutexLock lock(&mutex_);
  std::erase_if(pins_, [&](const std::weak_ptr<PositionPin>& weak_pin) {
    const std::shared_ptr<PositionPin> pin = weak_pin.lock();
    if (pin) position = std::min(position, pin->load());
    return pin == nullptr;
  });
  return position;
}

}  // namespace lockstep::node
