// Resolves host names for event loops. Asio's resolver runs all lookups of a loop on one thread,
// where a name that gets no answer delays every other name.

#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <vector>

#include "net/address.h"

namespace lockstep {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;
using ResolveSignature = void(boost::system::error_code, Endpoints);
// Blocks until it has the endpoints of an address, or throws boost::system::system_error.
using LookUpFunction = Endpoints (*)(const Address&);

Endpoints LookUpEndpoints(const Address& address);

// Posts `on_result` to `executor`, or drops it if that loop is destroyed first. Each lookup has its
// own thread, and concurrent calls for one address share a lookup. Thread-safe.
void ResolveAddress(const boost::asio::any_io_executor& executor, const Address& address,
                    std::function<ResolveSignature> on_result,
                    LookUpFunction look_up = LookUpEndpoints);

// The same for a completion token, such as use_awaitable.
template <typename Token>
auto AwaitEndpoints(const boost::asio::any_io_executor& executor, const Address& address,
                    Token token) {
  return boost::asio::async_initiate<Token, ResolveSignature>(
      [executor, address](auto handler) {
        ResolveAddress(executor, address,
                       [shared = std::make_shared<decltype(handler)>(std::move(handler))](
                           boost::system::error_code error, Endpoints endpoints) {
                         std::move (*shared)(error, std::move(endpoints));
                       });
      },
      token);
}

}  // namespace lockstep
