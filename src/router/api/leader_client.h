#pragma once

#include <functional>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/write.pb.h"
#include "net/security.h"

namespace grpc {
class Channel;
}

namespace lockstep::router {

// Calls LogService.AppendWrite on whichever controller is the leader. Thread-safe.
class LeaderClient {
 public:
  // `get_address` returns the leader's address, or an empty string.
  LeaderClient(Security security, std::function<std::string()> get_address)
      : security_(std::move(security)), get_address_(std::move(get_address)) {}

  // Waits for a leader, and for its response. A request that may have been applied is sent again
  // only if it has a `producer_id`. `deadline` may be TimePoint::max().
  absl::StatusOr<v1::WriteResponse> AppendWrite(const v1::WriteRequest& request, TimePoint deadline,
                                                const std::function<bool()>& is_cancelled);

 private:
  // Returns null unless there is a connection within one poll interval.
  std::shared_ptr<grpc::Channel> ConnectChannel(const std::string& address);

  const Security security_;
  const std::function<std::string()> get_address_;
  absl::Mutex mutex_;
  std::string address_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<grpc::Channel> channel_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::router
