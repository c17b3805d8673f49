#include "tools/launcher/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string_view>

#include "common/file.h"

namespace lockstep::launcher {
namespace {

constexpr int kExecFailureStatus = 127;

// Returns a null-terminated array for execve.
std::vector<char*> ListInheritedVariables() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("LOCKSTEP_") && !text.starts_with("ETCD_")) {
      variables.push_back(*variable);
    }
  }
  variables.push_back(nullptr);
  return variables;
}

// Runs between fork and exec, where only async-signal-safe functions are allowed.
[[noreturn]] void ExecuteInChild(char* const* arguments, char* const* variables, const File& input,
                                 const File& log, pid_t parent_pid) {
  // Until exec, the parent's handlers would report these signals to the parent.
  signal(SIGTERM, SIG_DFL);
  signal(SIGINT, SIG_DFL);
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(kExecFailureStatus);
  dup2(input.GetDescriptor(), STDIN_FILENO);
  dup2(log.GetDescriptor(), STDOUT_FILENO);
  dup2(log.GetDescriptor(), STDERR_FILENO);
  // Asio does not open its sockets with O_CLOEXEC.
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, variables);
  _exit(kExecFailureStatus);
}

}  // namespace

absl::StatusOr<std::unique_ptr<ChildProcess>> ChildProcess::Start(
    const std::vector<std::string>& argv, const std::filesystem::path& log_path) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(log_path.parent_path()));
  LOCKSTEP_ASSIGN_OR_RETURN(const File log, File::Open(log_path, O_WRONLY | O_CREAT | O_APPEND));
  LOCKSTEP_ASSIGN_OR_RETURN(const File input, File::Open("/dev/null", O_RDONLY));
  std::vector<char*> arguments;
  arguments.reserve(argv.size() + 1);
  for (const std::string& argument : argv) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  const std::vector<char*> variables = ListInheritedVariables();

  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoStatus(fmt::format("cannot start {}", argv.front()));
  if (pid == 0) ExecuteInChild(arguments.data(), variables.data(), input, log, parent_pid);
  return std::make_unique<ChildProcess>(pid);
}

bool ChildProcess::IsRunning() {
  ReapChild(WNOHANG);
  return !wait_status_;
}

std::string ChildProcess::DescribeExit() const {
  const int wait_status = wait_status_.value();
  return WIFSIGNALED(wait_status) ? fmt::format("was killed by signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

void ChildProcess::SendSignal(int signal_number) const {
  if (!wait_status_) kill(pid_, signal_number);
}

void ChildProcess::KillAndWait() {
  SendSignal(SIGKILL);
  ReapChild(0);
}

void ChildProcess::ReapChild(int wait_flags) {
  int wait_status = 0;
  if (!wait_status_ && TEMP_FAILURE_RETRY(waitpid(pid_, &wait_status, wait_flags)) != 0) {
    wait_status_ = wait_status;
  }
}

}  // namespace lockstep::launcher
