// The flags that `server` shares with `node` and `router`.

#pragma once

#include "cli/command.h"
#include "node/node.h"
#include "router/router.h"

namespace lockstep::cli {

// The help group of flags that select a design which lost a measurement.
inline constexpr const char* kComparisonGroup = "For comparisons only";

// These also set the defaults that depend on the machine. Neither adds --threads.
void AddNodeFlags(CLI::App& command, node::NodeOptions& options);
void AddRouterFlags(CLI::App& command, uint16_t& peer_port, router::RouterOptions& options);

void AddThreadCountFlag(CLI::App& command, uint32_t& thread_count, const std::string& description);

absl::Status ValidateNodeOptions(const node::NodeOptions& options);

}  // namespace lockstep::cli
