#pragma once

#include <memory>
#include <vector>

#include "common/status.h"
#include "net/address.h"
#include "net/listener/protocol_session.h"
#include "net/security.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace lockstep {

struct ListenerLoop {
  boost::asio::io_context* context = nullptr;
  // Runs on `context`.
  SessionFactory make_session;
};

struct ListenerOptions {
  Address address;
  Security security;
  // Selects HTTP/2 in the TLS handshake, which gRPC clients require.
  bool is_http2 = false;
  // The first one also accepts.
  std::vector<ListenerLoop> loops;
  // 0 selects 8,192, or a quarter of the descriptor limit if that is less.
  size_t max_connection_count = 0;
  // If set, a new connection is closed at once unless this returns true. Runs on the first loop.
  std::function<bool()> accepts_connections;
};

// A port for clients. It gives each connection to the loop that has the fewest. At the connection
// limit, a new connection replaces one that has long sent no query, so idle clients cannot lock
// others out. Destroy it after the loops have stopped. Thread-safe.
class ClientListener {
 public:
  static absl::StatusOr<std::unique_ptr<ClientListener>> Start(ListenerOptions options);
  virtual ~ClientListener() = default;

  virtual uint16_t GetPort() const = 0;
  // Tells the clients to leave. Their calls in flight finish. Does not block.
  virtual void DrainConnections() = 0;
  // Closes the port, tells the clients to leave, and waits until `deadline` for their calls.
  virtual void DrainCalls(TimePoint deadline) = 0;
};

}  // namespace lockstep
