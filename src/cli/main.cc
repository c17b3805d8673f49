#include <oneapi/tbb/global_control.h>
#include <sys/resource.h>
#include <sysexits.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <regex>
#include <span>

#include "absl/synchronization/mutex.h"
#include "cli/command.h"
#include "cli/flags/flag_sources.h"
#include "common/logging.h"
#include "common/process.h"

// jemalloc reads this symbol. Without a background thread it never returns the memory of threads
// that have ended. With its default decay of 10 s, freed transfer buffers add up in many arenas.
const char* malloc_conf = "background_thread:true,max_background_threads:1,dirty_decay_ms:1000";

namespace lockstep::cli {
namespace {

constexpr int kUsageExitStatus = 2;

// For a Service named lockstep-grpc, Kubernetes sets LOCKSTEP_GRPC_PORT=tcp://HOST:PORT in every
// pod of the namespace. Such a variable is not a value for the flag of that name.
void RemoveKubernetesServiceVariables() {
  const std::regex service_variable(R"((LOCKSTEP_\w*PORT)=(tcp|udp|sctp)://)");
  std::vector<std::string> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    std::cmatch match;
    if (std::regex_search(*variable, match, service_variable,
                          std::regex_constants::match_continuous)) {
      names.push_back(match[1]);
    }
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

void ConfigureProcess() {
  ConfigureLogging();
  RemoveKubernetesServiceVariables();
  // By itself, TBB follows the affinity mask but not a CPU quota.
  static const tbb::global_control parallelism(tbb::global_control::max_allowed_parallelism,
                                               GetAvailableCoreCount());
  // Debian builds Abseil with this check, which takes a global lock whenever a mutex is locked.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  std::signal(SIGPIPE, SIG_IGN);
  // A router holds one connection per node and thread, which passes the usual soft limit of 1,024.
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

// CLI11 reads `--flag=`, as an unset shell variable leaves it, like `--flag`: a boolean becomes
// true, and any other flag takes the next argument.
void RejectEmptyValues(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument), "the value is empty");
    }
  }
}

// An unset shell variable in `--flag "$VALUE"` must not select the default. An empty --zone stands
// for a host without a zone label.
void RejectEmptyText(const CLI::App& command) {
  for (const CLI::Option* flag : command.parse_order()) {
    if (flag->get_type_name().starts_with("TEXT") && flag->nonpositional() &&
        !flag->check_lname("zone") && std::ranges::count(flag->results(), "") > 0) {
      throw CLI::ValidationError(flag->get_name(), "the value is empty");
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands()) RejectEmptyText(*subcommand);
}

// CLI11 reads an id such as -hXy as -h and further flags, and prints the help with exit status 0.
void ParseArguments(CLI::App& program, std::span<char*> arguments) {
  RejectEmptyValues(arguments);
  try {
    program.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::CallForHelp&) {
    for (const std::string_view argument : arguments) {
      if (argument.starts_with("-h") && argument != "-h") {
        throw CLI::ValidationError(std::string(argument),
                                   "unknown flag; put -- before ids that start with -");
      }
    }
    throw;
  }
  RejectEmptyText(program);
}

int RunProgram(int argument_count, char** arguments) {
  CLI::App program("Sharded, replicated vector retrieval with whole-version cutover", "lockstep");
  const CLI::Option* const version_flag =
      program.add_flag("-V,--version")->description("Print the release");
  // CLI11 would report a missing subcommand in place of an unknown one.
  program.require_subcommand(0, 1);
  std::map<std::string, CommandRunner> runners;
  for (const Command* command : ListCommands()) {
    runners[command->name] =
        command->configure(*program.add_subcommand(command->name, command->description));
  }
  AddFlagSources(program);
  try {
    ParseArguments(program, {arguments, arguments + argument_count});
    if (*version_flag) {
      // A subcommand passes unknown flags up, and `rollout --version v2` must not succeed.
      if (!program.get_subcommands().empty()) throw CLI::ExtrasError({"--version"});
      throw CLI::CallForVersion("lockstep " LOCKSTEP_VERSION, EXIT_SUCCESS);
    }
    if (program.get_subcommands().empty()) throw CLI::RequiredError::Subcommand(1);
    const std::string name = program.get_subcommands().front()->get_name();
    absl::Status status = runners.at(name)();
    if (std::fflush(stdout) != 0) {
      status.Update(absl::ErrnoToStatus(errno, "cannot write to standard output"));
    }
    if (status.ok()) return EXIT_SUCCESS;
    fmt::print(stderr, "lockstep {}: {}\n", name, status);
    return absl::IsAborted(status) ? EX_TEMPFAIL : EXIT_FAILURE;
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  }
}

}  // namespace
}  // namespace lockstep::cli

int main(int argument_count, char** arguments) {
  lockstep::cli::ConfigureProcess();
  try {
    return lockstep::cli::RunProgram(argument_count, arguments);
  } catch (const std::exception& error) {
    // Libraries report exhausted memory and failed output by exceptions.
    std::fprintf(stderr, "lockstep: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
