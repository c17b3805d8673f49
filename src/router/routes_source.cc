#include "router/routes_source.h"

#include <spdlog/spdlog.h>

#include "cluster/blobs/loaded_manifest.h"
#include "cluster/blocklist/blocklist.h"
#include "cluster/membership/member.h"
#include "common/metrics.h"
#include "common/process.h"
#include "index/quantizer.h"
#include "router/core/queries/query_planning.h"
#include "version/manifest.h"

namespace lockstep::router {
namespace {

// Space for the manifest of the retired version, which a rollback needs.
constexpr uint64_t kSpareCacheBytes = 64 << 20;
constexpr Duration kModelRetryDelay = std::chrono::seconds(2);

absl::Status MakeLoadingError(const VersionRoutes& version) {
  return absl::UnavailableError(
      fmt::format("the router has not loaded version {:?}", version.entry->name()));
}

// Fails while an active version is not loaded.
absl::Status CheckActiveVersions(const Routes& routes) {
  for (const VersionRoutes& version : routes.versions) {
    if (version.role == VersionRole::kActive && version.prepared == nullptr)
      return MakeLoadingError(version);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<const PlanningModel>> LoadPlanningModel(
    cluster::BlobCache& cache, const internal::VersionEntry& entry,
    const internal::RoutingTable& table) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::shared_ptr<const cluster::LoadedManifest> loaded,
      cluster::LoadManifest(cache, entry.manifest(), cluster::ChoosePeers(table, "")));
  LOCKSTEP_RETURN_IF_ERROR(index::CheckQuantizer(loaded->quantizer.get(), loaded->schema));
  LOCKSTEP_ASSIGN_OR_RETURN(const index::CalibratedParameters calibration,
                            index::ParseCalibration(loaded->manifest.calibration()));
  const bool has_assigned_shards = std::ranges::any_of(
      loaded->manifest.segments(), &internal::SegmentReference::has_id_overrides);
  return std::make_shared<const PlanningModel>(loaded->quantizer, calibration, has_assigned_shards);
}

}  // namespace

RoutesSource::RoutesSource(cluster::BlobCache& cache, bool trims_cache,
                           std::function<void()> on_change)
    : cache_(cache),
      trims_cache_(trims_cache),
      on_change_(std::move(on_change)),
      model_loader_([this](const cluster::TablePointer& table, const std::stop_token& stop_token) {
        if (stop_token.stop_requested() || LoadPlanningModels(*table)) return;
        if (SleepFor(kModelRetryDelay, stop_token)) model_loader_.RetryValue(table);
      }),
      version_loader_(
          [this](const cluster::TablePointer& table, const std::stop_token& stop_token) {
            if (stop_token.stop_requested()) return;
            const bool has_loaded_all = LoadVersions(*table);
            model_loader_.SubmitValue(table);
            if (has_loaded_all) return backoff_.Reset();
            if (SleepFor(backoff_.TakeDelay(), stop_token)) version_loader_.RetryValue(table);
          }) {}

void RoutesSource::FollowTable(cluster::TablePointer table) {
  UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { table_ = table; });
  version_loader_.SubmitValue(std::move(table));
}

void RoutesSource::FollowEmptyTable() {
  if (GetRevision() > 0) return;
  UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (table_ == nullptr) table_ = std::make_shared<const internal::RoutingTable>();
  });
}

RoutesSource::Snapshot RoutesSource::GetSnapshot() const {
  const absl::MutexLock lock(&mutex_);
  return snapshot_;
}

absl::StatusOr<v1::EpochInfo> RoutesSource::GetEpochInfo() const {
  const Snapshot snapshot = GetSnapshot();
  const RoutesPointer& routes = snapshot.routes;
  if (routes == nullptr) return absl::UnavailableError("the router has no routing table yet");
  LOCKSTEP_RETURN_IF_ERROR(cluster::CheckClusterConflict(*routes->table));
  LOCKSTEP_RETURN_IF_ERROR(snapshot.log_health);
  if (!snapshot.has_started) LOCKSTEP_RETURN_IF_ERROR(CheckActiveVersions(*routes));
  return DescribeEpoch(*routes->table);
}

absl::Status RoutesSource::CheckReadiness() const {
  LOCKSTEP_RETURN_IF_ERROR(GetEpochInfo().status());
  const RoutesPointer routes = GetSnapshot().routes;
  LOCKSTEP_RETURN_IF_ERROR(CheckActiveVersions(*routes));
  // The previous version may be lost. It counts only if it alone answers the queries of its space,
  // and other routers can answer from it.
  for (const VersionRoutes& version : routes->versions) {
    const cluster::Alias alias(*routes->table, cluster::GetAliasName(*version.entry));
    if (version.role == VersionRole::kPrevious && version.prepared == nullptr &&
        version.entry->space() != alias.GetActive().space() &&
        std::ranges::none_of(version.replicas, std::ranges::empty)) {
      return MakeLoadingError(version);
    }
  }
  return absl::OkStatus();
}

void RoutesSource::UpdateRoutes(const std::function<void()>& change) {
  {
    const absl::MutexLock lock(&mutex_);
    change();
    if (table_ == nullptr) return;
    const bool can_answer =
        snapshot_.log_health.ok() && cluster::CheckClusterConflict(*table_).ok();
    snapshot_.routes = BuildRoutes(table_, prepared_versions_, can_answer ? blocklist_ : nullptr,
                                   snapshot_.routes.get(), Clock::now());
    snapshot_.has_started |= can_answer && CheckActiveVersions(*snapshot_.routes).ok();
    revision_.fetch_add(1, std::memory_order_release);
  }
  on_change_();
}

void RoutesSource::SetBlocklist(cluster::BlocklistPointer blocklist) {
  UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { blocklist_.swap(blocklist); });
}

void RoutesSource::SetLogHealth(const absl::Status& status) {
  if (GetSnapshot().log_health == status) return;
  UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { snapshot_.log_health = status; });
}

bool RoutesSource::LoadVersions(const internal::RoutingTable& table) {
  bool has_loaded_all = true;
  std::set<std::string> listed_digests;
  for (const internal::VersionEntry* entry : cluster::ListVersions(table)) {
    const std::string& digest = entry->manifest().digest();
    listed_digests.insert(digest);
    if (loaded_digests_.contains(digest)) continue;
    const absl::StatusOr<PreparedVersion> loaded = LoadVersion(*entry, table);
    if (loaded.ok()) {
      loaded_digests_.insert(digest);
      UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        prepared_versions_[digest] = std::make_shared<const PreparedVersion>(*loaded);
      });
    } else {
      spdlog::warn("cannot load version {:?}: {}", entry->name(), loaded.status());
      GetCounter("lockstep_router_failed_manifest_loads_total", "Manifest loads that are retried.")
          .Increment();
      has_loaded_all = false;
    }
  }

  const auto is_unlisted = [&](const auto& entry) { return !listed_digests.contains(entry.first); };
  {
    const absl::MutexLock lock(&mutex_);
    // A newer table may list a version that `table` does not.
    if (table_.get() != &table) return has_loaded_all;
    std::erase_if(prepared_versions_, is_unlisted);
  }
  std::erase_if(loaded_digests_,
                [&](const std::string& digest) { return !listed_digests.contains(digest); });
  if (trims_cache_) TrimCache();
  return has_loaded_all;
}

absl::StatusOr<PreparedVersion> RoutesSource::LoadVersion(const internal::VersionEntry& entry,
                                                          const internal::RoutingTable& table) {
  LOCKSTEP_ASSIGN_OR_RETURN(const cluster::LoadedBlob bytes,
                            cache_.LoadBlob({entry.manifest(), cluster::ChoosePeers(table, "")}));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest manifest,
                            version::ParseManifest(bytes.buffer.GetStringView()));
  PreparedVersion prepared = {.allows_plans = index::IsCalibratedForPlans(manifest.calibration())};
  for (const internal::SegmentReference& segment : manifest.segments()) {
    prepared.row_counts.push_back(segment.row_count());
    prepared.export_position = std::max(prepared.export_position, segment.log_position());
  }
  return prepared;
}

bool RoutesSource::LoadPlanningModels(const internal::RoutingTable& table) {
  bool has_loaded_all = true;
  for (const internal::VersionEntry* entry : cluster::ListVersions(table)) {
    const std::string& digest = entry->manifest().digest();
    {
      const absl::MutexLock lock(&mutex_);
      const auto found = prepared_versions_.find(digest);
      if (found == prepared_versions_.end() || !found->second->allows_plans ||
          found->second->planning_model != nullptr) {
        continue;
      }
    }
    const auto model = LoadPlanningModel(cache_, *entry, table);
    if (!model.ok()) {
      spdlog::warn(
          "the nodes plan the queries of version {:?}, because the router cannot load its "
          "quantizer: {}",
          entry->name(), model.status());
      has_loaded_all = false;
      continue;
    }
    UpdateRoutes([&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      const auto found = prepared_versions_.find(digest);
      if (found == prepared_versions_.end()) return;
      auto prepared = std::make_shared<PreparedVersion>(*found->second);
      prepared->planning_model = *model;
      found->second = std::move(prepared);
    });
  }
  return has_loaded_all;
}

void RoutesSource::TrimCache() {
  if (loaded_digests_ == cached_digests_) return;
  cached_digests_ = loaded_digests_;
  cache_.TrimCache(cached_digests_, kSpareCacheBytes);
}

}  // namespace lockstep::router
