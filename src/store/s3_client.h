// Single signed HTTP requests to an S3 bucket.

#pragma once

#include <curl/curl.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "store/store.h"

namespace lockstep::store {

struct S3Config {
  // Such as https://s3.us-east-1.amazonaws.com. The bucket is part of the path.
  std::string endpoint_url;
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  // Both are optional.
  std::string session_token;
  std::string ca_bundle_path;
};

// Reads the AWS_* variables. Fails if they hold no credentials.
absl::StatusOr<S3Config> ReadS3ConfigFromEnvironment();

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
  // Set, like `http_status`, before the first call of the consumer.
  std::string etag;
  std::string body;
};

// Keeps connections open between requests. Thread-safe.
class S3Client {
 public:
  // A request fails after `stall_timeout` without a transferred byte.
  S3Client(S3Config config, std::string bucket, Duration stall_timeout);

  // Fails with UNAVAILABLE if repeating the request may help, NOT_FOUND for a missing key,
  // ALREADY_EXISTS for a failed precondition, and OUT_OF_RANGE for a range beyond the object.
  absl::Status SendRequest(const S3Request& request, S3Response& response);

 private:
  using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

  Handle AcquireHandle();
  void ConfigureHandle(CURL* handle, const S3Request& request) const;
  std::string FormatUrl(const S3Request& request) const;

  const S3Config config_;
  const std::string bucket_;
  const Duration stall_timeout_;

  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace lockstep::store
