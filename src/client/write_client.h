// The C++ client of the write API.

#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/write.grpc.pb.h"
#include "net/security.h"

namespace lockstep::client {

struct WriteClientOptions {
  // host:port of at least one router.
  std::vector<std::string> router_addresses;
  Security security;
  // Empty for a random one.
  std::string producer_id;
  // How long one request is repeated while no router or leader answers.
  Duration timeout = std::chrono::seconds(60);
  // Once it is stopped, calls fail with CANCELLED.
  std::stop_token stop_token;
};

// One producer. It repeats a request under one sequence, at the next router, so a write is applied
// once. Thread-safe: concurrent calls wait, since a producer has one request in flight.
class WriteClient {
 public:
  explicit WriteClient(WriteClientOptions options);

  // Sets `producer_id`, and `sequence` unless the request has one. Sends a large request in parts.
  // After UNAVAILABLE or CANCELLED the write may have been applied. Another error says so if it
  // may. A write whose sequence the client has chosen fails if the leader skips it.
  absl::StatusOr<v1::WriteResponse> Write(v1::WriteRequest request);
  absl::StatusOr<v1::CatalogSchema> GetSchema();
  // The requests that were sent again.
  uint64_t GetRetryCount() const;

 private:
  // Each sets `may_be_applied` once an attempt has ended without a known outcome.
  absl::StatusOr<v1::WriteResponse> UploadRequest(v1::WriteRequest& request, bool& may_be_applied)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::StatusOr<v1::WriteResponse> SendParts(v1::WriteRequest& request, bool& may_be_applied)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::StatusOr<v1::WriteResponse> SendRequest(v1::WriteRequest& request, bool& may_be_applied)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  WriteClientOptions options_;
  std::vector<std::unique_ptr<v1::WriteService::Stub>> stubs_;
  mutable absl::Mutex mutex_;
  size_t router_index_ ABSL_GUARDED_BY(mutex_);
  // Unset until the leader has reported that of a named producer.
  std::optional<uint64_t> last_sequence_ ABSL_GUARDED_BY(mutex_);
  uint64_t retry_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace lockstep::client
