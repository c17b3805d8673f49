// An LD_PRELOAD library that adds an offset to one process's wall clock. The offset is the int64
// number of seconds in the file CLOCK_OFFSET_FILE, and may change at any time.
//
// libfaketime 0.9.10 does not convert the absolute timeouts of futex calls, so Abseil's timed waits
// would last as long as the offset.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>

enum { kSyscallArgumentCount = 6 };

static const volatile int64_t* offset_seconds;
static int (*real_clock_gettime)(clockid_t, struct timespec*);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void MapOffsetFile(void) {
  const int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
}

// Other libraries' constructors may read the clock first.
static int64_t GetOffsetSeconds(void) { return offset_seconds == NULL ? 0 : *offset_seconds; }

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (real_clock_gettime == NULL) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += GetOffsetSeconds();
  return result;
}

int gettimeofday(struct timeval* time, void* zone) {
  struct timespec now;
  const int result = clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return result;
}

// As in the kernel, a backward step prolongs a wait that has already begun.
static long WaitUntilWallTime(const long* arguments) {
  for (;;) {
    const int64_t offset = GetOffsetSeconds();
    struct timespec deadline = *(const struct timespec*)arguments[3];
    deadline.tv_sec -= offset;
    // Abseil passes an expired timeout as 1 ns, and the kernel refuses a negative one.
    if (deadline.tv_sec < 0) deadline.tv_sec = 0;
    const long result = real_syscall(SYS_futex, arguments[0], arguments[1], arguments[2], &deadline,
                                     arguments[4], arguments[5]);
    if (result != -1 || errno != ETIMEDOUT || GetOffsetSeconds() >= offset) return result;
  }
}

long syscall(long number, ...) {
  if (real_syscall == NULL) real_syscall = dlsym(RTLD_NEXT, "syscall");
  long arguments[kSyscallArgumentCount];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < kSyscallArgumentCount; ++index) arguments[index] = va_arg(list, long);
  va_end(list);

  if (number == SYS_futex && (arguments[1] & FUTEX_CLOCK_REALTIME) != 0 && arguments[3] != 0) {
    return WaitUntilWallTime(arguments);
  }
  return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                      arguments[5]);
}
