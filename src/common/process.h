// The resources and the signals of this process.

#pragma once

#include <cstdint>
#include <stop_token>
#include <string>

#include "common/time.h"

namespace lockstep {

// The cores that the affinity mask and the cgroup quota allow.
uint32_t GetAvailableCoreCount();
// The lesser of physical memory and the cgroup limit.
uint64_t GetAvailableMemoryBytes();
uint64_t GetResidentSetBytes();
Duration GetThreadCpuTime();
Duration GetProcessCpuTime();

// Names the calling thread in profiles; Linux keeps 15 characters.
void SetThreadName(const std::string& name);
struct ThreadScheduling {
  int nice_increment = 0;
  // Since Linux 6.12, a waking thread preempts one with a longer slice. The default is up to 3 ms.
  Duration time_slice{};
};
// Applies to the calling thread.
void SetThreadScheduling(const ThreadScheduling& scheduling);
// Lowers the calling thread's CPU priority below that of the query threads, which then preempt it.
void LowerThreadPriority();
// Any other thread then preempts the calling thread, which gets 0.3% of a busy core. Irreversible.
void SetIdleThreadPriority();
// The total time that the calling thread was runnable without a core; 0 if the kernel omits it.
Duration GetThreadRunQueueTime();

// Returns a token that SIGTERM and SIGINT stop, and from then on those signals no longer end the
// process; a second signal does, if it comes at least 1 s later.
std::stop_token GetShutdownToken();
// Returns whether SIGINT, and not SIGTERM, stopped that token.
bool WasInterrupted();

// Returns false if `stop_token` was stopped before `duration` passed.
bool SleepFor(Duration duration, const std::stop_token& stop_token);
void WaitForStop(const std::stop_token& stop_token);

}  // namespace lockstep
