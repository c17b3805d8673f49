#include "node/replicas/cost_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "absl/random/random.h"
#include "common/process.h"
#include "node/replicas/search_timer.h"
#include "version/manifest.h"

namespace lockstep::node {
namespace {

// Each node draws its own queries, so that the median over the nodes averages over more of them.
constexpr size_t kMinSampleQueryCount = 64;
// About what a revolution holds at saturation, for an `ivf` search of 250 us.
constexpr size_t kBatchSizePerThread = 32;
constexpr size_t kMaxBatchSize = 128;
// The cost of an exact scan per query falls little in larger batches.
constexpr size_t kScanBatchSize = 32;
// A search of a tiny segment is mostly fixed cost, so it counts as this part of an average shard.
constexpr double kMinShardWeight = 0.25;
// A search for the share s of a version scans s^0.2 to s^0.8 times the rows, depending on the data,
// because it is asked for more than its share of the hits. With this value, an equal version stays
// below the gate's ratio over that range when a third is compared with the whole.
constexpr double kMinWorkExponent = 0.4;
// The share of an `ivf` search that does not shrink with its shards. A node cannot time it, because
// a search for a part of its merged lists scans them all. See journal/replica-layout.md.
constexpr double kFixedCostShare = 0.2;

using Shards = std::vector<uint32_t>;

Shards ListResidentShards(const ServedVersion& version) {
  Shards shards;
  for (uint32_t shard = 0; shard < version.replicas.size(); ++shard) {
    if (version.replicas[shard]) shards.push_back(shard);
  }
  return shards;
}

// Some shards of a version, which one sub-query searches.
struct Part {
  const ServedVersion& version;
  Shards shards;
  // The batch and the sample are this many times smaller than those of a saturated node.
  size_t batch_divisor = 1;
  size_t sample_divisor = 1;
  // The results of TimeParts.
  size_t batch_size = 0;
  SearchCost cost;

  bool IsScanned() const { return version.loaded->GetSearchTraits().scans_all_rows; }
  // In shards of the version's average size.
  double GetShardWeight(uint32_t shard) const {
    const double row_count = std::max<double>(1, version::GetRowCount(version.loaded->manifest));
    return std::max(kMinShardWeight, version.replicas[shard]->segment->GetRowCount() *
                                         version.replicas.size() / row_count);
  }
  double GetWeight() const {
    double weight = 0;
    for (const uint32_t shard : shards) weight += GetShardWeight(shard);
    return weight;
  }
  double GetShare() const { return GetWeight() / version.replicas.size(); }
};

absl::Status TimeParts(const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                       std::span<Part> parts, size_t thread_count, const FaultInjector& faults,
                       const std::stop_token& stop_token) {
  const size_t first_row = absl::Uniform<uint32_t>(absl::BitGen());
  std::vector<SearchSample> samples;
  std::vector<double> scales;
  // The parts are compared, so either all or none of them include the time of a plan.
  const bool has_plans = std::ranges::all_of(
      parts, [](const Part& part) { return part.shards.size() < part.version.replicas.size(); });
  for (Part part : parts) {
    const LoadedVersion& loaded = *part.version.loaded;
    SearchSample& sample = samples.emplace_back();
    const double weight = part.GetWeight();
    // The cost of a scan is proportional to its rows, so the largest shard is enough.
    if (part.IsScanned()) {
      part.shards = {
          std::ranges::max(part.shards, {}, std::bind_front(&Part::GetShardWeight, &part))};
    }
    scales.push_back(weight / part.GetWeight());
    const size_t full_batch_size =
        part.IsScanned() ? kScanBatchSize
                         : std::min(kMaxBatchSize, kBatchSizePerThread * thread_count);
    sample.batch_size = std::max<size_t>(1, full_batch_size / part.batch_divisor);
    const size_t query_count =
        std::max(full_batch_size, part.IsScanned() ? 0 : kMinSampleQueryCount) /
        part.sample_divisor;
    const index::MatrixView queries = loaded.GetSampleQueries();
    for (size_t i = 0; i < query_count && !queries.values.empty(); ++i) {
      const std::span<const float> vector = queries.GetRow((first_row + i) % queries.GetRowCount());
      internal::SubQuery query;
      query.mutable_vector()->Add(vector.begin(), vector.end());
      query.set_limit(LoadedVersion::kWarmUpK);
      if (has_plans) AddPlan(loaded, query);
      AddSubQuery(replica_snapshot, part.version, part.shards, std::move(query), sample);
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto costs, TimeSearches(samples, faults, stop_token));
  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i].batch_size = samples[i].batch_size;
    parts[i].cost = {scales[i] * costs[i].cpu_seconds, costs[i].scanned_row_count};
  }
  return absl::OkStatus();
}

// Returns the cost of one version over that of another. A search of a part of the catalog takes
// between that part's share of the time and all of it, so the times of unequal parts only bound the
// ratio. Between the bounds, the lowest ratio that explains the scanned values counts.
double CompareCosts(const Part& candidate, const Part& reference) {
  const double time_ratio = candidate.cost.cpu_seconds / reference.cost.cpu_seconds;
  const double scale = reference.GetShare() / candidate.GetShare();
  if (candidate.IsScanned() || reference.IsScanned()) return time_ratio * scale;
  const auto count_values = [](const Part& part) {
    return std::max(1.0, part.cost.scanned_row_count) * part.version.loaded->schema.dimension;
  };
  return std::clamp(count_values(candidate) / count_values(reference) *
                        std::min(scale, std::pow(scale, kMinWorkExponent)),
                    time_ratio * std::min(scale, 1.0), time_ratio * std::max(scale, 1.0));
}

// Sets `batch_costs` and the cost fields of `costs`. `active` may be null.
absl::Status MeasureCosts(const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                          const ServedVersion& version, const ServedVersion* active,
                          size_t thread_count, const FaultInjector& faults,
                          const std::stop_token& stop_token, internal::ManifestReport& costs,
                          BatchCosts& batch_costs) {
  const Shards shards = ListResidentShards(version);
  // Only these are compared, because a refresh shares lists with its base until it is active.
  Shards changed = shards;
  std::erase_if(changed, [&](uint32_t shard) {
    return active == nullptr ||
           (shard < active->replicas.size() && active->replicas[shard] == version.replicas[shard]);
  });
  // The candidate and the reference come last.
  std::vector<Part> parts = {
      {version, shards},
      {version, shards, /*batch_divisor=*/8, /*sample_divisor=*/2},
      {version, shards, /*batch_divisor=*/kMaxBatchSize, /*sample_divisor=*/8}};
  if (!changed.empty()) {
    if (changed != shards) parts.push_back({version, changed});
    parts.push_back({*active, ListResidentShards(*active)});
  }
  LOCKSTEP_RETURN_IF_ERROR(TimeParts(replica_snapshot, parts, thread_count, faults, stop_token));

  // Per row, because the samples differ.
  for (const Part& part : {parts[2], parts[1], parts[0]}) {
    if (part.cost.cpu_seconds == 0) continue;
    batch_costs.points.emplace_back(part.batch_size,
                                    part.cost.cpu_seconds / (1 + part.cost.scanned_row_count));
  }

  const double seconds = parts[0].cost.cpu_seconds;
  const double weight = parts[0].GetWeight();
  costs.set_measured_shard_count(weight);
  costs.set_cpu_seconds_per_shard_query(seconds / weight);
  if (!parts[0].IsScanned()) costs.set_cpu_seconds_per_sub_query(kFixedCostShare * seconds);
  if (active != nullptr) costs.set_cost_ratio(1);
  if (!changed.empty() && parts.back().cost.cpu_seconds > 0) {
    costs.set_cost_ratio(std::lerp(1.0,
                                   CompareCosts(parts[changed == shards ? 0 : 3], parts.back()),
                                   static_cast<double>(changed.size()) / shards.size()));
  }
  return absl::OkStatus();
}

std::vector<internal::ReplicaReport*> ListReplicaReports(const internal::VersionEntry& version,
                                                         internal::NodeReport& report) {
  std::set<std::string_view> digests;
  for (const auto& segment : version.segments()) digests.insert(segment.digest());
  std::vector<internal::ReplicaReport*> replicas;
  for (internal::ReplicaReport& replica : *report.mutable_replicas()) {
    if (digests.contains(replica.segment_digest())) replicas.push_back(&replica);
  }
  return replicas;
}

bool IsLoading(const internal::ReplicaReport* replica) {
  return replica->state() < internal::REPLICA_STATE_WARM && replica->error().empty();
}

bool HasIncompleteShards(const internal::VersionEntry& version,
                         const internal::NodeReport& report) {
  return std::ranges::any_of(report.manifests(), [&](const internal::ManifestReport& manifest) {
    return manifest.manifest_digest() == version.manifest().digest() &&
           !manifest.incomplete_shards().empty();
  });
}

}  // namespace

void CostMonitor::AmendReport(const internal::RoutingTable& table,
                              const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                              internal::NodeReport& report) {
  if (has_result_.exchange(false)) {
    thread_.join();
    measurements_[result_.costs.manifest_digest()] = result_;
  }
  std::erase_if(measurements_, [&](const auto& entry) {
    return replica_snapshot->FindVersion(entry.first) == nullptr;
  });
  const auto find_baseline = [&](const internal::VersionEntry& entry) {
    return replica_snapshot->FindVersion(
        cluster::GetCostBaseline(table, entry).manifest().digest());
  };
  for (const internal::VersionEntry* entry : cluster::ListVersions(table)) {
    const ServedVersion* version = replica_snapshot->FindVersion(entry->manifest().digest());
    const auto replicas = ListReplicaReports(*entry, report);
    if (version == nullptr || HasIncompleteShards(*entry, report) ||
        std::ranges::any_of(replicas, IsLoading)) {
      continue;
    }
    Layout layout{.shard_count = ListResidentShards(*version).size()};
    for (const auto& lists : version->merged_lists) layout.lists.push_back(lists.get());
    const Layout& measured = measurements_[version->loaded->digest].layout;
    if (layout == measured || layout.shard_count < measured.shard_count) continue;
    const bool is_staged =
        cluster::ContainsManifest(table.staged_versions(), entry->manifest().digest());
    if (!thread_.joinable()) {
      StartMeasurement(replica_snapshot, *version, is_staged ? find_baseline(*entry) : nullptr,
                       std::move(layout));
    }
    for (internal::ReplicaReport* replica : replicas) {
      if (is_staged && thread_.joinable() && replica->state() == internal::REPLICA_STATE_WARM &&
          !warm_digests_.contains(replica->segment_digest())) {
        replica->set_state(internal::REPLICA_STATE_WARMING);
      }
    }
  }
  const ServedVersion* active = find_baseline(cluster::GetDefaultAlias(table).GetActive());
  active_batch_costs_ = active ? measurements_[active->loaded->digest].batch_costs : BatchCosts();
  warm_digests_.clear();
  for (const internal::ReplicaReport& replica : report.replicas()) {
    if (replica.state() == internal::REPLICA_STATE_WARM) {
      warm_digests_.insert(replica.segment_digest());
    }
  }
  for (internal::ManifestReport& manifest : *report.mutable_manifests()) {
    const auto found = measurements_.find(manifest.manifest_digest());
    if (found != measurements_.end()) manifest.MergeFrom(found->second.costs);
  }
}

void CostMonitor::StartMeasurement(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                                   const ServedVersion& version, const ServedVersion* active,
                                   Layout layout) {
  result_ = {.layout = std::move(layout)};
  result_.costs.set_manifest_digest(version.loaded->digest);
  const auto measure = [this, &version, active](
                           const std::stop_token& stop_token,
                           const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot) {
    SetThreadName("cost");
    LowerThreadPriority();
    const std::string name = version.loaded->manifest.name();
    internal::ManifestReport& costs = result_.costs;
    absl::Status status;
    try {
      status = MeasureCosts(replica_snapshot, version, active, thread_count_, faults_, stop_token,
                            costs, result_.batch_costs);
    } catch (const std::bad_alloc&) {
      status = absl::ResourceExhaustedError("out of memory: an allocation failed");
    }
    if (status.ok()) {
      spdlog::info(
          "a query of version {:?} costs {:.0f} us on {:.1f} shards, and "
          "{:.1f} times as much alone{}",
          name, 1e6 * costs.cpu_seconds_per_shard_query() * costs.measured_shard_count(),
          costs.measured_shard_count(), 1 / result_.batch_costs.GetFullBatchFraction(1),
          active ? fmt::format(": {:.2f}x the active version", costs.cost_ratio()) : "");
    } else if (!stop_token.stop_requested()) {
      spdlog::warn("cannot measure the cost of version {:?}: {}", name, status);
    }
    has_result_ = true;
    on_measured_();
  };
  try {
    thread_ = std::jthread(measure, std::move(replica_snapshot));
  } catch (const std::system_error&) {
    // The process lacks the memory for a stack. The next step tries again.
    return;
  }
}

}  // namespace lockstep::node
