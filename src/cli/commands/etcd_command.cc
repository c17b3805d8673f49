#include <memory>

#include "cli/command.h"
#include "tools/launcher/etcd_membership.h"

namespace lockstep::cli {
namespace {

struct EtcdFlags {
  std::filesystem::path binary;
  std::vector<std::string> arguments;
};

CommandRunner ConfigureEtcd(CLI::App& command) {
  auto flags = std::make_shared<EtcdFlags>();
  command.add_option("--etcd-binary", flags->binary, "The etcd executable")
      ->default_str("libexec/etcd beside this executable");
  command.add_option("arguments", flags->arguments, "After --: etcd's flags, as --NAME=VALUE");
  return [flags]() -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::filesystem::path binary,
                              launcher::FindEtcdBinary(flags->binary, "/proc/self/exe"));
    return launcher::ExecuteEtcdMember(binary, flags->arguments);
  };
}

const Command kEtcdCommand("etcd", "Run an etcd member that rejoins safely after losing its disk",
                           ConfigureEtcd);

}  // namespace
}  // namespace lockstep::cli
