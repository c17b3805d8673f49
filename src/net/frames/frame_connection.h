#pragma once

#include <google/protobuf/message_lite.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <functional>
#include <memory>
#include <string_view>

#include "common/status.h"
#include "common/time.h"
#include "net/address.h"

namespace lockstep::frames {

struct ConnectionOptions {
  // From net/socket.h. Null selects plain TCP. A client verifies the server's host name.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  // A larger frame, sent or received, closes the connection.
  size_t max_frame_bytes = 64 << 20;
  // A send closes the connection if more than this many bytes are already waiting to be written.
  size_t max_output_bytes = 64 << 20;
  // The connection closes after this long without a whole frame from the peer, which also bounds
  // the connection attempt. A pause of this process does not count against the peer. The
  // connecting side sends an empty frame after each fifth of this time in which it received
  // nothing, and the accepting side's handler must answer that with a frame.
  Duration silence_timeout = std::chrono::seconds(5);
};

// The handlers run on the connection's thread, never inside a call to the connection, and may call
// any of its methods. They are destroyed after the connection closes, so they may own it.
struct ConnectionHandlers {
  // The connection, and the TLS handshake, succeeded. Optional.
  std::function<void()> on_open;
  // `payload` is one serialized message, valid during the call.
  std::function<void(std::string_view payload)> on_frame;
  // Called after RequestFlush, just before the next write, so that the owner can send what has
  // accumulated as one frame. Optional.
  std::function<void()> on_flush;
  // The last call: the attempt failed, or the connection broke. Not called after Close.
  std::function<void(const absl::Status&)> on_close;
};

// A TCP connection that carries the frames of frame_codec.h. Everything that is sent during one
// turn of the event loop, or while a write is in progress, leaves in one system call.
//
// Not thread-safe: one thread runs the io_context and makes all calls. The connection keeps itself
// alive until it closes.
class FrameConnection {
 public:
  // Frames that are sent before the connection opens wait for it.
  static std::shared_ptr<FrameConnection> Connect(boost::asio::io_context& context,
                                                  const Address& address, ConnectionOptions options,
                                                  ConnectionHandlers handlers);
  static std::shared_ptr<FrameConnection> Accept(boost::asio::ip::tcp::socket socket,
                                                 ConnectionOptions options,
                                                 ConnectionHandlers handlers);
  virtual ~FrameConnection() = default;

  // Serializes `message` now. Does nothing on a closed connection.
  virtual void SendFrame(const google::protobuf::MessageLite& message) = 0;
  // Schedules one call of on_flush. Cheap when one is already scheduled.
  virtual void RequestFlush() = 0;
  // The bytes that were sent and not yet accepted by the kernel.
  virtual size_t GetBufferedBytes() const = 0;
  // Discards unwritten frames. No handler is called afterwards.
  virtual void Close() = 0;
};

}  // namespace lockstep::frames
