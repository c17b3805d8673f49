#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"

namespace lockstep::launcher {

// A child process in its own process group, so that a terminal's SIGINT reaches only the parent.
// It is killed on destruction, and when the thread that started it ends. Not thread-safe.
class ChildProcess {
 public:
  // Appends the child's output to `log_path`. The child gets this process's environment without the
  // LOCKSTEP_* and ETCD_* variables, so that `argv` is its whole configuration.
  static absl::StatusOr<std::unique_ptr<ChildProcess>> Start(const std::vector<std::string>& argv,
                                                             const std::filesystem::path& log_path);

  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() { KillAndWait(); }

  pid_t GetPid() const { return pid_; }

  // Reaps the child if it has ended.
  bool IsRunning();
  // Returns, for example, "exited with status 1". Requires that IsRunning has returned false.
  std::string DescribeExit() const;

  // Does nothing once the child has been reaped, because its pid may have been reused.
  void SendSignal(int signal_number) const;
  void KillAndWait();

 private:
  void ReapChild(int wait_flags);

  pid_t pid_;
  std::optional<int> wait_status_;
};

}  // namespace lockstep::launcher
