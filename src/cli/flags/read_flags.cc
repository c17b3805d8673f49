#include "cli/flags/read_flags.h"

#include "cli/command.h"

namespace lockstep::cli {

void AddReadFlags(CLI::App& command, ReadFlags& flags) {
  AddClusterFlags(command, flags.cluster);
  command.add_option("--pin-version", flags.version,
                     "The active, previous or staged version that must answer");
  command.add_option("--alias", flags.alias, "The alias that must answer");
  command.add_option("--min-epoch", flags.min_epoch, "Refuse answers from an older epoch");
  command.add_option("--min-log-position", flags.min_log_position,
                     "Answer with the changes up to this position");
  AddDurationFlag(command, "--max-staleness", flags.max_staleness,
                  "Refuse answers that may lack older changes; 0s is no limit");
  AddDurationFlag(command, "--timeout", flags.timeout, "The timeout of each call");
}

absl::StatusOr<client::SearchClientOptions> MakeSearchClientOptions(const ReadFlags& flags) {
  client::SearchClientOptions options{.security = flags.cluster.security};
  // A batch takes much longer than the single query that the default suits.
  options.hedging.min_delay = std::chrono::milliseconds(250);
  LOCKSTEP_ASSIGN_OR_RETURN(options.router_addresses, GetRouterAddresses(flags.cluster));
  return options;
}

}  // namespace lockstep::cli
