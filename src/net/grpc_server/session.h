// The server side of gRPC over nghttp2, without I/O. It runs on a worker's event loop, which costs
// a fraction of the CPU time of the gRPC library's server. See journal/grpc-frontend.md.

#pragma once

#include <span>

#include "absl/container/flat_hash_map.h"
#include "net/grpc_server/encoding.h"
#include "net/grpc_server/frame_filter.h"
#include "net/grpc_server/method.h"
#include "net/listener/protocol_session.h"

struct nghttp2_session;

namespace lockstep::rpc {

// One HTTP/2 connection. Must be owned by a shared_ptr. Not thread-safe.
class Session final : public ProtocolSession, public std::enable_shared_from_this<Session> {
 public:
  Session(std::shared_ptr<const MethodTable> methods, SessionHost& host,
          MemoryBudget& budget = MemoryBudget::GetProcessBudget());
  ~Session() override;

  absl::Status ReceiveBytes(std::string_view bytes, TimePoint now) override;
  bool AcceptsInput() const override;
  int TakeQuerySurplus() override { return std::exchange(query_surplus_, 0); }
  absl::Status TakeOutput(std::string& output, size_t max_bytes) override;
  bool IsFinished() const override;
  Duration GetLingerTime() const override { return std::chrono::milliseconds(250); }
  bool CheckProgress(bool has_received_bytes) override;
  void HandleTimer(TimePoint now) override;
  void AnnounceShutdown() override;
  void RefuseNewCalls() override;

 private:
  friend class Call;
  // The functions that nghttp2 calls.
  struct Callbacks;

  enum class Encoding : uint8_t { kIdentity, kZlib, kUnsupported };

  // Of the header block that is being received. HTTP/2 does not interleave these.
  struct RequestHeaders {
    bool is_post = false;
    bool has_grpc_content_type = false;
    std::string authorization;
  };

  struct Stream {
    // Null for an unknown path.
    const Method* method = nullptr;
    TimePoint deadline = TimePoint::max();
    std::string traceparent;
    bool is_retry = false;
    Encoding encoding = Encoding::kIdentity;
    bool accepts_input = true;
    bool has_sent_headers = false;
    bool is_finished = false;
    // The calls of CheckProgress that found a message incomplete or unread.
    uint8_t waiting_tick_count = 0;
    // The beginning of a message that spans chunks.
    std::string input;
    std::string output;
    size_t sent_bytes = 0;
    // The stream's parts of `charged_bytes_`.
    size_t fixed_bytes = 0;
    size_t request_bytes = 0;
    size_t output_bytes = 0;
    absl::Status status;
    // Null unless a handler watches it.
    std::shared_ptr<std::atomic<bool>> is_closed;
  };

  void ReceiveHeader(Stream& stream, std::string_view name, std::string_view value);
  void FinishHeaders(int32_t stream_id, Stream& stream);
  absl::Status ReceiveData(int32_t stream_id, Stream& stream, std::string_view chunk);
  absl::Status CallHandler(int32_t stream_id, Stream& stream, EncodedMessage message,
                           std::string* buffer);
  void ReceiveEnd(int32_t stream_id, Stream& stream);
  // Adapts the connection's flow control window to the rate of the client's uploads.
  void GrowWindow(size_t received_bytes);
  void RequestWake(TimePoint time);

  // The pointer is valid until the next stream opens.
  Stream* FindStream(int32_t stream_id);
  // Changes `part`, one of the stream's, to `size_bytes`, unless that exceeds a limit.
  absl::Status ChargeBytes(const Stream& stream, size_t& part, size_t size_bytes);
  void SendMessage(int32_t stream_id, const google::protobuf::MessageLite& message);
  void SendEncodedMessage(int32_t stream_id, std::string message);
  // Submits what was appended to the stream's output, or ends the call if memory is short.
  void SubmitOutput(int32_t stream_id, Stream& stream, size_t previous_size);
  void FinishCall(int32_t stream_id, const absl::Status& status,
                  std::string_view http_status = "200");
  // Copies the stream's output to `buffer` and returns its length, as nghttp2's read callback does.
  ssize_t ReadOutput(int32_t stream_id, std::span<uint8_t> buffer, uint32_t& flags);
  void CloseStream(int32_t stream_id);

  const std::shared_ptr<const MethodTable> methods_;
  SessionHost& host_;
  FrameFilter filter_;
  RequestHeaders headers_;
  absl::flat_hash_map<int32_t, Stream> streams_;
  size_t charged_bytes_ = 0;
  // The part of that for public methods.
  size_t public_bytes_ = 0;
  MemoryReservation memory_;
  // The last request that got an HTTP error. It may finish its upload, because curl discards a
  // response that is followed by a reset.
  int32_t http_error_stream_id_ = 0;
  int query_surplus_ = 0;
  bool has_settings_ = false;
  TimePoint receive_time_;
  // The current interval of GrowWindow, and the data that it has received.
  TimePoint interval_end_;
  size_t interval_bytes_ = 0;
  TimePoint wake_time_ = TimePoint::max();
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace lockstep::rpc
