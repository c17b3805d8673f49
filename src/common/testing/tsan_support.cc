// Makes ThreadSanitizer work with Debian's Abseil and gRPC, which are built without it. It cannot
// see the synchronization inside absl::Mutex, so the linker routes this program's calls through
// the annotated wrappers below. src/common/CMakeLists.txt reads the symbols from this file.

#if __has_feature(thread_sanitizer)

#include <sanitizer/tsan_interface.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "absl/synchronization/mutex.h"

namespace {

// spdlog is built without ThreadSanitizer too, which hides the guard of its static registry. So the
// registry is created before any thread starts.
[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

enum class Effect { kLock, kUnlock, kWait };

// Brackets one call. ThreadSanitizer ignores the accesses in between, which include the evaluation
// of other threads' conditions.
class MutexAnnotation {
 public:
  MutexAnnotation(void* mutex, Effect effect) : mutex_(mutex), effect_(effect) {
    if (effect != Effect::kLock) __tsan_mutex_pre_unlock(mutex, 0);
    if (effect == Effect::kWait) __tsan_mutex_post_unlock(mutex, 0);
    if (effect != Effect::kUnlock) __tsan_mutex_pre_lock(mutex, 0);
  }

  ~MutexAnnotation() {
    if (effect_ == Effect::kUnlock) {
      __tsan_mutex_post_unlock(mutex_, 0);
    } else {
      __tsan_mutex_post_lock(mutex_, 0, 0);
    }
  }

 private:
  void* const mutex_;
  const Effect effect_;
};

}  // namespace

// `self` is the wrapped method's object, and `mutex` is an expression of the parameters.
#define LOCKSTEP_WRAP(symbol, Result, parameters, arguments, mutex, effect) \
  extern "C" Result __real_##symbol parameters;                             \
  extern "C" Result __wrap_##symbol parameters {                            \
    const MutexAnnotation annotation(mutex, Effect::effect);                \
    return __real_##symbol arguments;                                       \
  }

LOCKSTEP_WRAP(_ZN4absl7debian35Mutex4LockEv, void, (void* self), (self), self, kLock)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex6UnlockEv, void, (void* self), (self), self, kUnlock)
LOCKSTEP_WRAP(_ZN4absl7debian319ReleasableMutexLock7ReleaseEv, void, (void** self), (self), *self,
              kUnlock)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex8LockWhenERKNS0_9ConditionE, void,
              (void* self, void* condition), (self, condition), self, kLock)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex5AwaitERKNS0_9ConditionE, void, (void* self, void* condition),
              (self, condition), self, kWait)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex16AwaitWithTimeoutERKNS0_9ConditionENS0_8DurationE, bool,
              (void* self, void* condition, absl::Duration timeout), (self, condition, timeout),
              self, kWait)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex17AwaitWithDeadlineERKNS0_9ConditionENS0_4TimeE, bool,
              (void* self, void* condition, absl::Time deadline), (self, condition, deadline), self,
              kWait)
LOCKSTEP_WRAP(_ZN4absl7debian35Mutex19LockWhenWithTimeoutERKNS0_9ConditionENS0_8DurationE, bool,
              (void* self, void* condition, absl::Duration timeout), (self, condition, timeout),
              self, kLock)
LOCKSTEP_WRAP(_ZN4absl7debian37CondVar4WaitEPNS0_5MutexE, void, (void* self, void* mutex),
              (self, mutex), mutex, kWait)
LOCKSTEP_WRAP(_ZN4absl7debian37CondVar15WaitWithTimeoutEPNS0_5MutexENS0_8DurationE, bool,
              (void* self, void* mutex, absl::Duration timeout), (self, mutex, timeout), mutex,
              kWait)

// Nor can it see that the thread that frees an absl::Status follows the other owners' decrements of
// the reference count. A mutex, chosen by the address, makes that order visible.
#define LOCKSTEP_WRAP_UNREF(symbol)                                    \
  extern "C" void __real_##symbol(uintptr_t address);                  \
  extern "C" void __wrap_##symbol(uintptr_t address) {                 \
    static std::mutex mutexes[1021];                                   \
    const std::lock_guard lock(mutexes[address % std::size(mutexes)]); \
    __real_##symbol(address);                                          \
  }

LOCKSTEP_WRAP_UNREF(_ZN4absl7debian36Status15UnrefNonInlinedEm)

// Nor can it see the atomics of these libraries, or the guards of their local static variables.
extern "C" const char* __tsan_default_suppressions() {
  // A pattern also matches the stack that created a thread, so the name of a gRPC library or of its
  // dispatch code would exempt every handler. These match only memory that gRPC hands over itself.
  return "race:grpc_core::Server::RegisteredCallAllocation\n"
         "race:grpc::internal::CallOpClientRecvStatus::FinishOp\n"
         "race_top:include/grpcpp/\n"
         // gRPC frees what this allocates on a thread of its own, after synchronizing internally.
         "race:grpc::Server::RegisterService\n"
         // The server frees this handler after it has waited for its threads inside the library.
         "race:grpc::internal::ErrorMethodHandler\n"
         "race:libupb.so\n"
         "race:libabsl_strerror.so\n"
         "race:libabsl_time_zone.so\n"
         "race:spdlog::details::registry::registry\n"
         "race:spdlog::pattern_formatter::pattern_formatter\n"
         "race:libabsl_random_internal_pool_urbg.so\n"
         "called_from_lib:libgrpc.so\n"
         "called_from_lib:libgpr.so\n"
         "called_from_lib:libabsl_cord.so\n"
         "called_from_lib:libabsl_cord_internal.so\n"
         "called_from_lib:libabsl_graphcycles_internal.so\n"
         "called_from_lib:libabsl_status.so\n"
         "called_from_lib:libabsl_strings.so\n"
         "called_from_lib:libabsl_time.so\n";
}

#endif
