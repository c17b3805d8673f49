// How a subcommand joins the program, and the flag types that subcommands share.

#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "net/server_options.h"

namespace lockstep::cli {

// Runs after the flags have been parsed. An error is printed to standard error; ABORTED (busy)
// gives exit status 75, and any other code gives 1. For a usage error that depends on several
// flags, the runner throws a CLI::ParseError, which gives 2.
using CommandRunner = std::function<absl::Status()>;

// A namespace-scope instance of this type adds a subcommand. Every long flag that `configure` adds
// can also be set by --config FILE and by a LOCKSTEP_* variable.
struct Command {
  Command(const char* command_name, const char* command_description,
          CommandRunner (*configure_command)(CLI::App&)) noexcept;

  const char* name;
  const char* description;
  CommandRunner (*configure)(CLI::App&);
};

const std::vector<const Command*>& ListCommands();

// The variables must outlive `command`. Their values are the defaults.
CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Duration& duration,
                             const std::string& description);
CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                         const std::string& description);
// Splits the value at commas, and removes the whitespace around each address.
CLI::Option* AddAddressListFlag(CLI::App& command, const std::string& name,
                                std::vector<std::string>& addresses,
                                const std::string& description);

void AddClusterNameFlag(CLI::App& command, std::string& cluster_name);

// Adds --tls-certificate, --tls-key, --tls-ca and the three --*-token-file flags.
void AddSecurityFlags(CLI::App& command, Security& security);

// Adds --name, --data-directory, --store, --etcd-endpoints, --reserve-etcd-member, --listen-host,
// --advertise-host,
// --grpc-port, --http-port, --insecure and the security flags.
void AddServerFlags(CLI::App& command, ServerOptions& options);

// Fills the defaults that depend on other flags and applies CheckListenHost. A server's runner
// calls this first.
absl::Status CompleteServerOptions(ServerOptions& options);

}  // namespace lockstep::cli
