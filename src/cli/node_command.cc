#include <memory>

#include "cli/command.h"
#include "common/process.h"
#include "node/node.h"

namespace lockstep::cli {
namespace {

CommandRunner ConfigureNode(CLI::App& command) {
  auto options = std::make_shared<node::NodeOptions>();
  options->index_memory_limit_bytes = GetAvailableMemoryBytes() / 5 * 4;
  options->thread_count = GetAvailableCoreCount();
  AddServerFlags(command, options->server);
  command.add_option("--query-port", options->query_port,
                     "The port for sub-queries from routers; 0 takes a free one");
  command.add_option("--zone", options->zone, "The node's failure domain")->capture_default_str();
  AddSizeFlag(command, "--index-memory-limit", options->index_memory_limit_bytes,
              "The most index bytes to hold (default: 80% of memory or of the cgroup limit)");
  command.add_option("--threads", options->thread_count, "Cores to search on (default: all)")
      ->check(CLI::Range(1, 1024));
  AddDurationFlag(
      command, "--inline-time-slice", options->inline_time_slice,
      "How long a connection's thread runs short searches itself; 0 passes all to the search pool");
  AddSizeFlag(command, "--staging-rate", options->staging_bytes_per_second,
              "Bytes per second to load under query load; 8 times that when idle, and down to a "
              "quarter while query latency is raised");
  command
      .add_option("--staging-cpu-share", options->staging_cpu_share,
                  "The fraction of --threads cores that a rollout's loads may use under query load")
      ->check(CLI::Range(0.001, 1.0))
      ->capture_default_str();
  AddSizeFlag(command, "--release-rate", options->release_bytes_per_second,
              "Bytes per second of unloaded replicas to unmap, unless a load reuses them");
  AddDurationFlag(command, "--warm-timeout", options->warm_up.timeout,
                  "A replica that has not passed the warm gate after this long fails");
  command.add_flag_callback(
      "--disable-warm-gate", [options] { options->warm_up.gate_enabled = false; },
      "Serve replicas as soon as they are verified, even if they are cold");
  command.add_flag("--enable-fault-injection", options->enable_fault_injection,
                   "Serve POST /v1/faults, which delays replies and slows searches");
  return [options] {
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    for (const auto& [name, rate] :
         {std::pair("--staging-rate", options->staging_bytes_per_second),
          std::pair("--release-rate", options->release_bytes_per_second)}) {
      if (rate == 0)
        return absl::InvalidArgumentError(fmt::format("{} is 0, but must be positive", name));
    }
    return node::RunNode(*options, GetShutdownToken());
  };
}

const Command kNodeCommand("node", "Hold replicas and answer sub-queries", ConfigureNode);

}  // namespace
}  // namespace lockstep::cli
