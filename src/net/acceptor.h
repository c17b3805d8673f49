#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "common/backoff.h"
#include "common/status.h"
#include "net/address.h"

namespace lockstep {

// Accepts the connections of one TCP port on an event loop. Destroy it after that loop has stopped.
class Acceptor {
 public:
  // Both run on the acceptor's loop, once for each connection.
  struct Handlers {
    // Returns the loop that will own the socket.
    std::function<boost::asio::io_context&()> choose_context;
    std::function<void(boost::asio::ip::tcp::socket)> on_socket;
  };

  static absl::StatusOr<std::unique_ptr<Acceptor>> Open(boost::asio::io_context& context,
                                                        const Address& address);
  explicit Acceptor(boost::asio::ip::tcp::acceptor acceptor);

  uint16_t GetPort() const { return port_; }
  // Thread-safe. Call it once.
  void StartAccepting(Handlers handlers);
  // For the acceptor's loop only. No handler runs afterwards.
  void ClosePort() { acceptor_.close(); }

 private:
  void WaitForConnection();
  void AcceptConnection();

  boost::asio::ip::tcp::acceptor acceptor_;
  const uint16_t port_;
  Handlers handlers_;
  boost::asio::steady_timer retry_timer_;
  Backoff backoff_{std::chrono::milliseconds(5), std::chrono::milliseconds(100)};
};

}  // namespace lockstep
