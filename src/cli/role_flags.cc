#include "cli/role_flags.h"

#include <map>

#include "common/process.h"
#include "manifest/names.h"

namespace lockstep::cli {
namespace {

constexpr size_t kMaxZoneBytes = 255;

using router::FanOut;
using router::HedgingMode;
using router::ReplicaPolicy;

// The first choice is the default.
template <typename Enum>
void AddChoiceFlag(CLI::App& command, const std::string& name, Enum& value,
                   const std::vector<std::pair<std::string, Enum>>& choices,
                   const std::string& description) {
  const auto set_value = [&value, choices](const std::string& text) {
    value = std::map(choices.begin(), choices.end()).at(text);
  };
  command.add_option_function<std::string>(name, set_value, description)
      ->check(CLI::IsMember(choices))
      ->default_str(choices.front().first);
}

void AddPolicyFlags(CLI::App& command, router::EngineOptions& options) {
  AddChoiceFlag(command, "--hedging", options.hedging,
                {{"adaptive", HedgingMode::kAdaptive},
                 {"tied", HedgingMode::kTied},
                 {"off", HedgingMode::kOff}},
                "When a second copy of a sub-query is sent");
  command
      .add_option("--hedge-budget", options.hedge_budget,
                  "The additional shard searches that hedges may cause, as a fraction")
      ->check(CLI::Range(0.0, 2.0))
      ->capture_default_str();
  command
      .add_option("--hedge-quantile", options.hedge_quantile,
                  "Hedge at this quantile of the sub-query latency, earlier than by default")
      ->check(CLI::Range(0.5, 1.0));
  AddChoiceFlag(command, "--replica-policy", options.replica_policy,
                {{"latency", ReplicaPolicy::kLatencyAndLoad},
                 {"outstanding", ReplicaPolicy::kLeastOutstanding},
                 {"random", ReplicaPolicy::kRandom}},
                "How one of a shard's replicas is chosen");
  AddChoiceFlag(command, "--fan-out", options.fan_out,
                {{"fewest", FanOut::kFewestNodes},
                 {"widest", FanOut::kWidestSpread},
                 {"two-levels", FanOut::kTwoLevels}},
                "Over how many nodes a query is spread");
  command
      .add_option("--truncation-margin", options.truncation_margin,
                  "Standard deviations by which a node's hit limit exceeds its expected share of k")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  AddDurationFlag(command, "--batch-interval", options.batch_interval,
                  "The upper bound of the time for which queries are gathered; 0 never waits");
  command
      .add_option("--shared-choice-count", options.shared_choice_count,
                  "Queries that arrive together and are sent to the same nodes")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
}

}  // namespace

void AddNodeFlags(CLI::App& command, node::NodeOptions& options) {
  options.index_memory_limit_bytes = GetAvailableMemoryBytes() / 5 * 4;
  command.add_option("--query-port", options.query_port,
                     "The port for sub-queries from routers; 0 takes a free one");
  command.add_option("--zone", options.zone, "The node's failure domain; with `default`, its host")
      ->check([](const std::string& zone) {
        return zone.empty()
                   ? ""
                   : std::string(manifest::ValidateName("zone", zone, kMaxZoneBytes).message());
      })
      ->capture_default_str();
  AddSizeFlag(command, "--index-memory-limit", options.index_memory_limit_bytes,
              "The most index bytes to hold (default: 80% of memory or of the cgroup limit)");
  AddDurationFlag(
      command, "--inline-time-slice", options.inline_time_slice,
      "How long a connection's thread runs short searches itself; 0 passes all to the search pool")
      ->group(kComparisonGroup);
  AddSizeFlag(command, "--staging-rate", options.staging_bytes_per_second,
              "Bytes per second to load under query load; 8 times that when idle, and down to a "
              "quarter while query latency is raised")
      ->default_str("32MiB per thread, at least 128MiB");
  command
      .add_option("--staging-cpu-share", options.staging_cpu_share,
                  "The fraction of --threads cores that a rollout's loads may use under query load")
      ->check(CLI::Range(0.001, 1.0))
      ->capture_default_str();
  AddSizeFlag(command, "--release-rate", options.release_bytes_per_second,
              "Bytes per second of unloaded replicas to unmap, unless a load reuses them");
  AddDurationFlag(command, "--warm-timeout", options.warm_up.timeout,
                  "A replica that has not passed the warm gate after this long fails");
  command
      .add_flag_callback(
          "--disable-warm-gate", [&options] { options.warm_up.gate_enabled = false; },
          "Serve replicas as soon as they are verified, even if they are cold")
      ->group(kComparisonGroup);
  command.add_flag("--enable-fault-injection", options.enable_fault_injection,
                   "Serve POST /v1/faults, which delays replies and slows searches");
}

void AddRouterFlags(CLI::App& command, uint16_t& peer_port, router::RouterOptions& options) {
  command.add_option("--peer-port", peer_port,
                     "The port on which other processes fetch tables and blobs (default: any)");
  AddDurationFlag(command, "--overload-latency", options.engine.overload_latency,
                  "Start shedding when a request has waited this long for capacity")
      ->default_str("half of the request's timeout");
  options.engine.slow_query_threshold = std::chrono::milliseconds(100);
  AddDurationFlag(command, "--slow-query-threshold", options.engine.slow_query_threshold,
                  "Log the stage times of slower queries, up to 10 a second");
  AddDurationFlag(command, "--drain-delay", options.drain_delay,
                  "After SIGTERM, fail health checks and keep serving for this long, so that load "
                  "balancers can leave");
  const std::string group = command.option_defaults()->get_group();
  command.option_defaults()->group(kComparisonGroup);
  AddPolicyFlags(command, options.engine);
  command.option_defaults()->group(group);
}

void AddThreadCountFlag(CLI::App& command, uint32_t& thread_count, const std::string& description) {
  command.add_option("--threads", thread_count, description)
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
}

absl::Status ValidateNodeOptions(const node::NodeOptions& options) {
  for (const auto& [name, rate] : {std::pair("--staging-rate", options.staging_bytes_per_second),
                                   std::pair("--release-rate", options.release_bytes_per_second)}) {
    if (rate == 0) {
      return absl::InvalidArgumentError(fmt::format("{} is 0, but must be positive", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::cli
