// Moves every futex wait with a wall-clock deadline to the monotonic clock.
//
// gRPC's timer threads wait through Abseil, which before release 20230802 always uses
// FUTEX_CLOCK_REALTIME. A backward step of the wall clock would delay every gRPC deadline and
// reconnection by the size of the step. Abseil has no option for this, so the executable replaces
// the C library's syscall(). Delete this file with that Abseil. See journal/fault-audit.md.

#include <absl/time/time.h>
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdarg>
#include <cstdint>
#include <ctime>

namespace lockstep {
namespace {

absl::Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return absl::DurationFromTimespec(time);
}

timespec ConvertToMonotonic(const timespec& deadline) {
  const absl::Duration timeout = absl::DurationFromTimespec(deadline) - ReadClock(CLOCK_REALTIME);
  return absl::ToTimespec(ReadClock(CLOCK_MONOTONIC) + std::max(timeout, absl::ZeroDuration()));
}

auto FindLibrarySyscall() {
  // The guard of a dynamically initialized variable would itself call syscall().
  static constinit std::atomic<void*> address = nullptr;
  if (address.load(std::memory_order_relaxed) == nullptr) {
    address.store(dlsym(RTLD_NEXT, "syscall"), std::memory_order_relaxed);
  }
  return reinterpret_cast<decltype(&syscall)>(address.load(std::memory_order_relaxed));
}

}  // namespace
}  // namespace lockstep

// Like the C library's, it reads six arguments, however many the caller has passed.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[clang::no_sanitize("address")]] int64_t syscall(int64_t number, ...) noexcept {
  std::array<int64_t, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (int64_t& argument : arguments) argument = va_arg(list, int64_t);
  va_end(list);

  auto& [address, operation, value, deadline, second_address, mask] = arguments;
  timespec monotonic_deadline{};
  if (number == SYS_futex && (operation & FUTEX_CLOCK_REALTIME) != 0 && deadline != 0) {
    monotonic_deadline = lockstep::ConvertToMonotonic(*std::bit_cast<const timespec*>(deadline));
    operation &= ~FUTEX_CLOCK_REALTIME;
    deadline = std::bit_cast<int64_t>(&monotonic_deadline);
  }
  return lockstep::FindLibrarySyscall()(number, address, operation, value, deadline, second_address,
                                        mask);
}
