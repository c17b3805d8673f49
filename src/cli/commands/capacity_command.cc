#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "builder/input/vector_file.h"
#include "cli/command.h"
#include "cli/flags/filter_flags.h"
#include "common/process.h"
#include "common/units.h"
#include "tools/capacity/cluster_size.h"
#include "tools/capacity/search_cost.h"
#include "version/manifest.h"

namespace lockstep::cli {
namespace {

constexpr uint64_t kMaxQueryCount = 100'000;

struct CapacityFlags {
  std::string store_uri;
  std::string version;
  std::string query_file;
  capacity::CostOptions cost;
  capacity::Demand demand;
  bool json = false;
};

double ToMicroseconds(Duration duration) { return 1e6 * ToSeconds(duration); }

void PrintCost(const internal::Manifest& manifest, const capacity::VersionCost& cost) {
  fmt::print("version     {} items in {} shards, {}\n", version::GetRowCount(manifest),
             manifest.segments_size(), FormatSize(capacity::CountIndexBytes(manifest)));
  for (const capacity::BatchCost& batch : cost.batches) {
    fmt::print("batch of {:<3} {:.0f} us per query\n", batch.batch_size,
               ToMicroseconds(batch.GetQueryTime()));
  }
  fmt::print("split       {:.0f} us more for each further host\n",
             ToMicroseconds(cost.sub_query_time));
}

void PrintSize(const capacity::Demand& demand, const capacity::ClusterSize& size, bool json) {
  const uint32_t core_count = size.host_count * demand.cores_per_host;
  if (json) {
    const nlohmann::ordered_json report = {
        {"search_microseconds", ToMicroseconds(size.search_time)},
        {"version_size_bytes", demand.version_size_bytes},
        {"host_count", size.host_count},
        {"core_count", core_count},
        {"replica_count", size.replica_count},
        {"hosts_per_query", size.hosts_per_query},
        {"sharding", "hash"},
        {"busy_core_count", size.busy_core_count},
        {"utilization", size.utilization},
        {"index_memory_limit_bytes", size.index_memory_limit_bytes},
        {"host_memory_bytes", size.memory_bytes}};
    return fmt::print("{}\n", report.dump());
  }
  fmt::print(
      "peak        {:.1f} busy cores at {:.0f} QPS, with {} x {:.0f} us of overhead\n"
      "hosts       {} of {} cores, {} in all, with --replicas {}; {:.0f}% busy with one down\n"
      "memory      {} per host, with --index-memory-limit {}\n",
      size.busy_core_count, demand.peak_qps, size.hosts_per_query,
      ToMicroseconds(demand.overhead_per_host), size.host_count, demand.cores_per_host, core_count,
      size.replica_count, 100 * size.utilization, FormatSize(size.memory_bytes),
      FormatSize(size.index_memory_limit_bytes));
}

absl::Status RunCapacity(const CapacityFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, builder::OpenVectorFile(flags.query_file));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, source->ReadFirstRows(kMaxQueryCount));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::OpenStore(flags.store_uri, store::kBatchRetryPeriod));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto stored, version::ReadManifest(*store, flags.version));
  const internal::Manifest& manifest = stored.manifest;
  capacity::CostOptions options = flags.cost;
  options.thread_count = std::min(flags.demand.cores_per_host, GetAvailableCoreCount());
  LOCKSTEP_ASSIGN_OR_RETURN(
      const capacity::VersionCost cost,
      capacity::MeasureCost(*store, manifest, {values, source->GetDimension()}, options));
  if (!flags.json) PrintCost(manifest, cost);
  capacity::Demand demand = flags.demand;
  demand.version_size_bytes = capacity::CountIndexBytes(manifest);
  demand.shard_count = manifest.segments_size();
  demand.search_time = cost.batches.back().GetQueryTime();
  demand.sub_query_time = cost.sub_query_time;
  LOCKSTEP_ASSIGN_OR_RETURN(const capacity::ClusterSize size, capacity::ChooseClusterSize(demand));
  PrintSize(demand, size, flags.json);
  return absl::OkStatus();
}

void AddDemandFlags(CLI::App& command, capacity::Demand& demand) {
  command.add_option("--qps", demand.peak_qps, "The peak number of queries per second")
      ->required()
      ->check(CLI::Range(0.001, 1e8));
  command.add_option("--replicas", demand.replica_count, "The fewest replicas of each shard")
      ->check(CLI::Range(2U, capacity::kMaxReplicaCount));
  command.add_option("--host-cores", demand.cores_per_host, "The cores of one host")
      ->check(CLI::Range(1, 1024));
  AddSizeFlag(command, "--host-memory", demand.max_host_memory_bytes, "The memory of one host");
  command
      .add_option("--utilization", demand.max_utilization,
                  "The highest busy fraction of the cores, with one host down")
      ->check(CLI::Range(0.01, 1.0));
  AddDurationFlag(command, "--overhead", demand.overhead_per_host,
                  "CPU time outside the search, per query and host that it reaches")
      ->default_str(absl::FormatDuration(absl::FromChrono(demand.overhead_per_host)));
}

CommandRunner ConfigureCapacity(CLI::App& command) {
  const auto flags = std::make_shared<CapacityFlags>();
  command.add_option("--store", flags->store_uri, "A directory or s3://bucket/prefix")->required();
  command.add_option("--version", flags->version, "The version to measure")->required();
  command.add_option("--queries", flags->query_file, "Sample queries: .npy, .fvecs or .fbin")
      ->required();
  command.option_defaults()->always_capture_default();
  AddDemandFlags(command, flags->demand);
  command.add_option("--k", flags->cost.k, "Items per answer")->check(CLI::Range(1U, index::kMaxK));
  AddFilterFlags(command, flags->cost.request);
  AddDurationFlag(command, "--duration", flags->cost.duration_per_batch_size,
                  "How long to measure each batch size");
  command.add_flag("--json", flags->json, "Print the result as JSON");
  return [flags] { return RunCapacity(*flags); };
}

const Command kCapacityCommand("capacity",
                               "Measure a version's cost per query, and size a cluster for a peak",
                               ConfigureCapacity);

}  // namespace
}  // namespace lockstep::cli
