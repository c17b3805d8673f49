#pragma once

#include <sched.h>
#include <sys/types.h>

#include <cstddef>
#include <mutex>
#include <vector>

namespace lockstep::node {

// Gives each of a set of threads cores of its own, out of those that the process's main thread may
// use. A failed system call leaves a thread's mask as it was. Thread-safe.
class CoreBinding {
 public:
  explicit CoreBinding(size_t thread_count) : masks_(thread_count) {}

  // Binds the calling thread, which has `thread_index`. Each call follows a change of the allowed
  // cores.
  void BindThread(size_t thread_index);

  // Exchanges the masks of the calling thread, which has `thread_index`, and of another. Returns
  // once the caller runs on one of its new cores.
  void SwapCores(size_t thread_index, size_t other_index, pid_t other_id);

 private:
  // Requires the mutex.
  void UpdateMasks();

  // Never held during a migration, which can wait for a core.
  std::mutex mutex_;
  cpu_set_t allowed_cores_{};
  std::vector<cpu_set_t> masks_;
};

}  // namespace lockstep::node
