#include "common/process.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <cmath>
#include <condition_variable>
#include <fstream>
#include <thread>

#include "common/cgroup.h"

namespace lockstep {
namespace {

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void SetSchedulingPolicy(uint32_t policy, int nice, Duration time_slice) {
  // The argument of sched_setattr(2), which the C library does not declare.
  const struct SchedulingAttributes {
    uint32_t size_bytes = sizeof(SchedulingAttributes);
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    int64_t slice_nanoseconds = 0;
    uint64_t deadline_nanoseconds = 0;
    uint64_t period_nanoseconds = 0;
  } attributes{.policy = policy, .nice = nice, .slice_nanoseconds = time_slice.count()};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// See journal/staging.md.
void SetBackgroundPolicy(uint32_t policy) {
  SetSchedulingPolicy(policy, 10, std::chrono::milliseconds(10));
}

struct ShutdownListener {
  boost::asio::io_context context;
  boost::asio::signal_set signals{context, SIGTERM, SIGINT};
  std::stop_source source;
};

}  // namespace

uint32_t GetAvailableCoreCount() {
  cpu_set_t mask;
  sched_getaffinity(0, sizeof(mask), &mask);
  const double core_count = CPU_COUNT(&mask);
  return static_cast<uint32_t>(
      std::min(core_count, std::ceil(ReadCgroupCoreLimit().value_or(core_count))));
}

uint64_t GetAvailableMemoryBytes() {
  const uint64_t size_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(size_bytes, ReadCgroupMemoryLimit().value_or(size_bytes));
}

uint64_t GetResidentSetBytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

Duration GetThreadCpuTime() { return ReadClock(CLOCK_THREAD_CPUTIME_ID); }

Duration GetProcessCpuTime() { return ReadClock(CLOCK_PROCESS_CPUTIME_ID); }

void SetThreadName(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

void SetThreadScheduling(const ThreadScheduling& scheduling) {
  SetSchedulingPolicy(SCHED_OTHER, getpriority(PRIO_PROCESS, 0) + scheduling.nice_increment,
                      scheduling.time_slice);
}

void LowerThreadPriority() { SetBackgroundPolicy(SCHED_BATCH); }

void SetIdleThreadPriority() { SetBackgroundPolicy(SCHED_IDLE); }

Duration GetThreadRunQueueTime() {
  int64_t cpu_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  std::ifstream("/proc/thread-self/schedstat") >> cpu_nanoseconds >> run_queue_nanoseconds;
  return std::chrono::nanoseconds(run_queue_nanoseconds);
}

namespace {
std::atomic<int> shutdown_signal = 0;
// GNU timeout signals its command and then the process group.
constexpr Duration kRepeatedSignalWindow = std::chrono::seconds(1);
}  // namespace

bool WasInterrupted() { return shutdown_signal == SIGINT; }

std::stop_token GetShutdownToken() {
  // Never destroyed, because its thread runs until a signal arrives.
  static ShutdownListener* const listener = [] {
    auto* const created = new ShutdownListener();
    created->signals.async_wait([created](boost::system::error_code, int signal_number) {
      shutdown_signal = signal_number;
      created->source.request_stop();
      std::this_thread::sleep_for(kRepeatedSignalWindow);
      created->signals.clear();
    });
    std::thread([created] { created->context.run(); }).detach();
    return created;
  }();
  return listener->source.get_token();
}

bool SleepFor(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

void WaitForStop(const std::stop_token& stop_token) {
  while (SleepFor(std::chrono::hours(1), stop_token)) {
  }
}

}  // namespace lockstep
