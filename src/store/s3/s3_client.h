// Single signed HTTP requests to an S3 bucket.

#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "store/s3/curl_objects.h"
#include "store/s3/s3_config.h"
#include "store/store.h"

namespace lockstep::store {

struct S3Request {
  std::string method;
  // Empty for a request to the bucket.
  std::string key;
  // Ordered, as the signature requires.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  std::string_view body;
  // If set, receives the body of a successful response, and its error ends the request.
  const ChunkConsumer* consumer = nullptr;
};

struct S3Response {
  // 0 if no response arrived.
  long http_status = 0;
  // Both are set, like `http_status`, before the first call of the consumer.
  std::string etag;
  std::string content_range;
  std::string body;
  // The Code of an error document.
  std::string error_code;
  // Set if the server names the region of the bucket.
  std::string bucket_region;
};

// Keeps connections open between requests. Thread-safe.
class S3Client {
 public:
  // A request fails after `stall_timeout` without a transferred byte.
  S3Client(S3Config config, std::string bucket, Duration stall_timeout);

  // Fails with UNAVAILABLE if repeating the request may help, NOT_FOUND for a missing key,
  // ALREADY_EXISTS for a failed precondition, and OUT_OF_RANGE for a range beyond the object.
  absl::Status SendRequest(const S3Request& request, S3Response& response);

  // See Store::BeginShutdown.
  void BeginShutdown() { shutdown_time_ = Clock::now() + kShutdownGracePeriod; }
  bool IsShutDown() const { return Clock::now() >= shutdown_time_.load(); }

 private:
  absl::Status SendSignedRequest(const S3Request& request, const Credentials& credentials,
                                 S3Response& response);
  CurlHandle AcquireHandle();
  void ConfigureHandle(CURL* handle, const S3Request& request,
                       const Credentials& credentials) const;
  std::string FormatUrl(const S3Request& request) const;

  const S3Config config_;
  const std::string bucket_;
  const Duration stall_timeout_;
  CredentialCache credential_cache_;
  std::atomic<TimePoint> shutdown_time_ = TimePoint::max();

  absl::Mutex mutex_;
  std::vector<CurlHandle> idle_handles_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::store
