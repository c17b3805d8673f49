// What a node can search at one moment.

#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "cluster/blobs/loaded_manifest.h"
#include "cluster/blocklist/blocklist.h"
#include "common/time.h"
#include "index/canary.h"
#include "index/segment/segment.h"
#include "node/live/log_window.h"
#include "node/live/version_snapshots.h"

namespace lockstep::node {

// A verified segment in memory. Immutable once it is in a replica snapshot, apart from
// `query_count`.
struct Replica {
  std::span<const std::byte> bytes;
  const index::Segment* segment = nullptr;
  // Null for `exact`.
  std::shared_ptr<const index::Quantizer> quantizer;
  TimePoint load_time;
  // Counted only while a fault is injected.
  mutable std::atomic<uint64_t> query_count = 0;
};

// A manifest with its sample queries. Immutable, apart from the atomic members.
struct LoadedVersion : cluster::LoadedManifest {
  // Null for `exact`.
  std::shared_ptr<const index::CalibratedParameters> calibration;
  internal::SampleQueries samples;
  // Of the sample queries that have expected answers.
  index::Canary canary;
  mutable std::atomic<TimePoint> last_use_time = Clock::now();

  static constexpr uint32_t kWarmUpK = 300;

  index::MatrixView GetSampleQueries() const {
    return {{samples.query_values().data(), static_cast<size_t>(samples.query_values_size())},
            schema.dimension};
  }
};

struct ServedVersion {
  std::shared_ptr<const LoadedVersion> loaded;
  // Indexed by shard. Null where the node has no warm replica.
  std::vector<std::shared_ptr<const Replica>> replicas;
  // For SearchQuery::merged_lists.
  std::vector<std::shared_ptr<const index::MergedLists>> merged_lists;
  // The replicas with the changes of the log. Has a live replica for each of `replicas`.
  std::shared_ptr<const VersionSnapshots> snapshots;
};

// Immutable. A query pins its replicas by holding the replica snapshot.
struct ReplicaSnapshot {
  // Only versions with at least one warm replica.
  std::vector<ServedVersion> versions;
  // Every replica has the entries up to its end.
  LogWindow log;
  // Has at least the takedowns up to the end of `log`. Never null.
  cluster::BlocklistPointer blocklist = std::make_shared<cluster::Blocklist>();
  uint64_t table_number = 0;
  // See ReplyFrame.cluster_hash.
  uint64_t cluster_hash = 0;

  const ServedVersion* FindVersion(std::string_view manifest_digest) const;
};

using ReplicaMap = std::map<std::string, std::shared_ptr<const Replica>>;

// Fails with DATA_LOSS unless `segment` has the shard, schema and row count that `version` states.
absl::Status CheckSegmentMatches(const index::Segment& segment, const LoadedVersion& version,
                                 uint32_t shard);

// Joins each manifest with the replicas whose digests it lists. The routing table plays no part, so
// a wrong table cannot make an answer mix versions.
std::vector<ServedVersion> JoinVersions(
    std::span<const std::shared_ptr<const LoadedVersion>> versions,
    const ReplicaMap& warm_replicas);

// The node keeps the states from this log position on, for as long as the pin exists.
using PositionPin = std::atomic<uint64_t>;
inline constexpr uint64_t kNoPinnedPosition = std::numeric_limits<uint64_t>::max();

// Passes replica snapshots from the threads that build them to the threads that search, and the
// positions that those need back. Thread-safe.
class ReplicaSnapshotHolder {
 public:
  // Never null.
  std::shared_ptr<const ReplicaSnapshot> GetSnapshot() const {
    const absl::MutexLock lock(&mutex_);
    return replica_snapshot_;
  }

  void PublishSnapshot(std::shared_ptr<const ReplicaSnapshot> replica_snapshot);

  // `listener` is called, under a lock, after each replica snapshot with another
  // ReplyFrame.log_end. It may be null.
  void SetLogListener(std::function<void()> listener);

  std::shared_ptr<PositionPin> CreatePin(uint64_t position = kNoPinnedPosition);
  uint64_t FindOldestPinnedPosition();

 private:
  mutable absl::Mutex mutex_;
  std::shared_ptr<const ReplicaSnapshot> replica_snapshot_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<ReplicaSnapshot>();
  std::vector<std::weak_ptr<PositionPin>> pins_ ABSL_GUARDED_BY(mutex_);
  absl::Mutex listener_mutex_;
  std::function<void()> log_listener_ ABSL_GUARDED_BY(listener_mutex_);
};

}  // namespace lockstep::node
