#include "controller/core/log_state.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "controller/core/membership.h"

namespace lockstep::controller {

MissingVectors CountMissingVectors(const internal::RoutingTable& table, const Reports& reports,
                                   const internal::VersionEntry& version) {
  // The log position, the overdue count and the count.
  using ShardCounts = std::tuple<uint64_t, uint64_t, uint64_t>;
  std::vector<std::optional<ShardCounts>> latest(version.segments_size());
  VisitServingReplicas(
      table, reports, version, [&](uint32_t shard, const internal::NodeReport& report) {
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

absl::Status CheckMemoryForWrites(const Snapshot& snapshot) {
  std::vector<std::string> names;
  for (const auto& [name, report] : snapshot.reports.nodes) {
    if (report->is_memory_full() && !report->stopping()) names.push_back(name);
  }
  if (names.empty()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "writes are refused because the index memory of {} is full; retire the previous version, "
      "roll out a newer export, or raise --index-memory-limit",
      FormatNames(names)));
}

}  // namespace lockstep::controller
