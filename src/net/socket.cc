#include "net/socket.h"

namespace lockstep {
namespace {

namespace ssl = boost::asio::ssl;
using Tcp = boost::asio::ip::tcp;

absl::StatusOr<std::shared_ptr<ssl::context>> MakeTlsContext(const Security& security,
                                                             ssl::context::method method,
                                                             ssl::verify_mode verify_mode) {
  try {
    auto context = std::make_shared<ssl::context>(method);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    if (!security.certificate.empty()) {
      context->use_certificate_chain(boost::asio::buffer(security.certificate));
      context->use_private_key(boost::asio::buffer(security.private_key), ssl::context::pem);
    }
    if (verify_mode != ssl::verify_none) {
      context->add_certificate_authority(boost::asio::buffer(security.certificate_authority));
    }
    context->set_verify_mode(verify_mode);
    return context;
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("invalid --tls-certificate, --tls-key or --tls-ca: {}", error.what()));
  }
}

}  // namespace

absl::StatusOr<Tcp::acceptor> OpenAcceptor(boost::asio::io_context& context,
                                           const Address& address) {
  try {
    const auto endpoints =
        Tcp::resolver(context).resolve(address.host, std::to_string(address.port));
    return Tcp::acceptor(context, *endpoints.begin(), /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", FormatAddress(address), error.code().message()));
  }
}

absl::StatusOr<std::shared_ptr<ssl::context>> MakeServerTlsContext(const Security& security,
                                                                   Audience audience) {
  if (security.certificate.empty()) return nullptr;
  return MakeTlsContext(security, ssl::context::tls_server,
                        audience == Audience::kCluster
                            ? ssl::verify_peer | ssl::verify_fail_if_no_peer_cert
                            : ssl::verify_none);
}

absl::StatusOr<std::shared_ptr<ssl::context>> MakeClientTlsContext(const Security& security) {
  if (security.certificate_authority.empty()) return nullptr;
  return MakeTlsContext(security, ssl::context::tls_client, ssl::verify_peer);
}

}  // namespace lockstep
