#include "controller/core/observations.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

// Longer than any timeout that is compared with a table's age.
constexpr Duration kTableTimeRetention = 2 * CoreOptions().drain_timeout;
// Nodes with equal loads finish closer together than this.
constexpr Duration kLagTimeout = std::chrono::seconds(10);
// Above the longest delay of a report.
constexpr Duration kMaxLogLag = std::chrono::seconds(10);
constexpr Duration kMinSlowDuration = std::chrono::seconds(5);
// The shutdown may have been intended, so its warning ends by itself.
constexpr Duration kStoppedRouterRetention = std::chrono::hours(1);
constexpr double kMinShortageGrowth = 1.1;
constexpr double kFallbackHalfLifeSeconds = 10;

// Returns whether a shard of `version` has replicas on live nodes, and all of them
// are loading. A failure is the content's fault, so the other replicas of that shard fail too.
bool IsVersionLoading(const Snapshot& snapshot, const internal::VersionEntry& version) {
  const internal::RoutingTable& table = *snapshot.table;
  const ShardsByDigest shards = IndexShards(version);
  std::map<uint32_t, bool> is_settled_by_shard;
  for (const internal::NodeEntry& node : table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(snapshot.reports, node.name());
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (report == nullptr || shard == shards.end()) continue;
      is_settled_by_shard[shard->second] |=
          IsReportedWarm(*report, assignment) || IsReportedFailed(*report, assignment);
    }
  }
  return std::ranges::any_of(is_settled_by_shard, [](const auto& entry) { return !entry.second; });
}

}  // namespace

void Observations::RecordSnapshot(const Snapshot& snapshot) {
  const internal::RoutingTable& table = *snapshot.table;
  const Reports& reports = snapshot.reports;
  const TimePoint now = snapshot.now;
  RecordLoadingNodes(snapshot);
  RecordLogPositions(snapshot);
  RecordLostRouters(snapshot);
  RecordFailedSegments(snapshot);
  RecordShortages(snapshot);
  for (const internal::VersionEntry& previous : table.previous_versions()) {
    if (IsVersionLoading(snapshot, previous))
      previous_loading_times_[std::string(cluster::GetAliasName(previous))] = now;
  }
  double fallback_qps = 0;
  for (const auto& [name, router] : reports.routers) fallback_qps += router->fallback_qps();
  const double elapsed_seconds = ToSeconds(now - std::exchange(snapshot_time_, now));
  fallback_qps_ = std::max(fallback_qps,
                           fallback_qps_ * std::exp2(-elapsed_seconds / kFallbackHalfLifeSeconds));

  // After a wide outage the nodes return one by one, and the first must not receive the replicas of
  // the others.
  const bool node_returned = std::ranges::any_of(absent_since_, [&](const auto& entry) {
    return FindLiveReport(reports, entry.first) != nullptr;
  });
  if (node_returned && IsFrozen(table)) absent_since_.clear();
  std::map<std::string, TimePoint> absent_since;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (FindLiveReport(reports, node.name()) != nullptr) continue;
    absent_since[node.name()] = now - GetAbsence(node.name(), now);
  }
  absent_since_ = std::move(absent_since);

  table_times_.try_emplace(table.number(), now);
  while (table_times_.size() > 1 &&
         now - std::next(table_times_.begin())->second > kTableTimeRetention) {
    table_times_.erase(table_times_.begin());
  }
}

void Observations::RecordShortages(const Snapshot& snapshot) {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [name, report] : snapshot.reports.nodes) {
    if (report->required_live_bytes() == 0) continue;
    // A stream of writes raises the value slightly with each repetition of one shortage.
    uint64_t& size_bytes = sizes[name] = required_live_bytes_[name];
    if (report->required_live_bytes() <= kMinShortageGrowth * size_bytes) continue;
    size_bytes = report->required_live_bytes();
    shortage_time_ = snapshot.now;
  }
  required_live_bytes_ = std::move(sizes);
}

// A failure outlasts its replica's retries and its eviction.
void Observations::RecordFailedSegments(const Snapshot& snapshot) {
  for (const auto state : {internal::REPLICA_STATE_FAILED, internal::REPLICA_STATE_WARM}) {
    for (const auto& [name, report] : snapshot.reports.nodes) {
      for (const internal::ReplicaReport& replica : report->replicas()) {
        if (replica.state() != state) continue;
        if (state == internal::REPLICA_STATE_FAILED)
          failed_digests_.insert(replica.segment_digest());
        if (state == internal::REPLICA_STATE_WARM) failed_digests_.erase(replica.segment_digest());
      }
    }
    if (failed_digests_.empty()) return;
  }
  const auto digests_in_use = ListSegmentsInUse(*snapshot.table);
  std::erase_if(failed_digests_,
                [&](const std::string& digest) { return !digests_in_use.contains(digest); });
}

void Observations::RecordLoadingNodes(const Snapshot& snapshot) {
  std::vector<std::pair<const internal::VersionEntry*, ShardsByDigest>> staged_versions;
  for (const internal::VersionEntry& version : snapshot.table->staged_versions())
    staged_versions.emplace_back(&version, IndexShards(version));
  std::vector<std::string> loading_names;
  for (const internal::NodeEntry& node : snapshot.table->nodes()) {
    const internal::NodeReport* report = FindLiveReport(snapshot.reports, node.name());
    const auto is_loading = [&](const internal::Assignment& assignment) {
      if (assignment.is_auxiliary()) return false;
      // A segment that a refresh shares stays warm while the node prepares it for that version.
      for (const auto& [staged, shards] : staged_versions) {
        const auto shard = shards.find(assignment.segment_digest());
        if (assignment.routable() && shard != shards.end() &&
            !IsShardComplete(*report, *staged, shard->second)) {
          return true;
        }
      }
      return !assignment.draining() && !IsReportedWarm(*report, assignment);
    };
    if (report != nullptr && std::ranges::any_of(node.assignments(), is_loading))
      loading_names.push_back(node.name());
  }
  if (loading_names != loading_names_) lag_start_ = snapshot.now;
  loading_names_ = std::move(loading_names);
}

void Observations::RecordLogPositions(const Snapshot& snapshot) {
  const uint64_t end_position = snapshot.log->history().end().position();
  std::map<std::string, AwaitedPosition> awaited_positions;
  for (const auto& [name, report] : snapshot.reports.nodes) {
    const uint64_t position = report->log().end().position();
    if (position >= end_position || report->log().is_diverged()) continue;
    const auto earlier = awaited_positions_.find(name);
    const bool is_awaited =
        earlier != awaited_positions_.end() && position < earlier->second.position;
    awaited_positions[name] =
        is_awaited ? earlier->second : AwaitedPosition{end_position, snapshot.now};
  }
  awaited_positions_ = std::move(awaited_positions);

  for (const auto& [space, removals] : snapshot.log->schema().vector_removals()) {
    auto& samples = vector_removals_[space];
    if (samples.empty() || samples.back().second.last_position() != removals.last_position())
      samples.emplace_back(snapshot.now, removals);
    while (samples.size() > 1 && snapshot.now - samples[1].first >= kMaxLogLag) samples.pop_front();
  }
}

std::optional<uint64_t> Observations::FindVectorRemovalCount(const std::string& space,
                                                             uint64_t position) const {
  const auto samples = vector_removals_.find(space);
  if (samples == vector_removals_.end()) return 0;
  for (const auto& [time, removals] : std::views::reverse(samples->second)) {
    if (removals.last_position() <= position) return removals.count();
  }
  return std::nullopt;
}

void Observations::RecordLostRouters(const Snapshot& snapshot) {
  for (const auto& [name, report] : std::exchange(routers_, snapshot.reports.routers)) {
    if (routers_.contains(name)) continue;
    if (report->stopping()) {
      stopped_router_ = name;
      router_stop_time_ = snapshot.now;
    } else {
      lost_routers_[name] = report;
    }
  }
  if (routers_.size() != 1) stopped_router_.clear();
  std::erase_if(lost_routers_, [&](const auto& entry) {
    return IsRouterLive(snapshot.reports, entry.first, entry.second->grpc_address()) ||
           std::ranges::count(snapshot.table->controller().missing_routers(), entry.first,
                              &internal::MissingRouter::name) > 0;
  });
}

void Observations::RecordLatencies(const Snapshot& snapshot, Duration slow_p99) {
  std::map<std::string, TimePoint> slow_since;
  for (const auto& [name, report] : snapshot.reports.routers) {
    // The p99 includes bulk calls, which may take minutes.
    if (report->p99_seconds() <= ToSeconds(slow_p99) ||
        report->bulk_qps() > report->query_qps() / 100)
      continue;
    slow_since[name] = slow_since_.contains(name) ? slow_since_[name] : snapshot.now;
  }
  slow_since_ = std::move(slow_since);
}

std::vector<std::string> Observations::ListSlowRouters(TimePoint now) const {
  std::vector<std::string> names;
  for (const auto& [name, time] : slow_since_) {
    if (now - time >= kMinSlowDuration) names.push_back(name);
  }
  return names;
}

std::string Observations::FindStoppedRouter(TimePoint now) const {
  return now - router_stop_time_ < kStoppedRouterRetention ? stopped_router_ : "";
}

std::vector<std::string> Observations::ListStaleNodes(TimePoint now) const {
  std::vector<std::string> names;
  for (const auto& [name, awaited] : awaited_positions_) {
    if (now - awaited.time >= kMaxLogLag) names.push_back(name);
  }
  return names;
}

std::optional<NodeIndex> Observations::FindLaggingNode(const internal::RoutingTable& table,
                                                       TimePoint now) const {
  if (loading_names_.size() != 1 || now - lag_start_ < kLagTimeout) return std::nullopt;
  return cluster::FindNodeIndex(table, loading_names_.front());
}

Duration Observations::GetAbsence(const std::string& node_name, TimePoint now) const {
  const auto position = absent_since_.find(node_name);
  return position == absent_since_.end() ? Duration::zero() : now - position->second;
}

Duration Observations::GetTableAge(uint64_t table_number, TimePoint now) const {
  const auto position = table_times_.lower_bound(table_number);
  return position == table_times_.end() ? Duration::zero() : now - position->second;
}

}  // namespace lockstep::controller
