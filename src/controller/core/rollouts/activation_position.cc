#include "controller/core/rollouts/activation_position.h"

#include <algorithm>
#include <set>
#include <vector>

#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

uint64_t FindFirstPosition(const TableUpdate& update, const internal::VersionEntry& version) {
  uint64_t first_position = 0;
  VisitServingReplicas(
      update.table, update.reports, version, [&](uint32_t, const internal::NodeReport& report) {
        const uint64_t position = FindManifestReport(report, version)->first_log_position();
        // A restore can lose the position of an export.
        if (position <= update.log.history().end().position())
          first_position = std::max(first_position, position);
      });
  return first_position;
}

// Follows router::PositionTracker, which leaves out the replicas that lag as long as two remain, or
// one of two.
void AddLimitingNodes(const TableUpdate& update, const internal::VersionEntry& version,
                      uint64_t position, std::set<std::string>& names) {
  struct ShardProgress {
    size_t current_count = 0;
    // Routers may reach a node that has no lease, and its position is unknown.
    size_t unreported_count = 0;
    std::vector<const internal::NodeReport*> lagging_nodes;
  };
  std::vector<ShardProgress> shards(version.segments_size());
  VisitServingReplicas(update.table, update.reports, version,
                       [&](uint32_t shard, const internal::NodeReport& report) {
                         if (!report.log().is_caught_up() || report.log().is_diverged()) return;
                         if (report.log().end().position() >= position) {
                           ++shards[shard].current_count;
                         } else {
                           shards[shard].lagging_nodes.push_back(&report);
                         }
                       });
  const ShardsByDigest shards_by_digest = IndexShards(version);
  for (const internal::NodeEntry& node : update.table.nodes()) {
    if (FindLiveReport(update.reports, node.name()) != nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards_by_digest.find(assignment.segment_digest());
      if (shard != shards_by_digest.end() && assignment.routable())
        ++shards[shard->second].unreported_count;
    }
  }
  for (const auto& [current_count, unreported_count, lagging_nodes] : shards) {
    const size_t replica_count = current_count + unreported_count + lagging_nodes.size();
    if (current_count >= (replica_count > 2 ? 2U : 1U)) continue;
    for (const internal::NodeReport* report : lagging_nodes) names.insert(report->name());
  }
}

}  // namespace

std::string DescribePositionWait(const TableUpdate& update) {
  if (!update.GetAlias().HasStaged()) return "";
  const internal::VersionEntry& staged = update.GetAlias().GetStaged();
  const uint64_t position = FindFirstPosition(update, staged);
  std::set<std::string> names;
  AddLimitingNodes(update, staged, position, names);
  for (const internal::VersionEntry* version : cluster::ListVersionsInUse(update.table)) {
    AddLimitingNodes(update, *version, position, names);
  }
  if (names.empty()) return "";
  return fmt::format("nodes to apply log position {}: {}", position,
                     FormatNames(std::vector(names.begin(), names.end())));
}

}  // namespace lockstep::controller
