#include "simulation/tasks/fiber.h"

#include "common/status.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/common_interface_defs.h>
#define LOCKSTEP_START_SWITCH(...) __sanitizer_start_switch_fiber(__VA_ARGS__)
#define LOCKSTEP_FINISH_SWITCH(...) __sanitizer_finish_switch_fiber(__VA_ARGS__)
#else
#include <tuple>
#define LOCKSTEP_START_SWITCH(...) std::ignore = std::tuple(__VA_ARGS__)
#define LOCKSTEP_FINISH_SWITCH(...) std::ignore = std::tuple(__VA_ARGS__)
#endif

namespace lockstep::simulation {
namespace {

// The planner recurses once per node, with about 430 bytes each.
constexpr size_t kStackBytes = 1 << 20;

// makecontext cannot pass a pointer to the function.
Fiber* resumed_fiber = nullptr;

}  // namespace

Fiber::Fiber(std::function<void()> function)
    : function_(std::move(function)), stack_(new std::byte[kStackBytes]) {
  LOCKSTEP_CHECK(getcontext(&context_) == 0);
  context_.uc_stack.ss_sp = stack_.get();
  context_.uc_stack.ss_size = kStackBytes;
  context_.uc_link = &caller_context_;
  makecontext(&context_, RunFunction, 0);
}

void Fiber::Resume() {
  resumed_fiber = this;
  void* fake_stack = nullptr;
  LOCKSTEP_START_SWITCH(&fake_stack, stack_.get(), kStackBytes);
  LOCKSTEP_CHECK(swapcontext(&caller_context_, &context_) == 0);
  LOCKSTEP_FINISH_SWITCH(fake_stack, nullptr, nullptr);
  if (has_finished_) stack_.reset();
}

void Fiber::Suspend() {
  void* fake_stack = nullptr;
  LOCKSTEP_START_SWITCH(&fake_stack, caller_stack_, caller_stack_bytes_);
  LOCKSTEP_CHECK(swapcontext(&context_, &caller_context_) == 0);
  LOCKSTEP_FINISH_SWITCH(fake_stack, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::RunFunction() {
  Fiber& fiber = *resumed_fiber;
  LOCKSTEP_FINISH_SWITCH(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  fiber.function_();
  fiber.function_ = nullptr;
  fiber.has_finished_ = true;
  LOCKSTEP_START_SWITCH(nullptr, fiber.caller_stack_, fiber.caller_stack_bytes_);
}

}  // namespace lockstep::simulation
