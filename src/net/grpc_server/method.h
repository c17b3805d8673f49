// What a service sees of the gRPC server.

#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/time.h"
#include "net/listener/memory_budget.h"

namespace lockstep::rpc {

class Session;

// A larger request is decompressed and parsed on another thread than the event loop.
inline constexpr size_t kMaxInlineRequestBytes = 64 << 10;

// A handle for answering one call. Any thread may copy it, and only the session's thread may call
// its methods. It may outlive the call and the session; its methods then do nothing.
class Call {
 public:
  Call(std::weak_ptr<Session> session, int32_t stream_id)
      : session_(std::move(session)), stream_id_(stream_id) {}

  void SendMessage(const google::protobuf::MessageLite& message) const;
  void FinishCall(const absl::Status& status) const;
  // Sends the only message of a unary call, and the OK status.
  void SendResponse(const google::protobuf::MessageLite& message) const;
  // The same for the output of AppendMessage. It yields to the connection's other responses.
  void SendEncodedResponse(absl::StatusOr<std::string> response) const;
  // Sends GOAWAY: the open calls finish, and the client connects again for its next one.
  void DrainConnection() const;
  bool IsOpen() const;
  std::string GetPeerAddress() const;
  // Returns a flag that becomes true when the call ends for any reason. Any thread may read it.
  std::shared_ptr<const std::atomic<bool>> WatchCancellation() const;
  // Counts `size_bytes` against the memory budget until the call ends.
  absl::Status ReserveMemory(size_t size_bytes) const;

 private:
  std::weak_ptr<Session> session_;
  int32_t stream_id_;
};

// The views are valid during the handler.
struct Request {
  // Returns whether the message must go through a DetachedMessage.
  bool IsLarge() const { return is_compressed || message.size() > kMaxInlineRequestBytes; }

  Call call;
  std::string_view message;
  // Only if it expands beyond kMaxInlineRequestBytes.
  bool is_compressed = false;
  // If not null, it ends with `message`, and the handler may move from it.
  std::string* buffer = nullptr;
  size_t max_bytes = 0;
  TimePoint arrival_time;
  TimePoint deadline;
  std::string_view traceparent;
  // An earlier attempt of the same call has failed.
  bool is_retry = false;
};

// For a request that is not large. Fails with INVALID_ARGUMENT or RESOURCE_EXHAUSTED.
absl::Status ParseRequest(const Request& request, google::protobuf::Message& message);

// A request's message that outlives the handler, for parsing on another thread.
class DetachedMessage {
 public:
  explicit DetachedMessage(const Request& request);

  // Frees the bytes, and returns the estimated size of `message`, to which it resizes `memory`.
  absl::StatusOr<size_t> ParseMessage(google::protobuf::Message& message,
                                      MemoryReservation& memory);

 private:
  const size_t size_bytes_;
  const size_t max_bytes_;
  const bool is_compressed_;
  // Ends with the message.
  std::string buffer_;
};

enum class MethodKind : uint8_t {
  // The handler receives one message, and finishes the call by its deadline.
  kUnary,
  // The same, for the calls that the event loop exists to serve. See TakeQuerySurplus.
  kQuery,
  // The handler receives one message. The session ends the call at its deadline.
  kServerStreaming,
  // The same for every message. The call succeeds when the client has sent its last.
  kBidirectional,
};

struct Method {
  // The bearer token that the method requires; empty for none.
  std::string token;
  MethodKind kind = MethodKind::kUnary;
  // An error finishes the call.
  std::function<absl::Status(const Request&)> handler;
  // Before and after decompression. Above kMaxInlineRequestBytes, a request can be large.
  size_t max_request_bytes = 4096;
  // Open to clients without a token. A connection's public calls together stay below one unit of
  // the memory budget, so such clients cannot use it up.
  bool is_public = false;
  // A failure after the handler's call must not look like a refusal of the request.
  bool is_write = false;
};

// Keyed by path, such as "/lockstep.v1.SearchService/Search".
using MethodTable = std::map<std::string, Method, std::less<>>;

}  // namespace lockstep::rpc
