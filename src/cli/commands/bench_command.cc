// The commands `bench` and `bench-merge`.

#include "cli/command.h"
#include "cli/flags/cluster_flags.h"
#include "cli/flags/filter_flags.h"
#include "cli/write_input.h"
#include "common/process.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/report.h"

namespace lockstep::cli {
namespace {

struct BenchFlags {
  ClusterFlags cluster;
  std::vector<std::string> spaces;
  std::vector<std::string> query_files;
  std::vector<std::string> probe_files;
  bench::PopularityOptions popularity;
  bench::FilterOptions filter;
  bench::LoadOptions load;
  std::string catalogs_file;
  std::string result_file;
  bool disable_hedging = false;
  bool disable_min_epoch = false;
  bool json = false;
};

// Failed queries are a measurement, but a run without answers or with a wrong one is an error.
absl::Status PrintResult(const bench::RunResult& result, bool json) {
  fmt::print("{}", json ? bench::FormatJsonReport(result) : bench::FormatTextReport(result));
  LOCKSTEP_RETURN_IF_ERROR(result.checks.GetStatus());
  const auto has_answers = [](const auto& interval) { return interval.latency.GetCount() > 0; };
  if (result.checks.messages.empty() || std::ranges::any_of(result.intervals, has_answers)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("no query was answered: " + result.checks.messages[0]);
}

absl::StatusOr<bench::QuerySet> ReadQueries(const BenchFlags& flags) {
  if (flags.spaces.size() != flags.query_files.size()) {
    return absl::InvalidArgumentError(fmt::format("--space has {} values, but --queries has {}",
                                                  flags.spaces.size(), flags.query_files.size()));
  }
  std::vector<bench::SpaceQueries> spaces(flags.spaces.size());
  for (size_t index = 0; index < spaces.size(); ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        spaces[index], bench::ReadSpaceQueries(flags.spaces[index], flags.query_files[index]));
  }
  return bench::QuerySet::Create(std::move(spaces), flags.popularity, flags.filter);
}

absl::Status RunBench(const BenchFlags& flags) {
  bench::LoadOptions options = flags.load;
  for (const auto& [name, duration] :
       {std::pair("--window", options.window), std::pair("--burst-period", options.bursts.period),
        std::pair("--timeout", options.timeout)}) {
    if (duration < std::chrono::milliseconds(1)) {
      return absl::InvalidArgumentError(fmt::format("{} must be at least 1ms", name));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(options.client.router_addresses, GetRouterAddresses(flags.cluster));
  options.client.security = flags.cluster.security;
  options.client.hedging.enabled = !flags.disable_hedging;
  options.client.automatic_min_epoch = !flags.disable_min_epoch;
  options.on_progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  LOCKSTEP_ASSIGN_OR_RETURN(const bench::QuerySet queries, ReadQueries(flags));
  if (!flags.probe_files.empty() && flags.probe_files.size() != flags.spaces.size()) {
    return absl::InvalidArgumentError("--probes needs one file for each --space");
  }
  for (size_t index = 0; index < flags.probe_files.size(); ++index) {
    v1::Probes& probes = options.stream.probes.emplace_back();
    probes.set_space(flags.spaces[index]);
    LOCKSTEP_RETURN_IF_ERROR(ReadProbeFiles({flags.probe_files[index]},
                                            queries.ListSpaces()[index].dimension,
                                            *probes.mutable_values()));
  }
  bench::CatalogsByVersion catalogs;
  if (!flags.catalogs_file.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(catalogs, bench::ReadCatalogs(flags.catalogs_file));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bench::RunResult result,
                            bench::RunLoad(options, queries, catalogs, GetShutdownToken()));
  absl::Status status = PrintResult(result, flags.json);
  if (!flags.result_file.empty()) status.Update(bench::WriteRunResult(flags.result_file, result));
  return status;
}

void AddWorkloadFlags(CLI::App& command, BenchFlags& flags) {
  bench::LoadOptions& load = flags.load;
  command.add_option("--space", flags.spaces, "The space of --queries; repeat both for two spaces")
      ->required();
  command.add_option("--queries", flags.query_files, "Query vectors: .npy, .fvecs or .fbin")
      ->required();
  command.add_option("--qps", load.qps, "The mean number of queries per second")
      ->required()
      ->check(CLI::Range(0.001, 1e7));
  AddDurationFlag(command, "--duration", load.duration, "How long to send");
  command.add_option("--k", load.k, "Items per answer")->check(CLI::Range(1U, index::kMaxK));
  AddDurationFlag(command, "--timeout", load.timeout, "The timeout of a query");
  command.add_option("--batch-size", load.batch_size, "Above 1, the queries per BatchSearch call")
      ->check(CLI::Range(1, 1024));
  command.add_option("--skip-rows", flags.popularity.first_row,
                     "Leave out the first rows of --queries, such as those used for calibration");
  command.add_option("--zipf-exponent", flags.popularity.zipf_exponent, "0 draws rows uniformly")
      ->check(CLI::Range(0.0, 10.0));
  command
      .add_option("--perturbed-fraction", flags.popularity.perturbed_fraction,
                  "The fraction of queries that are made unique")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--burst-factor", load.bursts.factor, "The relative rate during a burst")
      ->check(CLI::Range(1.0, 100.0));
  AddDurationFlag(command, "--burst-duration", load.bursts.duration, "The length of a burst");
  AddDurationFlag(command, "--burst-period", load.bursts.period, "The time from burst to burst");
  command.add_option("--seed", load.seed, "Give each load generator its own");
  command.add_option("--start-time", load.start_time, "Seconds since 1970; the default is now");
  command.add_option("--clients", load.client_count, "0 selects one per 5,000 calls per second")
      ->check(CLI::Range(0, 1024));
  command.add_flag("--disable-hedging", flags.disable_hedging, "Do not hedge between routers");
  command.add_flag("--disable-min-epoch", flags.disable_min_epoch, "Do not set min_epoch");
}

void AddQueryFilterFlags(CLI::App& command, bench::FilterOptions& filter) {
  AddFilterFlags(command, filter.request);
  command
      .add_option("--filtered-fraction", filter.fraction,
                  "The fraction of queries that carry the filter (default: 1)")
      ->check(CLI::Range(0.0, 1.0));
}

void AddStreamFlags(CLI::App& command, BenchFlags& flags) {
  bench::StreamOptions& stream = flags.load.stream;
  command
      .add_option("--changes-per-second", stream.changes_per_second,
                  "Also add, change and delete items of --catalogs; only for a test cluster")
      ->check(CLI::Range(0.0, 1e7));
  command.add_option("--producers", stream.producer_count, "The concurrent writers of the changes")
      ->check(CLI::Range(1, 1024));
  command.add_option("--price-attribute", stream.price_attribute,
                     "The numeric attribute that most changes set");
  command.add_option("--probes", flags.probe_files, "For the changes: the probes of each --space");
}

CommandRunner ConfigureBench(CLI::App& command) {
  const auto flags = std::make_shared<BenchFlags>();
  AddClusterFlags(command, flags->cluster);
  AddWorkloadFlags(command, *flags);
  AddQueryFilterFlags(command, flags->filter);
  AddStreamFlags(command, *flags);
  AddDurationFlag(command, "--window", flags->load.window, "The length of a latency window");
  AddDurationFlag(command, "--late-threshold", flags->load.late_threshold,
                  "A slower query counts in late_fraction");
  command.add_option("--catalogs", flags->catalogs_file,
                     "A JSON file that lists each version's source vectors, to check answers");
  command.add_option("--samples", flags->load.sample_count, "Answers to check against --catalogs");
  command.add_option("--request-log", flags->load.request_log_path,
                     "Write every request and reply to this file, as JSON lines");
  command.add_option("--result-file", flags->result_file, "Write the input of bench-merge");
  command.add_flag("--json", flags->json, "Print the summary as JSON");
  return [flags] { return RunBench(*flags); };
}

struct MergeFlags {
  std::vector<std::string> result_files;
  bool json = false;
};

absl::Status RunMerge(const MergeFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(bench::RunResult total, bench::ReadRunResult(flags.result_files[0]));
  for (const std::string& path : std::span(flags.result_files).subspan(1)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bench::RunResult result, bench::ReadRunResult(path));
    LOCKSTEP_RETURN_IF_ERROR(AddContext(total.MergeFrom(result), path));
  }
  return PrintResult(total, flags.json);
}

CommandRunner ConfigureMerge(CLI::App& command) {
  const auto flags = std::make_shared<MergeFlags>();
  command.add_option("files", flags->result_files, "The --result-file of each bench")->required();
  command.add_flag("--json", flags->json, "Print the summary as JSON");
  return [flags] { return RunMerge(*flags); };
}

const Command kBenchCommand("bench", "Apply open-loop load, check answers and report latency",
                            ConfigureBench);
const Command kMergeCommand("bench-merge", "Combine the results of bench on several machines",
                            ConfigureMerge);

}  // namespace
}  // namespace lockstep::cli
