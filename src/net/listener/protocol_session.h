// The boundary between a client's socket and the protocol on it, which does no I/O.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "common/time.h"

namespace lockstep {

// The time between two calls of ProtocolSession::CheckProgress.
inline constexpr Duration kProgressInterval = std::chrono::seconds(15);

// What a session asks of its connection. No method calls the session before it returns.
class SessionHost {
 public:
  // TakeOutput may have more bytes, or the session may be finished.
  virtual void ScheduleWrite() = 0;
  // Calls HandleTimer at `time`, in place of an earlier request.
  virtual void SetWakeTime(TimePoint time) = 0;
  // The client's host:port, for logs; empty if it has disconnected.
  virtual std::string GetPeerAddress() const = 0;

 protected:
  ~SessionHost() = default;
};

// The server side of one connection. Not thread-safe.
class ProtocolSession {
 public:
  virtual ~ProtocolSession() = default;

  // Calls the handlers of the requests that `bytes` completes. An error closes the connection.
  virtual absl::Status ReceiveBytes(std::string_view bytes, TimePoint now) = 0;
  // The client sends no more. Returns whether the connection stays open for a response.
  virtual bool ReceiveEndOfInput() { return false; }
  // False pauses reading until output has been taken.
  virtual bool AcceptsInput() const = 0;
  // Returns the valid queries minus the other requests since the last call. A connection whose
  // input is not mostly queries gets a limited share of its thread.
  virtual int TakeQuerySurplus() = 0;

  // Appends the bytes to send, until `output` has `max_bytes`. An error closes the connection.
  virtual absl::Status TakeOutput(std::string& output, size_t max_bytes) = 0;
  // Returns whether the connection closes once the output is written.
  virtual bool IsFinished() const = 0;
  // How long a finished connection discards input: closing a socket that has unread input would
  // make the client lose the last response.
  virtual Duration GetLingerTime() const = 0;

  // Returns false if the client has been sending a request, or not reading a response, too long.
  virtual bool CheckProgress(bool has_received_bytes) = 0;
  virtual void HandleTimer(TimePoint /*now*/) {}

  // Tells the client to start no more requests. Those that are on their way are still served.
  virtual void AnnounceShutdown() = 0;
  // The session is finished when the accepted requests are.
  virtual void RefuseNewCalls() = 0;
};

// The host outlives the session.
using SessionFactory = std::function<std::shared_ptr<ProtocolSession>(SessionHost&)>;

}  // namespace lockstep
