#pragma once

#include <fstream>
#include <memory>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "tools/bench/query_outcome.h"

namespace lockstep::bench {

// Writes every request with its reply as one JSON object per line, in the format that
// docs/reference/bench.md describes. Thread-safe.
class RequestLog {
 public:
  // `queries` must outlive the log.
  static absl::StatusOr<std::unique_ptr<RequestLog>> Create(
      const std::string& path, const QuerySet& queries, std::vector<std::string> router_addresses,
      uint32_t k);

  void WriteOutcome(const QueryOutcome& outcome);
  // Fails if any write has failed.
  absl::Status FlushFile();

 private:
  RequestLog() = default;

  std::string path_;
  const QuerySet* queries_ = nullptr;
  std::vector<std::string> router_addresses_;
  uint32_t k_ = 0;
  // The Unix time at which Clock is zero.
  Duration clock_offset_{};
  absl::Mutex mutex_;
  std::ofstream stream_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::bench
