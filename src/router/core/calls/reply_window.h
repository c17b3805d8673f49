#pragma once

#include <array>
#include <cstddef>
#include <list>

#include "router/core/calls/pinned_call.h"

namespace lockstep::router {

// Returns an upper estimate of the memory of the first round of `pinned`, whose versions are
// chosen. Every string counts with its maximum size.
size_t EstimateReplyBytes(const PinnedCall& pinned);

// Bounds the replies of the ordinary calls in flight, which nodes buffer and the router keeps until
// a query ends. Other calls wait, newest first, for half their timeout. Each size class has a
// guaranteed share, so that large calls cannot block small ones, nor small calls large ones.
// Not thread-safe.
class ReplyWindow {
 public:
  explicit ReplyWindow(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns false after moving `pinned` from `calls` to the waiting calls.
  bool ReserveBytes(PinnedCall& pinned, std::list<PinnedCall>& calls, TimePoint now);
  void ReleaseBytes(PinnedCall& pinned);

  // Moves a waiting call that now fits to the end of `calls`. Returns null if there is none.
  PinnedCall* ResumeCall(std::list<PinnedCall>& calls);
  // Removes the calls that must be shed. TimePoint::max() removes all.
  std::list<PinnedCall> TakeExpiredCalls(TimePoint now);
  size_t GetWaitingCount() const;
  TimePoint GetWakeTime() const { return check_time_; }
  // The RESOURCE_EXHAUSTED error of a shed call.
  absl::Status MakeOverloadError() const;

 private:
  struct SizeClass {
    size_t reserved_bytes = 0;
    // Oldest first.
    std::list<PinnedCall> waiting_calls;
  };

  SizeClass& GetSizeClass(size_t reply_bytes);
  bool HasCapacity(const SizeClass& size_class) const;

  const size_t max_bytes_;
  size_t reserved_bytes_ = 0;
  // Below 16 KiB, below 64 KiB and so on. The last has no upper bound.
  std::array<SizeClass, 5> size_classes_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace lockstep::router
