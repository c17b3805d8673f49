#include "net/security.h"

#include <openssl/crypto.h>

#include <boost/asio/ip/address.hpp>

#include "absl/strings/match.h"

namespace lockstep {

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

absl::Status CheckListenHost(const std::string& host, const Security& security) {
  if (security.certificate.empty() != security.private_key.empty()) {
    return absl::InvalidArgumentError("--tls-certificate and --tls-key must be given together");
  }
  if (security.certificate.empty() != security.certificate_authority.empty()) {
    return absl::InvalidArgumentError("--tls-certificate and --tls-ca must be given together");
  }
  if (!security.admin_token.empty() && security.admin_token == security.search_token) {
    return absl::InvalidArgumentError("the search token and the admin token must differ");
  }
  if (!security.write_token.empty() && (security.write_token == security.search_token ||
                                        security.write_token == security.admin_token)) {
    return absl::InvalidArgumentError(
        "the write token must differ from the search token and the admin token");
  }
  const bool is_protected = !security.certificate.empty() && !security.search_token.empty() &&
                            !security.admin_token.empty();
  if (IsLoopbackHost(host) || is_protected || security.insecure) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--listen-host {} is not a loopback address: give --tls-certificate, --tls-key, --tls-ca, "
      "--search-token-file and --admin-token-file, or --insecure",
      host));
}

absl::Status CheckAuthorization(std::string_view header, std::string_view expected_token) {
  if (expected_token.empty()) return absl::OkStatus();
  constexpr absl::string_view kScheme = "Bearer ";
  if (header.size() == kScheme.size() + expected_token.size() &&
      absl::StartsWithIgnoreCase({header.data(), header.size()}, kScheme) &&
      CRYPTO_memcmp(&header[kScheme.size()], expected_token.data(), expected_token.size()) == 0) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(header.empty() ? "the request has no bearer token"
                                                   : "the bearer token is not valid for this call");
}

}  // namespace lockstep
