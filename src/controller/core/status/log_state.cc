#include "controller/core/status/log_state.h"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "cluster/table.h"
#include "controller/core/nodes/auxiliary_replicas.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

index::TagSizes ReadTagSizes(const internal::NodeReport& report) {
  index::TagSizes sizes = {.row_bytes = report.row_tag_bytes(),
                           .other_field_bytes = report.has_other_tag_field_bytes()
                                                    ? report.other_tag_field_bytes()
                                                    : report.row_tag_bytes()};
  for (const internal::TagFieldSize& size : report.tag_field_sizes())
    sizes.field_bytes[size.field()] = size.size_bytes();
  return sizes;
}

// Returns the nodes without a report whose shards in use all have a serving replica elsewhere.
std::vector<std::string> ListUncheckedNodes(const Snapshot& snapshot) {
  const internal::RoutingTable& table = *snapshot.table;
  absl::flat_hash_set<std::string_view> unserved_digests;
  for (const internal::VersionEntry* version : cluster::ListVersionsInUse(table)) {
    const std::vector<uint32_t> counts = CountServingReplicas(table, snapshot.reports, *version);
    for (int shard = 0; shard < version->segments_size(); ++shard) {
      if (counts[shard] == 0) unserved_digests.insert(version->segments(shard).digest());
    }
  }
  const auto is_unserved = [&](const internal::Assignment& assignment) {
    return unserved_digests.contains(assignment.segment_digest());
  };
  std::vector<std::string> names;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (FindLiveReport(snapshot.reports, node.name()) == nullptr && !node.assignments().empty() &&
        std::ranges::none_of(node.assignments(), is_unserved)) {
      names.push_back(node.name());
    }
  }
  return names;
}

// Returns whether the node has auxiliary replicas, or still reports a replica that the table has
// removed, which may have been one.
bool IsHoldingSpareMemory(const internal::NodeEntry& node, const internal::NodeReport& report) {
  return HasAuxiliaryReplicas(node) || report.replicas_size() > node.assignments_size();
}

}  // namespace

MissingVectors CountMissingVectors(const internal::RoutingTable& table, const Reports& reports,
                                   const internal::VersionEntry& version,
                                   const internal::VersionEntry& baseline) {
  const ShardsByDigest skipped_shards = IndexShards(
      baseline.space() == version.space() ? baseline : internal::VersionEntry::default_instance());
  // The log position, the overdue count and the count.
  using ShardCounts = std::tuple<uint64_t, uint64_t, uint64_t>;
  std::vector<std::optional<ShardCounts>> latest(version.segments_size());
  VisitServingReplicas(
      table, reports, version, [&](uint32_t shard, const internal::NodeReport& report) {
        if (skipped_shards.contains(version.segments(static_cast<int>(shard)).digest())) return;
        const auto& counts = FindManifestReport(report, version)->missing_vectors();
        const auto entry = std::ranges::find(counts, shard, &internal::MissingVectorCount::shard);
        const auto& count =
            entry == counts.end() ? internal::MissingVectorCount::default_instance() : *entry;
        latest[shard] = std::max<std::optional<ShardCounts>>(
            latest[shard],
            ShardCounts(report.log().end().position(), count.overdue_count(), count.count()));
      });
  MissingVectors total;
  for (const auto& shard : latest) {
    if (!shard) continue;
    const auto& [position, overdue_count, count] = *shard;
    total.count += count;
    total.overdue_count += overdue_count;
    total.log_position = std::min(total.log_position, position);
  }
  return total;
}

MissingVectors CountRemovedItems(const internal::RoutingTable& table, const Reports& reports,
                                 const internal::VersionEntry& version,
                                 const internal::VersionEntry& active) {
  const MissingVectors missing = CountMissingVectors(table, reports, version, active);
  if (version.space() != active.space())
    return {.count = missing.count, .log_position = missing.log_position};
  // A write removes the vector from both versions, unless the export of one includes it. So the
  // version with the older export omits all items that the other omits.
  if (version.export_log_position() > active.export_log_position()) return {};
  const auto subtract_counts = [](const MissingVectors& left, const MissingVectors& right) {
    return left.count - std::min(left.count, right.count);
  };
  // With assigned shards, a refresh can move an item without a vector between a shard that it keeps
  // and one that it replaces. Only the counts of all shards then cancel out.
  return {.count = std::min(
              subtract_counts(missing, CountMissingVectors(table, reports, active, version)),
              subtract_counts(CountMissingVectors(table, reports, version),
                              CountMissingVectors(table, reports, active))),
          .log_position = missing.log_position};
}

absl::Status CheckMemoryForWrites(const Snapshot& snapshot) {
  std::vector<std::string> names;
  for (const auto& [name, report] : snapshot.reports.nodes) {
    if (!report->is_memory_full() || report->stopping()) continue;
    const internal::NodeEntry* node = cluster::FindNode(*snapshot.table, name);
    if (node == nullptr || !HasAuxiliaryReplicas(*node)) names.push_back(name);
  }
  if (names.empty()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "writes are refused because the index memory of {} is full; retire the previous version, "
      "roll out a newer export, or raise --index-memory-limit",
      FormatNames(names)));
}

change_log::ClusterMemory DescribeClusterMemory(const Snapshot& snapshot) {
  change_log::ClusterMemory memory;
  // By segment digest: the first version that lists it, and its shard.
  absl::flat_hash_map<std::string_view, std::pair<size_t, uint32_t>> shards;
  for (const internal::VersionEntry* version : cluster::ListVersions(*snapshot.table)) {
    for (int shard = 0; shard < version->segments_size(); ++shard)
      shards.try_emplace(version->segments(shard).digest(), memory.versions.size(), shard);
    memory.versions.emplace_back(*version);
  }
  std::set<uint64_t> tag_limit_ids;
  for (const internal::NodeEntry& entry : snapshot.table->nodes()) {
    const internal::NodeReport* report = FindLiveReport(snapshot.reports, entry.name());
    if (report == nullptr) continue;
    change_log::NodeMemory& node = memory.nodes[entry.name()];
    node.log_position = report->live_log_position();
    node.tag_table_bytes = report->tag_table_bytes();
    node.shards.resize(memory.versions.size());
    if (HasAuxiliaryReplicas(entry)) node.regular_shards.resize(memory.versions.size());
    uint64_t assigned_bytes = 0;
    uint64_t regular_bytes = 0;
    for (const internal::Assignment& assignment : entry.assignments()) {
      const uint64_t size_bytes = assignment.draining() ? 0 : assignment.size_bytes();
      assigned_bytes += size_bytes;
      regular_bytes += assignment.is_auxiliary() ? 0 : size_bytes;
      const auto shard = shards.find(assignment.segment_digest());
      if (shard == shards.end()) continue;
      node.shards[shard->second.first].push_back(shard->second.second);
      if (!node.regular_shards.empty() && !assignment.is_auxiliary())
        node.regular_shards[shard->second.first].push_back(shard->second.second);
    }
    const uint64_t live_bytes = report->live_bytes();
    const auto count_free_bytes = [&](uint64_t margin_bytes) {
      const uint64_t used_bytes =
          std::max(report->index_bytes(), assigned_bytes + live_bytes) + margin_bytes;
      return std::max(report->index_memory_limit_bytes(), used_bytes) - used_bytes;
    };
    node.free_bytes = count_free_bytes(change_log::GetLiveMarginBytes(live_bytes));
    node.deletion_bytes =
        count_free_bytes(change_log::GetDeletionMarginBytes(live_bytes)) - node.free_bytes;
    if (IsHoldingSpareMemory(entry, *report)) {
      const uint64_t used_bytes =
          regular_bytes + live_bytes + node.free_bytes + change_log::GetLiveMarginBytes(live_bytes);
      node.reclaimable_bytes =
          std::max(report->index_memory_limit_bytes(), used_bytes) - used_bytes;
    }
    if (report->has_memory_headroom_bytes())
      memory.headroom_bytes[entry.name()] = report->memory_headroom_bytes();
    memory.tag_sizes.RaiseTo(ReadTagSizes(*report));
    tag_limit_ids.insert(report->tag_limit_ids().begin(), report->tag_limit_ids().end());
  }
  if (std::cmp_less(memory.nodes.size(), snapshot.table->nodes_size()))
    memory.unchecked_node_names = ListUncheckedNodes(snapshot);
  memory.tag_limit_ids.assign(tag_limit_ids.begin(), tag_limit_ids.end());
  // A server's router has the name and the memory of its node.
  for (const auto& [name, report] : snapshot.reports.routers) {
    if (report->has_memory_headroom_bytes() && !report->stopping())
      memory.headroom_bytes.try_emplace(name, report->memory_headroom_bytes());
  }
  return memory;
}

}  // namespace lockstep::controller
