#include "node/replicas/replica_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "cluster/cluster_hash.h"
#include "common/backoff.h"
#include "common/memory_headroom.h"
#include "common/metrics.h"
#include "common/process.h"
#include "node/core/idle_time.h"
#include "version/manifest.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

// One fetch per thread. Each takes several MiB of buffers outside the index memory limit.
constexpr uint32_t kMinFetchConcurrency = 2;
constexpr uint32_t kMaxFetchConcurrency = 4;
// Also collects the files of loads that ended after the last table.
constexpr Duration kTrimInterval = 30s;

uint32_t CountConcurrentFetches(const ReplicaManagerOptions& options) {
  return std::clamp(options.thread_count, kMinFetchConcurrency, kMaxFetchConcurrency);
}

void ReportManifests(const auto& versions, const internal::RoutingTable& table, TimePoint now,
                     internal::NodeReport& report) {
  TimePoint node_use_time;
  for (const auto& version : versions) {
    if (cluster::ContainsManifest(table.active_versions(), version->digest))
      node_use_time = std::max(node_use_time, version->last_use_time.load());
  }
  for (const auto& version : versions) {
    internal::ManifestReport& manifest = *report.add_manifests();
    manifest.set_manifest_digest(version->digest);
    manifest.set_idle_seconds(ComputeIdleSeconds(
        table, version->digest, version->last_use_time.load(), node_use_time, now));
  }
}

void CountLoad(const std::string& outcome) {
  GetCounter("lockstep_node_replica_loads_total", "Replica loads by outcome.",
             {{"outcome", outcome}})
      .Increment();
}

// Passes a manifest from the disk cache to `retention`. Does nothing if it is not cached.
absl::Status RecordCachedManifest(cluster::BlobCache& cache, const internal::BlobReference& blob,
                                  DiskRetention& retention) {
  if (!cache.OpenCachedBlob(blob.digest()).ok()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const cluster::LoadedBlob bytes, cache.LoadBlob({.blob = blob}));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest parsed_manifest,
                            version::ParseManifest(bytes.buffer.GetStringView()));
  retention.RecordManifest(blob.digest(), parsed_manifest);
  return absl::OkStatus();
}

}  // namespace

ReplicaManager::ReplicaManager(const ReplicaManagerOptions& options, cluster::BlobCache& blob_cache,
                               StagingPacer& pacer, const FaultInjector& faults,
                               ReplicaSnapshotHolder& snapshot_holder)
    : thread_count_(options.thread_count),
      page_pool_(options.release_bytes_per_second),
      snapshot_holder_(snapshot_holder),
      versions_(blob_cache, options.node_name),
      environment_{.node_name = options.node_name,
                   .warm_up = options.warm_up,
                   .blob_cache = blob_cache,
                   .versions = versions_,
                   .page_pool = page_pool_,
                   .pacer = pacer,
                   .faults = faults,
                   .get_table = [this] { return GetTable(); }},
      reconciler_(options.node_name, options.index_memory_limit_bytes,
                  CountConcurrentFetches(options)),
      list_merger_({options.node_name, reconciler_, page_pool_, unmapper_,
                    std::bind_front(&ReplicaManager::ApplyChange, this),
                    std::bind_front(&StagingPacer::CountMergeThreads, &pacer)}),
      live_manager_({.node_name = options.node_name,
                     .index_memory_limit_bytes = options.index_memory_limit_bytes,
                     .snapshot_holder = snapshot_holder,
                     .unmapper = unmapper_,
                     .replay_changes = options.replay_changes,
                     .load_blob =
                         [this](const internal::BlobReference& blob) {
                           return environment_.blob_cache.LoadBlob(
                               {blob, cluster::ChoosePeers(*GetTable(), environment_.node_name)});
                         },
                     .get_live_limit =
                         [this] {
                           const absl::MutexLock lock(&mutex_);
                           return reconciler_.GetLiveLimit();
                         },
                     .request_step = [this] { ApplyChange([] {}); }}),
      prefetcher_(environment_, CountConcurrentFetches(options)),
      cost_monitor_(options.thread_count, faults, [this] { ApplyChange([] {}); }),
      cache_thread_(std::bind_front(&ReplicaManager::RunCacheThread, this)) {
  boost::asio::post(unmapper_, [] {
    SetThreadName("unmap");
    LowerThreadPriority();
  });
}

ReplicaManager::~ReplicaManager() {
  live_manager_.Stop();
  cost_monitor_.CancelMeasurement();
  list_merger_.WaitForMerge();
  {
    const absl::MutexLock lock(&mutex_);
    for (auto& [digest, thread] : staging_threads_) thread.request_stop();
    changed_condition_.WaitUntil(
        mutex_, {}, TimePoint::max(),
        [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return staging_threads_.empty(); });
    warm_replicas_.clear();
    list_merger_.DropAllLists();
  }
  unmapper_.join();
}

void ReplicaManager::SetTable(cluster::TablePointer table) {
  environment_.pacer.SetCapacityShort(IsShortOfCapacity(*table, thread_count_));
  ApplyChange([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    table_.swap(table);
    ScheduleStagedVersions();
  });
  table_condition_.NotifyAll();
}

void ReplicaManager::ScheduleStagedVersions() {
  const int node_index = cluster::FindNodeIndex(*table_, environment_.node_name);
  std::map<std::string, TimePoint> start_times;
  for (const auto* version : ListAssignedVersions(*table_, environment_.node_name)) {
    const std::string& digest = version->manifest().digest();
    if (!cluster::ContainsManifest(table_->staged_versions(), digest)) continue;
    start_times[digest] =
        start_times_.contains(digest)
            ? start_times_[digest]
            : Clock::now() + environment_.pacer.GetStartDelay(node_index, table_->nodes_size());
  }
  start_times_ = std::move(start_times);
}

Duration ReplicaManager::GetStartDelay(const internal::BlobReference& manifest) const {
  const absl::MutexLock lock(&mutex_);
  const auto found = start_times_.find(manifest.digest());
  return found != start_times_.end() ? found->second - Clock::now() : Duration();
}

cluster::TablePointer ReplicaManager::GetTable() const {
  const absl::MutexLock lock(&mutex_);
  return table_;
}

bool ReplicaManager::HasCaughtUp() const {
  const absl::MutexLock lock(&mutex_);
  return caught_up_;
}

internal::NodeReport ReplicaManager::RunStep(TimePoint deadline,
                                             const std::stop_token& stop_token) {
  WaitForChange(deadline, stop_token);
  Step step = ReconcileReplicas(live_manager_.TakeLiveUsage());
  step.replica_snapshot.versions = JoinVersions(step.versions, step.warm_replicas);
  {
    const absl::MutexLock lock(&mutex_);
    for (ServedVersion& version : step.replica_snapshot.versions) list_merger_.AttachLists(version);
  }
  live_manager_.PublishReplicas(std::move(step.replica_snapshot), step.deferred_digests,
                                step.report);
  const auto is_catching_up = [this](const internal::VersionEntry* version) {
    return live_manager_.IsCatchingUp(version->manifest().digest());
  };
  if (!HasCaughtUp()) {
    if (step.report.required_live_bytes() > 0) shortage_gate_.RecordShortage(*step.table);
    has_lost_replica_ = shortage_gate_.HasLostReplica(*step.table);
    const bool has_caught_up =
        step.has_caught_up && !has_lost_replica_ &&
        std::ranges::none_of(cluster::ListVersionsInUse(*step.table), is_catching_up);
    const absl::MutexLock lock(&mutex_);
    caught_up_ = has_caught_up;
  }
  step.report.set_is_prefetching(prefetcher_.RunStep(
      step.table, step.report.index_memory_limit_bytes(), step.is_loading, Clock::now()));
  cost_monitor_.AmendReport(*step.table, snapshot_holder_.GetSnapshot(), step.report);
  return std::move(step.report);
}

void ReplicaManager::WaitForChange(TimePoint deadline, const std::stop_token& stop_token) {
  const absl::MutexLock lock(&mutex_);
  deadline = std::min(deadline, reconciler_.GetNextRetryTime(Clock::now()).value_or(deadline));
  changed_condition_.WaitUntil(mutex_, stop_token, deadline,
                               [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return changed_; });
  changed_ = false;
}

ReplicaManager::Step ReplicaManager::ReconcileReplicas(const LiveUsage& live_usage) {
  std::vector<std::jthread> ended_threads;
  const absl::MutexLock lock(&mutex_);
  ended_threads.swap(ended_threads_);

  const TimePoint now = Clock::now();
  reconciler_.SetLiveUsage(live_usage, now);
  if (reconciler_.NeedsMemoryHeadroom(now)) {
    reconciler_.SetMemoryHeadroom(MeasureMemoryHeadroom(), now);
  }
  list_merger_.RunStep(*table_, warm_replicas_, now);
  ReconcileActions actions = reconciler_.ReconcileReplicas(*table_, now);
  for (const std::string& digest : actions.unloaded_digests) {
    warm_replicas_.erase(digest);
    if (const auto found = staging_threads_.find(digest); found != staging_threads_.end()) {
      found->second.request_stop();
    }
  }
  for (const LoadAction& action : actions.loads) {
    const std::string& digest = action.segment.digest();
    try {
      staging_threads_[digest] =
          std::jthread(std::bind_front(&ReplicaManager::RunStagingThread, this, action));
    } catch (const std::system_error& error) {
      reconciler_.ReleaseReplica(digest, absl::ResourceExhaustedError(error.what()), now);
    }
  }
  const auto versions = versions_.RetainVersions(*table_, now);
  list_merger_.RunStep(*table_, warm_replicas_, now);

  Step step = {.table = table_,
               .versions = versions,
               .warm_replicas = warm_replicas_,
               .deferred_digests = list_merger_.ListReplicasAwaitingLoads(),
               .replica_snapshot = {.table_number = table_->number(),
                                    .cluster_hash = cluster::HashClusterIdentity(*table_)}};
  internal::NodeReport& report = step.report;
  reconciler_.FillReport(report);
  list_merger_.AmendReport(report);
  ReportManifests(versions, *table_, now, report);
  report.set_fetched_segment_count(fetched_segment_count_);
  step.is_loading = !staging_threads_.empty();
  // A node without a table cannot know what it lacks.
  step.has_caught_up = table_->number() > 0 && !reconciler_.IsLoadingVersionInUse(*table_);
  for (const internal::VersionEntry& active : table_->active_versions())
    step.has_caught_up = step.has_caught_up && !list_merger_.IsAwaitingMerge(active);
  return step;
}

void ReplicaManager::ApplyChange(const std::function<void()>& change) {
  const absl::MutexLock lock(&mutex_);
  change();
  changed_ = true;
  changed_condition_.NotifyAll();
}

void ReplicaManager::RunStagingThread(const LoadAction& action, const std::stop_token& stop_token) {
  SetThreadName("staging");
  LowerThreadPriority();
  const std::string& digest = action.segment.digest();
  const auto on_state = [&](internal::ReplicaState state, bool is_fetched) {
    ApplyChange([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      reconciler_.SetState(digest, state);
      fetched_segment_count_ += is_fetched;
    });
  };
  auto staged = SleepFor(GetStartDelay(action.manifest), stop_token)
                    ? StageReplica(environment_, action, on_state, stop_token)
                    : absl::CancelledError("the load was cancelled before its start");
  const absl::Status status = AddContext(staged.status(), DescribeLoad(action));
  if (status.ok()) {
    CountLoad("warm");
  } else if (!stop_token.stop_requested()) {
    CountLoad(absl::IsDataLoss(status) ? "failed" : "retried");
    spdlog::warn("cannot load {}", status);
  }
  ApplyChange([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    ended_threads_.push_back(std::move(staging_threads_.extract(digest).mapped()));
    if (!status.ok()) return reconciler_.ReleaseReplica(digest, status, Clock::now());
    std::shared_ptr<const Replica> replica = ShareReplica(digest, *std::move(staged));
    reconciler_.SetState(digest, internal::REPLICA_STATE_WARM);
    if (reconciler_.GetState(digest) == internal::REPLICA_STATE_WARM) {
      warm_replicas_[digest] = std::move(replica);
      list_merger_.HoldReplica(digest, Clock::now());
    }
  });
}

std::shared_ptr<const Replica> ReplicaManager::ShareReplica(const std::string& digest,
                                                            std::unique_ptr<OwnedReplica> owned) {
  const Replica* replica = &owned->replica;
  return {replica, [this, digest, owned = std::move(owned)](const Replica*) mutable {
            boost::asio::post(unmapper_, [this, digest, owned = std::move(owned)]() mutable {
              owned->segment.reset();
              owned->offer.reset();
              page_pool_.RecycleBuffer(std::move(owned->buffer));
              ApplyChange([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
                reconciler_.ReleaseReplica(digest, absl::OkStatus(), Clock::now());
              });
            });
          }};
}

void ReplicaManager::RunCacheThread(const std::stop_token& stop_token) {
  SetThreadName("cache");
  LowerThreadPriority();
  DiskRetention retention(environment_.node_name);
  Backoff backoff(250ms, 1s);
  while (!stop_token.stop_requested()) {
    const cluster::TablePointer table = GetTable();
    const bool loaded = LoadAssignedVersions(*table, retention);
    // After a restart, nothing has loaded the manifests of the rollback targets.
    for (const internal::CachedVersion& target : table->controller().rollback_targets()) {
      const internal::BlobReference& blob = target.version().manifest();
      if (retention.HasManifest(blob.digest())) continue;
      const absl::Status status = RecordCachedManifest(environment_.blob_cache, blob, retention);
      if (!status.ok()) spdlog::warn("cannot read manifest {}: {}", blob.digest(), status);
    }
    // The blobs of a manifest that is not loaded are unknown, and may be the only reachable copies.
    if (const auto retained = retention.ListRetainedBlobs(*table);
        retained && loaded && table == GetTable()) {
      environment_.blob_cache.TrimCache(retained->digests, retained->spare_bytes);
    }
    if (loaded) backoff.Reset();
    const absl::MutexLock lock(&mutex_);
    table_condition_.WaitUntil(
        mutex_, stop_token, Clock::now() + (loaded ? kTrimInterval : backoff.TakeDelay()),
        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return table_ != table; });
  }
}

// A refresh may need its manifest on a node that loads none of its segments.
bool ReplicaManager::LoadAssignedVersions(const internal::RoutingTable& table,
                                          DiskRetention& retention) {
  bool loaded = true;
  for (const internal::VersionEntry* entry : ListAssignedVersions(table, environment_.node_name)) {
    if (GetStartDelay(entry->manifest()) > Duration()) return false;
    const bool known = versions_.FindVersion(entry->manifest().digest()) != nullptr;
    const auto version = versions_.LoadVersion(entry->manifest(), table);
    if (version.ok()) {
      retention.RecordManifest((*version)->digest, (*version)->manifest);
      if (!known) ApplyChange([] {});
      if (known) versions_.RestoreCachedBlobs(entry->manifest(), (*version)->manifest, table);
    } else {
      loaded = false;
      GetCounter("lockstep_node_manifest_errors_total", "Failed manifest loads.").Increment();
      spdlog::warn("cannot load version {:?}: {}", entry->name(), version.status());
    }
  }
  return loaded;
}

}  // namespace lockstep::node
