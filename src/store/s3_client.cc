#include "store/s3_client.h"

#include <array>
#include <cstdlib>
#include <pugixml.hpp>

#include "absl/strings/str_replace.h"
#include "absl/strings/strip.h"
#include "common/digest.h"

namespace lockstep::store {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kBufferBytes = 512 << 10;
// A page of 1,000 keys of the maximum length takes less than 2 MiB.
constexpr size_t kMaxResponseBytes = 16 << 20;

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

struct Transfer {
  CURL* handle;
  const S3Request& request;
  S3Response& response;
  absl::Status consumer_status;
};

// Returns the first of the variables that is set and not empty.
std::string GetVariable(std::initializer_list<const char*> names, std::string default_value = "") {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

std::string EncodeUrlComponent(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  LOCKSTEP_CHECK(encoded != nullptr);
  return encoded.get();
}

HeaderList CreateHeaderList(const S3Request& request, const S3Config& config) {
  std::vector<std::string> headers = request.headers;
  // libcurl 7.88 signs this header but does not add it. It also makes S3 verify the upload.
  headers.push_back("x-amz-content-sha256: " + ComputeDigest(request.body));
  headers.emplace_back("Content-Type: application/octet-stream");
  if (!config.session_token.empty()) {
    headers.push_back("x-amz-security-token: " + config.session_token);
  }
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl_slist_append(list, header.c_str());
  return {list, curl_slist_free_all};
}

void ReadResponseHeaders(const Transfer& transfer) {
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &transfer.response.http_status);
  curl_header* etag = nullptr;
  if (curl_easy_header(transfer.handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    transfer.response.etag = etag->value;
  }
}

size_t ReceiveBody(char* data, size_t /*element_size*/, size_t size, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (transfer.response.http_status == 0) ReadResponseHeaders(transfer);
  if (transfer.request.consumer != nullptr && transfer.response.http_status / 100 == 2) {
    transfer.consumer_status = (*transfer.request.consumer)({data, size});
    return transfer.consumer_status.ok() ? size : CURL_WRITEFUNC_ERROR;
  }
  transfer.response.body.append(data, size);
  return transfer.response.body.size() <= kMaxResponseBytes ? size : CURL_WRITEFUNC_ERROR;
}

absl::StatusCode ClassifyError(long http_status, std::string_view error_code) {
  if (error_code == "NoSuchKey") return absl::StatusCode::kNotFound;
  if (http_status == 412) return absl::StatusCode::kAlreadyExists;
  if (http_status == 416) return absl::StatusCode::kOutOfRange;
  if (http_status == 401 || http_status == 403) return absl::StatusCode::kPermissionDenied;
  // 200 carries the late errors of CompleteMultipartUpload, 404 a missing bucket or a proxy's
  // page, and 409 a conflict between two conditional writes.
  const bool is_transient = http_status >= 500 || http_status == 200 || http_status == 408 ||
                            http_status == 409 || http_status == 429 ||
                            error_code == "RequestTimeout" || error_code == "IncompleteBody" ||
                            error_code == "XAmzContentSHA256Mismatch";
  return is_transient || http_status == 404 ? absl::StatusCode::kUnavailable
                                            : absl::StatusCode::kUnknown;
}

absl::Status CheckResponse(const S3Response& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  if (response.http_status / 100 == 2 && error.empty()) return absl::OkStatus();
  return {ClassifyError(response.http_status, error.child_value("Code")),
          fmt::format("HTTP {} {}: {}", response.http_status, error.child_value("Code"),
                      error.child_value("Message"))};
}

}  // namespace

absl::StatusOr<S3Config> ReadS3ConfigFromEnvironment() {
  S3Config config{.region = GetVariable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
                  .access_key_id = GetVariable({"AWS_ACCESS_KEY_ID"}),
                  .secret_access_key = GetVariable({"AWS_SECRET_ACCESS_KEY"}),
                  .session_token = GetVariable({"AWS_SESSION_TOKEN"}),
                  .ca_bundle_path = GetVariable({"AWS_CA_BUNDLE"})};
  if (config.access_key_id.empty() || config.secret_access_key.empty()) {
    return absl::InvalidArgumentError(
        "an S3 store requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  const std::string url = GetVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
                                      fmt::format("https://s3.{}.amazonaws.com", config.region));
  if (!url.starts_with("http://") && !url.starts_with("https://")) {
    return absl::InvalidArgumentError(
        fmt::format("AWS_ENDPOINT_URL is \"{}\", expected http://host or https://host", url));
  }
  config.endpoint_url = std::string(absl::StripSuffix(url, "/"));
  return config;
}

S3Client::S3Client(S3Config config, std::string bucket, Duration stall_timeout)
    : config_(std::move(config)), bucket_(std::move(bucket)), stall_timeout_(stall_timeout) {}

absl::Status S3Client::SendRequest(const S3Request& request, S3Response& response) {
  response = {};
  Handle handle = AcquireHandle();
  ConfigureHandle(handle.get(), request);
  const HeaderList headers = CreateHeaderList(request, config_);
  Transfer transfer{handle.get(), request, response};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle.get(), CURLOPT_ERRORBUFFER, error_text.data());
  const CURLcode result = curl_easy_perform(handle.get());
  ReadResponseHeaders(transfer);
  curl_easy_reset(handle.get());
  {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
  }
  LOCKSTEP_RETURN_IF_ERROR(transfer.consumer_status);
  return AddContext(
      result == CURLE_OK ? CheckResponse(response) : absl::UnavailableError(error_text.data()),
      fmt::format("{} s3://{}/{}", request.method, bucket_, request.key));
}

S3Client::Handle S3Client::AcquireHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) idle_handles_.emplace_back(curl_easy_init(), curl_easy_cleanup);
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  LOCKSTEP_CHECK(handle != nullptr);
  return handle;
}

void S3Client::ConfigureHandle(CURL* handle, const S3Request& request) const {
  curl_easy_setopt(handle, CURLOPT_URL, FormatUrl(request).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t{std::ssize(request.body)});
  }
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, config_.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, config_.secret_access_key.c_str());
  if (!config_.ca_bundle_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, config_.ca_bundle_path.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<long>(ToSeconds(stall_timeout_)));
}

// libcurl 7.88 signs the path and the query as they are, so both must be in canonical form.
std::string S3Client::FormatUrl(const S3Request& request) const {
  std::string url =
      fmt::format("{}/{}/{}", config_.endpoint_url, EncodeUrlComponent(bucket_),
                  absl::StrReplaceAll(EncodeUrlComponent(request.key), {{"%2F", "/"}}));
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, EncodeUrlComponent(value));
  }
  return url;
}

}  // namespace lockstep::store
