// TLS and token settings, and the rule for where a process may listen.

#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep {

// The content of the files that the security flags name. The default is no TLS and no tokens.
struct Security {
  // PEM. With a certificate, every listener uses TLS, and every connection to another process of
  // the cluster or to etcd presents it.
  std::string certificate;
  std::string private_key;
  // PEM. With an authority, outgoing connections use TLS and verify the server against it.
  std::string certificate_authority;
  // Bearer tokens. An empty token is not checked by a server and not sent by a client.
  std::string search_token;
  std::string admin_token;
  // Without it, a router accepts writes only on loopback or with `insecure`.
  std::string write_token;
  // Permits listening beyond loopback without TLS and tokens.
  bool insecure = false;
};

// Who may connect to a listener that uses TLS.
enum class Audience {
  // Any client; requests carry a token.
  kClients,
  // Only holders of a certificate signed by the certificate authority (mutual TLS).
  kCluster,
};

bool IsLoopbackHost(const std::string& host);

// Fails unless `host` is a loopback address, TLS and both tokens are set, or `insecure` is set.
absl::Status CheckListenHost(const std::string& host, const Security& security);

// Compares an Authorization header with "Bearer <expected_token>" in constant time. Fails with
// UNAUTHENTICATED. An empty `expected_token` accepts any header.
absl::Status CheckAuthorization(std::string_view header, std::string_view expected_token);

}  // namespace lockstep
