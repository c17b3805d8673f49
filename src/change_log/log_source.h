#pragma once

#include <stop_token>

#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// A leader, a node or a router that serves its log, in this process or in another. Thread-safe.
class LogSource {
 public:
  virtual ~LogSource() = default;

  // See LogService.ReadLog. Returns early, possibly with an error, once `stop_token` is stopped.
  virtual absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                            const std::stop_token& stop_token) = 0;
};

}  // namespace lockstep::change_log
