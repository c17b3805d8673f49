#include "net/certificate_check.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "net/socket.h"

namespace lockstep {
namespace {

using TlsSession = std::unique_ptr<SSL, decltype(&SSL_free)>;

// Runs a handshake in memory, and returns whether both sides have completed it.
bool RunHandshake(SSL* client, SSL* server) {
  BIO* client_end = nullptr;
  BIO* server_end = nullptr;
  LOCKSTEP_CHECK(BIO_new_bio_pair(&client_end, 0, &server_end, 0) == 1);
  SSL_set_bio(client, client_end, client_end);
  SSL_set_bio(server, server_end, server_end);
  SSL_set_connect_state(client);
  SSL_set_accept_state(server);
  while (SSL_is_init_finished(server) == 0) {
    for (SSL* session : {client, server}) {
      const int error = SSL_get_error(session, SSL_do_handshake(session));
      if (error == SSL_ERROR_SSL || error == SSL_ERROR_SYSCALL) return false;
    }
  }
  return true;
}

}  // namespace

absl::Status CheckCertificate(const Security& security, const std::string& advertised_host) {
  if (security.certificate.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client_context, MakeClientTlsContext(security));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto server_context,
                            MakeServerTlsContext(security, Audience::kCluster));
  const TlsSession client(SSL_new(client_context->native_handle()), SSL_free);
  const TlsSession server(SSL_new(server_context->native_handle()), SSL_free);
  SSL_set1_host(client.get(), advertised_host.c_str());
  ERR_clear_error();
  if (RunHandshake(client.get(), server.get())) return absl::OkStatus();

  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  for (const TlsSession* session : {&server, &client}) {
    if (const auto result = SSL_get_verify_result(session->get()); result != X509_V_OK)
      reason = X509_verify_cert_error_string(result);
  }
  return absl::InvalidArgumentError(fmt::format(
      "other processes would refuse --tls-certificate: {}; it must be signed by --tls-ca, allow "
      "server and client authentication, and name the --advertise-host {}",
      reason != nullptr ? reason : "the TLS handshake fails", advertised_host));
}

}  // namespace lockstep
