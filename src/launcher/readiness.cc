#include "launcher/readiness.h"

#include <curl/curl.h>

#include <algorithm>
#include <memory>

namespace lockstep::launcher {
namespace {

constexpr long kRequestTimeoutMs = 2000;

size_t AppendToBody(char* bytes, size_t /*element_size*/, size_t byte_count, void* body) {
  static_cast<std::string*>(body)->append(bytes, byte_count);
  return byte_count;
}

}  // namespace

absl::Status CheckProcessReadiness(const ProcessSpec& spec, const SecretPaths& secrets) {
  const bool is_etcd = spec.role == Role::kEtcd;
  const bool uses_tls = !is_etcd && !secrets.certificate.empty();
  const std::string url = fmt::format("{}://{}/{}", uses_tls ? "https" : "http", spec.http_address,
                                      is_etcd ? "health" : "readyz");
  const std::unique_ptr<CURL, void (*)(CURL*)> request(curl_easy_init(), curl_easy_cleanup);
  std::string body;
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, kRequestTimeoutMs);
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, AppendToBody);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &body);
  if (uses_tls) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, secrets.certificate_authority.c_str());
    curl_easy_setopt(request.get(), CURLOPT_SSLCERT, secrets.certificate.c_str());
    curl_easy_setopt(request.get(), CURLOPT_SSLKEY, secrets.private_key.c_str());
  }
  const CURLcode result = curl_easy_perform(request.get());
  long status_code = 0;
  curl_easy_getinfo(request.get(), CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code == 200) return absl::OkStatus();
  const std::string message = fmt::format("{} is not ready: GET {}: {}", spec.name, url,
                                          result == CURLE_OK ? body : curl_easy_strerror(result));
  return result == CURLE_PEER_FAILED_VERIFICATION
             ? absl::InvalidArgumentError(
                   message + "; --tls-certificate must be valid for 127.0.0.1 under --tls-ca")
             : absl::UnavailableError(message);
}

absl::Status CheckMembership(const v1::ClusterStatus& status,
                             const std::vector<ProcessSpec>& specs) {
  for (const ProcessSpec& spec : specs) {
    const auto is_live_node = [&](const v1::NodeStatus& node) {
      return node.name() == spec.name && node.live();
    };
    const auto is_live_router = [&](const v1::RouterStatus& router) {
      return router.name() == spec.name && router.epoch_confirmed();
    };
    if ((spec.role == Role::kNode && std::ranges::none_of(status.nodes(), is_live_node)) ||
        (spec.role == Role::kRouter && std::ranges::none_of(status.routers(), is_live_router))) {
      return absl::UnavailableError(fmt::format("{} has not joined the cluster", spec.name));
    }
  }
  return absl::OkStatus();
}

bool IsActiveVersionServing(const v1::ClusterStatus& status) {
  return !status.has_active() ||
         status.active().min_serving_replica_count() >= status.min_replicas();
}

}  // namespace lockstep::launcher
