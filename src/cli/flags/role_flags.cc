#include "cli/flags/role_flags.h"

#include "common/process.h"
#include "version/names.h"

namespace lockstep::cli {
namespace {

constexpr size_t kMaxZoneBytes = 255;

using router::HedgingMode;

void AddPolicyFlags(CLI::App& command, router::EngineOptions& options) {
  command
      .add_option_function<std::string>(
          "--hedging",
          [&options](const std::string& mode) {
            options.hedging = mode == "off" ? HedgingMode::kOff : HedgingMode::kAdaptive;
          },
          "Whether a late sub-query is sent to a second replica")
      ->check(CLI::IsMember({"adaptive", "off"}))
      ->default_str("adaptive");
  command
      .add_option("--hedge-budget", options.hedge_budget,
                  "The additional shard searches that hedges may cause, as a fraction")
      ->check(CLI::Range(0.0, 2.0))
      ->capture_default_str();
}

}  // namespace

void AddNodeFlags(CLI::App& command, node::NodeOptions& options) {
  options.index_memory_limit_bytes = GetAvailableMemoryBytes() / 5 * 4;
  command.add_option("--query-port", options.query_port,
                     "The port for sub-queries from routers; 0 takes the last one, or a free one");
  command.add_option("--zone", options.zone, "The node's failure domain; with `default`, its host")
      ->check([](const std::string& zone) {
        return zone.empty()
                   ? ""
                   : std::string(version::ValidateName("zone", zone, kMaxZoneBytes).message());
      })
      ->capture_default_str();
  AddSizeFlag(command, "--index-memory-limit", options.index_memory_limit_bytes,
              "The most index bytes to hold (default: 80% of memory or of the cgroup limit)");
  AddSizeFlag(command, "--staging-rate", options.staging_bytes_per_second,
              "Bytes per second to load under query load; 8 times that when idle")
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
