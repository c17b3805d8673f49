#include "tools/launcher/http_client.h"

#include <curl/curl.h>

#include <memory>

namespace lockstep::launcher {
namespace {

constexpr long kRequestTimeoutMs = 2000;

size_t AppendToResponse(char* bytes, size_t /*element_size*/, size_t byte_count, void* response) {
  static_cast<std::string*>(response)->append(bytes, byte_count);
  return byte_count;
}

}  // namespace

absl::StatusOr<std::string> SendHttpRequest(const std::string& url, const SecretPaths& secrets,
                                            const std::optional<std::string>& body) {
  const std::unique_ptr<CURL, void (*)(CURL*)> request(curl_easy_init(), curl_easy_cleanup);
  std::string response;
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");
  // etcd's peer port treats HTTP/2 as gRPC.
  curl_easy_setopt(request.get(), CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, kRequestTimeoutMs);
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, AppendToResponse);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &response);
  if (body) curl_easy_setopt(request.get(), CURLOPT_POSTFIELDS, body->c_str());
  if (!secrets.certificate.empty()) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, secrets.certificate_authority.c_str());
    curl_easy_setopt(request.get(), CURLOPT_SSLCERT, secrets.certificate.c_str());
    curl_easy_setopt(request.get(), CURLOPT_SSLKEY, secrets.private_key.c_str());
  }
  const CURLcode result = curl_easy_perform(request.get());
  long status_code = 0;
  curl_easy_getinfo(request.get(), CURLINFO_RESPONSE_CODE, &status_code);
  if (result == CURLE_OK && status_code == 200) return response;
  if (result == CURLE_PEER_FAILED_VERIFICATION) {
    return absl::InvalidArgumentError(fmt::format(
        "{}: the server's certificate is not valid for that host under the certificate authority",
        url));
  }
  return absl::UnavailableError(
      fmt::format("{}: {}", url, result == CURLE_OK ? response : curl_easy_strerror(result)));
}

}  // namespace lockstep::launcher
