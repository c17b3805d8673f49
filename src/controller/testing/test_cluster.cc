#include "controller/testing/test_cluster.h"

#include <algorithm>

#include "cluster/testing/default_alias.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

constexpr int kMaxStepCount = 500;

void UpdateRouterReport(const internal::RoutingTable& table, TestRouter& router) {
  internal::RouterReport& report = router.report;
  report.set_table_number(table.number());
  if (!router.has_pinned_queries) report.set_drained_table_number(table.number());
  report.set_query_qps(router.query_qps);
  report.set_fallback_qps(router.fallback_qps);
  report.clear_previous_versions();
  for (const internal::VersionEntry& version : table.previous_versions()) {
    internal::PreviousVersionUse& use = *report.add_previous_versions();
    use.set_activation_epoch(version.activation_epoch());
    use.set_idle_seconds(router.fallback_idle_seconds);
  }
  report.clear_prepared_manifest_digests();
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (router.prepares_versions)
      report.add_prepared_manifest_digests(version->manifest().digest());
  }
}

// Returns what no loss of etcd may undo.
std::string DescribeDurableState(const internal::RoutingTable& table) {
  std::string text = fmt::format("{} {}", table.epoch(), table.active_versions_size());
  for (const internal::VersionEntry& version : table.staged_versions())
    text += " " + version.name();
  for (const v1::Rollout& rollout : table.controller().rollouts())
    text += fmt::format(" {} {} {}", rollout.id(), HasEnded(rollout), rollout.options().hold());
  return text;
}

}  // namespace

TestCluster::TestCluster(uint32_t node_count, CoreOptions options, uint32_t zone_count)
    : options_(options), core_(options) {
  snapshot_.table = std::make_shared<internal::RoutingTable>();
  for (uint32_t index = 0; index < node_count; ++index) AddNode(index % zone_count);
  RunUntilStable();
}

void TestCluster::AddNode(uint32_t zone, uint64_t limit_bytes) {
  GetNode(nodes.size()) = {.zone = fmt::format("zone-{}", zone), .limit_bytes = limit_bytes};
}

void TestCluster::LimitMemory(double factor) {
  uint64_t steady_bytes = 0;
  for (const auto& [name, node] : nodes)
    steady_bytes = std::max(steady_bytes, GetAssignedBytes(name));
  for (auto& [name, node] : nodes) {
    node.limit_bytes = steady_bytes * factor;
    node.peak_bytes = 0;
    node.load_count = 0;
  }
  RunUntilStable();
  write_count = 0;
  fewest_active_replicas = UINT32_MAX;
}

bool TestCluster::RunStep() {
  CollectReports();
  const TimePoint start_time = Clock::now();
  Decision decision = core_.ComputeDecision(snapshot_);
  slowest_decision = std::max(slowest_decision, Clock::now() - start_time);
  return CommitDecision(std::move(decision));
}

void TestCluster::RunUntilStable() {
  // A load takes two steps, of which the first may change nothing.
  for (int step = 0, unchanged_count = 0; unchanged_count < 2; ++step) {
    LOCKSTEP_CHECK(step < kMaxStepCount);
    unchanged_count = RunStep() ? 0 : unchanged_count + 1;
    if (unchanged_count > 0 && CountWithdrawingNodes() > 0 && !IsFrozen(GetTable())) {
      snapshot_.now += std::chrono::milliseconds(100);
      unchanged_count = 0;
    }
  }
}

size_t TestCluster::CountWithdrawingNodes() const {
  return std::ranges::count_if(GetTable().nodes(), [](const internal::NodeEntry& node) {
    return std::ranges::any_of(node.assignments(), [](const internal::Assignment& assignment) {
      return assignment.draining() && assignment.routable();
    });
  });
}

void TestCluster::AdvanceTime(Duration duration) {
  RunUntilStable();
  snapshot_.now += duration;
  snapshot_.wall_time_ms += duration / std::chrono::milliseconds(1);
  RunUntilStable();
}

uint64_t TestCluster::AppendLogEntry() {
  auto log = std::make_shared<internal::LogState>(*snapshot_.log);
  internal::LogHistory& history = *log->mutable_history();
  const uint64_t position = history.end().position() + 1;
  history.mutable_end()->set_position(position);
  history.mutable_end()->set_term(1);
  if (position == 1) *history.add_term_starts() = history.end();
  history.set_takedown_position(position);
  log->set_change_position(position);
  // The entry removes one vector of each staged version.
  for (const internal::VersionEntry& version : snapshot_.table->staged_versions()) {
    auto& removals = (*log->mutable_schema()->mutable_vector_removals())[version.space()];
    removals.set_last_position(position);
    removals.set_count(removals.count() + 1);
  }
  snapshot_.log = std::move(log);
  return position;
}

absl::StatusOr<uint64_t> TestCluster::ApplyCommand(const CommandFunction& command,
                                                   v1::CommandHeader header) {
  if (header.request_id().empty()) header.set_request_id(std::to_string(++request_count_));
  CollectReports();
  LOCKSTEP_ASSIGN_OR_RETURN(Decision decision, core_.ApplyCommand(snapshot_, header, command));
  last_response = decision.response;
  CommitDecision(std::move(decision));
  return last_response.rollout_id();
}

absl::StatusOr<uint64_t> TestCluster::BeginRollout(Candidate candidate,
                                                   const v1::RolloutOptions& options) {
  candidate.checked_epoch = GetTable().epoch();
  return ApplyCommand(
      [&](TableUpdate& update) { return StartRollout(update, candidate, options); });
}

absl::StatusOr<v1::RolloutPlan> TestCluster::PredictWaves(const Candidate& candidate) {
  CollectReports();
  TableUpdate update = core_.BeginUpdate(snapshot_);
  return PlanRollout(update, candidate, {});
}

absl::Status TestCluster::CompleteRollout(const Candidate& candidate) {
  LOCKSTEP_RETURN_IF_ERROR(BeginRollout(candidate).status());
  RunUntilStable();
  LOCKSTEP_RETURN_IF_ERROR(ApplyCommand(RetireNow).status());
  RunUntilStable();
  if (GetRollout().phase() == v1::ROLLOUT_PHASE_COMPLETE) return absl::OkStatus();
  return absl::InternalError(GetRollout().ShortDebugString());
}

v1::ClusterStatus TestCluster::GetStatus() const {
  return DescribeCluster(snapshot_, options_, progress_, false);
}

std::vector<std::vector<std::string>> TestCluster::ListHolders(
    const internal::VersionEntry& version) const {
  const ShardsByDigest shards = IndexShards(version);
  std::vector<std::vector<std::string>> holders(version.segments_size());
  for (const internal::NodeEntry& node : GetTable().nodes()) {
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard != shards.end() && assignment.routable() && !node.suspect()) {
        holders[shard->second].push_back(node.name());
      }
    }
  }
  return holders;
}

uint64_t TestCluster::GetAssignedBytes(const std::string& node_name) const {
  uint64_t size_bytes = 0;
  if (const internal::NodeEntry* node = cluster::FindNode(GetTable(), node_name)) {
    for (const internal::Assignment& assignment : node->assignments()) {
      if (!assignment.draining()) size_bytes += segment_sizes_.at(assignment.segment_digest());
    }
  }
  return size_bytes;
}

uint64_t TestCluster::CountLoads() const {
  uint64_t load_count = 0;
  for (const auto& [name, node] : nodes) load_count += node.load_count;
  return load_count;
}

void TestCluster::CollectReports() {
  snapshot_.reports = {};
  for (auto& [name, node] : nodes) {
    if (!node.live) continue;
    snapshot_.reports.nodes[name] =
        std::make_shared<internal::NodeReport>(ReconcileNode(name, node));
  }
  for (auto& [name, router] : routers) {
    if (!router.stalled) UpdateRouterReport(GetTable(), router);
    snapshot_.reports.routers[name] = std::make_shared<internal::RouterReport>(router.report);
  }
}

internal::NodeReport TestCluster::ReconcileNode(const std::string& name, TestNode& node) {
  internal::NodeReport report;
  report.set_name(name);
  report.set_zone(node.zone);
  report.set_query_address(name);
  report.set_table_number(GetTable().number());
  report.set_index_memory_limit_bytes(node.limit_bytes);
  report.set_search_thread_count(1);
  report.set_stopping(node.stopping);
  report.set_has_exited(node.stopping);
  report.set_live_bytes(node.live_bytes);
  report.set_is_memory_full(node.is_memory_full);
  if (node.follows_log) {
    node.log.set_is_caught_up(true);
    node.log.set_is_diverged(false);
    *node.log.mutable_end() = snapshot_.log->history().end();
    node.log.set_takedown_position(node.log.end().position());
  }
  *report.mutable_log() = node.log;
  report.set_busy_thread_count(node.busy_thread_count);
  report.set_is_prefetching(node.is_prefetching);
  report.set_available_thread_count(node.available_thread_count);
  report.set_cpu_seconds_per_search_cost(node.cpu_seconds_per_search_cost);
  report.set_sustained_cpu_seconds_per_search_cost(node.cpu_seconds_per_search_cost);
  report.set_nominal_thread_count(node.nominal_thread_count);
  for (const internal::VersionEntry* version : cluster::ListVersions(GetTable())) {
    if (!node.loads_next_manifest && IsSameVersion(*version, GetStaged(GetTable()))) continue;
    internal::ManifestReport& manifest = *report.add_manifests();
    manifest.set_manifest_digest(version->manifest().digest());
    if (node.idle_versions.contains(version->name()) ||
        !cluster::ContainsManifest(GetTable().active_versions(), manifest.manifest_digest())) {
      manifest.set_idle_seconds(node.idle_seconds);
    }
    manifest.set_first_log_position(node.first_log_position);
    for (const internal::MissingVectorCount& count : node.missing_vectors[version->name()])
      *manifest.add_missing_vectors() = count;
    const auto is_warm = [&](const internal::SegmentEntry& segment) {
      return node.warm_digests.contains(segment.digest());
    };
    if (!cpu_seconds_per_shard_query.contains(version->name()) ||
        std::ranges::none_of(version->segments(), is_warm)) {
      continue;
    }
    const double factor = node.cost_factors.try_emplace(version->name(), 1).first->second;
    manifest.set_cpu_seconds_per_shard_query(factor * cpu_seconds_per_shard_query[version->name()]);
    manifest.set_measured_shard_count(1);
    manifest.set_cpu_seconds_per_sub_query(fixed_cost_share *
                                           manifest.cpu_seconds_per_shard_query());
  }
  const internal::NodeEntry* entry = cluster::FindNode(GetTable(), name);
  if (entry == nullptr) return report;

  std::set<std::string> warm_digests;
  uint64_t size_bytes = 0;
  for (const internal::Assignment& assignment : entry->assignments()) {
    if (!node.warm_digests.contains(assignment.segment_digest())) continue;
    warm_digests.insert(assignment.segment_digest());
    size_bytes += segment_sizes_.at(assignment.segment_digest());
  }
  node.warm_digests = warm_digests;
  for (const internal::Assignment& assignment : entry->assignments()) {
    const std::string& digest = assignment.segment_digest();
    internal::ReplicaReport& replica = *report.add_replicas();
    replica.set_segment_digest(digest);
    replica.set_state(internal::REPLICA_STATE_FETCHING);
    if (warm_digests.contains(digest)) {
      replica.set_state(internal::REPLICA_STATE_WARM);
    } else if (!node.stalled && corrupt_digests.contains(digest)) {
      replica.set_state(internal::REPLICA_STATE_FAILED);
      replica.set_error("checksum mismatch");
    } else if (!node.stalled && !assignment.draining() &&
               size_bytes + segment_sizes_.at(digest) <= node.limit_bytes) {
      size_bytes += segment_sizes_.at(digest);
      node.warm_digests.insert(digest);
      ++node.load_count;
    }
  }
  node.peak_bytes = std::max(node.peak_bytes, size_bytes);
  return report;
}

bool TestCluster::CommitDecision(Decision decision) {
  progress_ = decision.progress;
  for (const std::string& name : decision.expired_routers) routers.erase(name);
  if (!decision.table) return !decision.expired_routers.empty();
  LOCKSTEP_CHECK(decision.table->number() > GetTable().number());
  LOCKSTEP_CHECK(decision.must_be_logged ||
                 DescribeDurableState(*decision.table) == DescribeDurableState(GetTable()));
  if (decision.must_be_logged) ++logged_table_count;
  snapshot_.table = std::make_shared<internal::RoutingTable>(*std::move(decision.table));
  ++write_count;
  largest_table_bytes = std::max(largest_table_bytes, GetTable().ByteSizeLong());
  for (const internal::VersionEntry* version : cluster::ListVersions(GetTable())) {
    for (const internal::SegmentEntry& segment : version->segments()) {
      segment_sizes_[segment.digest()] = segment.size_bytes();
    }
  }
  for (const auto& [name, node] : nodes) LOCKSTEP_CHECK(GetAssignedBytes(name) <= node.limit_bytes);
  for (const std::vector<std::string>& holders : ListHolders(GetActive(GetTable()))) {
    fewest_active_replicas = std::min<uint32_t>(fewest_active_replicas, holders.size());
  }
  return true;
}

}  // namespace lockstep::controller
