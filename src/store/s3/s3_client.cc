#include "store/s3/s3_client.h"

#include <openssl/evp.h>

#include <array>
#include <pugixml.hpp>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "common/digest.h"
#include "common/units.h"

namespace lockstep::store {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kBufferBytes = 512 << 10;
// A page of 1,000 keys of the maximum length takes less than 2 MiB.
constexpr size_t kMaxResponseBytes = 16 << 20;

struct Transfer {
  const S3Client& client;
  CURL* handle;
  const S3Request& request;
  S3Response& response;
  const Duration stall_timeout;
  absl::Status consumer_status;
  curl_off_t transferred_bytes = 0;
  TimePoint progress_time = Clock::now();
};

// Aborts a transfer that has stalled. libcurl's own limit is a rate of at least one byte per
// second, which the keep-alive bytes of a slow CompleteMultipartUpload do not reach.
int CheckProgress(void* context, curl_off_t /*download_size*/, curl_off_t downloaded_bytes,
                  curl_off_t /*upload_size*/, curl_off_t uploaded_bytes) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (transfer.client.IsShutDown()) return 1;
  const curl_off_t total_bytes = downloaded_bytes + uploaded_bytes;
  if (std::exchange(transfer.transferred_bytes, total_bytes) != total_bytes) {
    transfer.progress_time = Clock::now();
  }
  return Clock::now() - transfer.progress_time < transfer.stall_timeout ? 0 : 1;
}

absl::Status MakeShutdownError() { return absl::UnavailableError("the process is stopping"); }

std::string ComputeContentMd5(std::string_view body) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int size = 0;
  LOCKSTEP_CHECK(EVP_Digest(body.data(), body.size(), digest.data(), &size, EVP_md5(), nullptr));
  return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), size});
}

std::vector<std::string> ListHeaders(const S3Request& request, const Credentials& credentials) {
  std::vector<std::string> headers = request.headers;
  // libcurl 7.88 signs this header but does not add it. It also makes S3 verify the upload.
  headers.push_back("x-amz-content-sha256: " + ComputeDigest(request.body));
  headers.emplace_back("Content-Type: application/octet-stream");
  // A bucket with a default Object Lock retention refuses an upload without it.
  if (request.method == "PUT") headers.push_back("Content-MD5: " + ComputeContentMd5(request.body));
  if (!credentials.session_token.empty()) {
    headers.push_back("x-amz-security-token: " + credentials.session_token);
  }
  return headers;
}

std::string GetResponseHeader(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  const bool is_present = curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
  return is_present ? header->value : "";
}

void ReadResponseHeaders(const Transfer& transfer) {
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &transfer.response.http_status);
  transfer.response.etag = GetResponseHeader(transfer.handle, "ETag");
  transfer.response.content_range = GetResponseHeader(transfer.handle, "Content-Range");
  transfer.response.bucket_region = GetResponseHeader(transfer.handle, "x-amz-bucket-region");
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

bool IsCredentialError(const std::string& error_code) {
  return error_code == "ExpiredToken" || error_code == "InvalidToken" ||
         error_code == "TokenRefreshRequired" || error_code == "InvalidAccessKeyId" ||
         error_code == "SignatureDoesNotMatch";
}

absl::StatusCode ClassifyError(long http_status, const std::string& error_code) {
  if (error_code == "NoSuchKey") return absl::StatusCode::kNotFound;
  if (http_status == 412) return absl::StatusCode::kAlreadyExists;
  if (http_status == 501) return absl::StatusCode::kUnimplemented;
  if (http_status == 416) return absl::StatusCode::kOutOfRange;
  if (http_status == 401 || http_status == 403 || IsCredentialError(error_code)) {
    return absl::StatusCode::kPermissionDenied;
  }
  // 200 carries the late errors of CompleteMultipartUpload, 404 a missing bucket or a proxy's
  // page, and 409 a conflict between two conditional writes.
  const bool is_transient =
      http_status >= 500 || http_status == 200 || http_status == 408 || http_status == 409 ||
      http_status == 429 || error_code == "RequestTimeout" || error_code == "IncompleteBody" ||
      error_code == "XAmzContentSHA256Mismatch" || error_code == "BadDigest" ||
      error_code == "SlowDown" || absl::StrContains(error_code, "Throttl");
  return is_transient || http_status == 404 ? absl::StatusCode::kUnavailable
                                            : absl::StatusCode::kUnknown;
}

absl::Status CheckResponse(S3Response& response, const std::string& region) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  if (response.http_status / 100 == 2 && error.empty()) return absl::OkStatus();
  response.error_code = error.child_value("Code");
  std::string message = fmt::format("HTTP {} {}: {}", response.http_status, response.error_code,
                                    error.child_value("Message"));
  if (response.bucket_region.empty()) response.bucket_region = error.child_value("Region");
  if (!response.bucket_region.empty() && response.bucket_region != region) {
    message += fmt::format(" (the bucket is not in {}; set AWS_REGION={})", region,
                           response.bucket_region);
  }
  return {ClassifyError(response.http_status, response.error_code), message};
}

}  // namespace

S3Client::S3Client(S3Config config, std::string bucket, Duration stall_timeout)
    : config_(std::move(config)),
      bucket_(std::move(bucket)),
      stall_timeout_(stall_timeout),
      credential_cache_(config_.credential_source) {}

absl::Status S3Client::SendRequest(const S3Request& request, S3Response& response) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    response = {};
    if (IsShutDown()) return MakeShutdownError();
    const absl::StatusOr<Credentials> credentials = credential_cache_.GetCredentials();
    if (!credentials.ok()) {
      // A missing token file must not look like a missing key.
      return {absl::IsUnavailable(credentials.status()) ? absl::StatusCode::kUnavailable
                                                        : absl::StatusCode::kPermissionDenied,
              fmt::format("cannot get S3 credentials: {}", credentials.status())};
    }
    absl::Status status = SendSignedRequest(request, *credentials, response);
    if (!is_first_attempt || !IsCredentialError(response.error_code) ||
        !credential_cache_.ReplaceRejected(*credentials)) {
      return status;
    }
  }
}

absl::Status S3Client::SendSignedRequest(const S3Request& request, const Credentials& credentials,
                                         S3Response& response) {
  CurlHandle handle = AcquireHandle();
  ConfigureHandle(handle.get(), request, credentials);
  const CurlHeaderList headers = CreateHeaderList(ListHeaders(request, credentials));
  Transfer transfer{*this, handle.get(), request, response, stall_timeout_};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle.get(), CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle.get(), CURLOPT_XFERINFOFUNCTION, CheckProgress);
  curl_easy_setopt(handle.get(), CURLOPT_XFERINFODATA, &transfer);
  curl_easy_setopt(handle.get(), CURLOPT_ERRORBUFFER, error_text.data());
  const CURLcode result = curl_easy_perform(handle.get());
  ReadResponseHeaders(transfer);
  curl_easy_reset(handle.get());
  {
    const absl::MutexLock lock(&mutex_);
    idle_handles_.push_back(std::move(handle));
  }
  LOCKSTEP_RETURN_IF_ERROR(transfer.consumer_status);
  if (result == CURLE_ABORTED_BY_CALLBACK && IsShutDown()) return MakeShutdownError();
  const std::string error = result == CURLE_ABORTED_BY_CALLBACK
                                ? "no byte was transferred for " + FormatDuration(stall_timeout_)
                                : error_text.data();
  return AddContext(
      result == CURLE_OK ? CheckResponse(response, config_.region) : absl::UnavailableError(error),
      fmt::format("{} s3://{}/{}", request.method, bucket_, request.key));
}

CurlHandle S3Client::AcquireHandle() {
  const absl::MutexLock lock(&mutex_);
  if (idle_handles_.empty()) return CreateCurlHandle();
  CurlHandle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

void S3Client::ConfigureHandle(CURL* handle, const S3Request& request,
                               const Credentials& credentials) const {
  curl_easy_setopt(handle, CURLOPT_URL, FormatUrl(request).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t{std::ssize(request.body)});
  }
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, credentials.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  if (!config_.ca_bundle_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, config_.ca_bundle_path.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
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
