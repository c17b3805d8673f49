#pragma once

#include <ucontext.h>

#include <cstddef>
#include <functional>
#include <memory>

namespace lockstep::simulation {

// Runs a function on a stack of its own, and only inside Resume. It must have returned before the
// fiber is destroyed.
class Fiber {
 public:
  explicit Fiber(std::function<void()> function);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // Returns when the function calls Suspend or returns.
  void Resume();
  void Suspend();
  bool HasFinished() const { return has_finished_; }

 private:
  static void RunFunction();

  std::function<void()> function_;
  std::unique_ptr<std::byte[]> stack_;  // NOLINT(*-avoid-c-arrays): must stay uninitialized.
  ucontext_t context_{};
  ucontext_t caller_context_{};
  // For AddressSanitizer.
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
  bool has_finished_ = false;
};

}  // namespace lockstep::simulation
