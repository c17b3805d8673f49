#include <algorithm>
#include <map>
#include <memory>

#include "cli/command.h"
#include "common/process.h"
#include "router/router.h"

namespace lockstep::cli {
namespace {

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
                {{"fewest", FanOut::kFewestNodes}, {"widest", FanOut::kWidestSpread}},
                "Over how many nodes a query is spread");
  command
      .add_option("--truncation-margin", options.truncation_margin,
                  "Standard deviations by which a node's hit limit exceeds its expected share of k")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  AddDurationFlag(command, "--batch-interval", options.batch_interval,
                  "Under load, gather queries for up to this long to save CPU time; 0 never waits");
  command
      .add_option("--shared-choice-count", options.shared_choice_count,
                  "Queries that arrive together and are sent to the same nodes")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  AddDurationFlag(command, "--overload-latency", options.overload_latency,
                  "Under overload, shed the requests whose latency would exceed this")
      ->default_str("a quarter of the request's timeout");
}

CommandRunner ConfigureRouter(CLI::App& command) {
  const auto options = std::make_shared<router::RouterOptions>();
  // Fewer threads gather larger batches, and each thread has a connection to every node.
  options->thread_count = std::min(GetAvailableCoreCount(), 4U);
  AddServerFlags(command, options->server);
  command.add_option("--peer-port", options->peer_port,
                     "The port on which other processes fetch the routing table (default: any)");
  command.add_option("--threads", options->thread_count, "Event-loop threads")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  AddPolicyFlags(command, options->engine);
  return [options]() -> absl::Status {
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    return router::RunRouter(*options, GetShutdownToken());
  };
}

const Command kRouterCommand("router", "Serve the search API", ConfigureRouter);

}  // namespace
}  // namespace lockstep::cli
