// The server side of gRPC over nghttp2, without I/O. It runs on a worker's event loop, which costs
// a fraction of the CPU time of the gRPC library's server. See journal/grpc-frontend.md.

#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "common/time.h"
#include "net/grpc_server/frame_filter.h"

struct nghttp2_session;

namespace lockstep::rpc {

class Session;

// A handle for answering one call, on the session's thread. It may outlive the call and the
// session; its methods then do nothing.
class Call {
 public:
  Call(std::weak_ptr<Session> session, int32_t stream_id)
      : session_(std::move(session)), stream_id_(stream_id) {}

  void SendMessage(const google::protobuf::MessageLite& message) const;
  void FinishCall(const absl::Status& status) const;
  // Sends the only message of a unary call, and the OK status.
  void SendResponse(const google::protobuf::MessageLite& message) const;
  bool IsOpen() const;

 private:
  std::weak_ptr<Session> session_;
  int32_t stream_id_;
};

struct Request {
  Call call;
  // One serialized message, valid during the handler.
  std::string_view message;
  TimePoint arrival_time;
  TimePoint deadline;
};

// Fails with INVALID_ARGUMENT.
absl::Status ParseRequest(const Request& request, google::protobuf::MessageLite& message);

struct Method {
  // The bearer token that the method requires; empty for none.
  std::string token;
  // The handler receives every message, and the call succeeds when the client has sent its last.
  // Otherwise it receives the first, and finishes the call.
  bool is_client_streaming = false;
  // An error finishes the call.
  std::function<absl::Status(const Request&)> handler;
};

// Keyed by path, such as "/lockstep.v1.SearchService/Search".
using MethodTable = std::map<std::string, Method, std::less<>>;

// One HTTP/2 connection. Must be owned by a shared_ptr. Not thread-safe.
class Session : public std::enable_shared_from_this<Session> {
 public:
  // `on_output` is called when TakeOutput may have more bytes, and must not call the session.
  Session(std::shared_ptr<const MethodTable> methods, std::function<void()> on_output);

  // Calls the handlers of the requests that `bytes` completes. An error is fatal to the connection.
  absl::Status ReceiveBytes(std::string_view bytes, TimePoint now);
  // Appends the bytes to send, until `output` has `max_bytes`. An error is fatal to the connection.
  absl::Status TakeOutput(std::string& output, size_t max_bytes);

  // Tells the client to start no more calls. Those that are on their way are still served.
  void AnnounceShutdown();
  // Refuses further calls. The session is finished when the accepted ones are.
  void RefuseNewCalls();
  bool IsFinished() const;
  // Returns whether the client has sent its settings.
  bool HasStarted() const { return has_settings_; }
  bool HasIncompleteMessage() const { return input_bytes_ > 0; }

 private:
  friend class Call;
  struct Callbacks;

  struct Stream {
    // Null for an unknown path.
    const Method* method = nullptr;
    std::string authorization;
    bool has_grpc_content_type = false;
    TimePoint deadline = TimePoint::max();
    // The beginning of a message that spans chunks.
    std::string input;
    bool accepts_input = true;
    std::string output;
    size_t sent_bytes = 0;
    bool has_sent_headers = false;
    bool is_finished = false;
    absl::Status status;
  };

  // The pointer is valid until the next stream opens.
  Stream* FindStream(int32_t stream_id);
  void ReceiveHeader(Stream& stream, std::string_view name, std::string_view value);
  absl::Status CheckHeaders(const Stream& stream) const;
  absl::Status ReceiveData(int32_t stream_id, Stream& stream, std::string_view chunk);
  void ReceiveEnd(int32_t stream_id, Stream& stream);
  void DiscardInput(Stream& stream);
  void SendMessage(int32_t stream_id, const google::protobuf::MessageLite& message);
  void FinishCall(int32_t stream_id, const absl::Status& status);
  // Copies the stream's output to `buffer` and returns its length, as nghttp2's read callback does.
  ssize_t ReadOutput(int32_t stream_id, std::span<uint8_t> buffer, uint32_t& flags);
  void CloseStream(int32_t stream_id);

  const std::shared_ptr<const MethodTable> methods_;
  const std::function<void()> on_output_;
  FrameFilter filter_;
  absl::flat_hash_map<int32_t, Stream> streams_;
  // Summed over the streams.
  size_t input_bytes_ = 0;
  size_t output_bytes_ = 0;
  bool has_settings_ = false;
  TimePoint receive_time_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace lockstep::rpc
