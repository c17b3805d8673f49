// Boost.Asio listeners and TLS contexts.

#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "net/address.h"
#include "net/security.h"

namespace lockstep {

// Binds with SO_REUSEADDR, so that a restarted process can take its port again at once.
absl::StatusOr<boost::asio::ip::tcp::acceptor> OpenAcceptor(boost::asio::io_context& context,
                                                            const Address& address);

// Returns null if `security` has no certificate.
absl::StatusOr<std::shared_ptr<boost::asio::ssl::context>> MakeServerTlsContext(
    const Security& security, Audience audience);

// Returns null if `security` has no certificate authority. The caller verifies the host name.
absl::StatusOr<std::shared_ptr<boost::asio::ssl::context>> MakeClientTlsContext(
    const Security& security);

}  // namespace lockstep
