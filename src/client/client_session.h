// The client side of gRPC's unary calls on one HTTP/2 connection.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "common/time.h"

struct nghttp2_session;

namespace lockstep::client {

struct SessionOptions {
  // host:port of the server.
  std::string authority;
  bool uses_tls = false;
  // The bearer token. Empty sends none.
  std::string token;
};

struct UnaryRequest {
  // Unique among the requests in progress.
  uint64_t id = 0;
  // "/package.Service/Method". The text must outlive the request.
  std::string_view method;
  // One message, encoded by rpc::AppendMessage.
  std::shared_ptr<const std::string> body;
  // Sent to the server. The caller cancels the request when it passes.
  TimePoint deadline;
  // A router has failed an earlier attempt.
  bool is_retry = false;
};

struct UnaryResult {
  uint64_t id = 0;
  // The serialized response message.
  absl::StatusOr<std::string> payload;
};

// Does no I/O and reads no clock. Not thread-safe.
class ClientSession {
 public:
  explicit ClientSession(SessionOptions options);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;

  void StartRequest(const UnaryRequest& request, TimePoint now);
  // The request then has no result. Ignores an unknown `id`.
  void CancelRequest(uint64_t id);
  void FailAllRequests(const absl::Status& status);
  void SendPing();

  // After an error from either of these, the connection must close.
  absl::Status ReceiveBytes(std::string_view bytes);
  absl::Status TakeOutput(std::string& output);
  // Returns the requests that have ended since the last call.
  std::vector<UnaryResult> TakeResults() { return std::exchange(results_, {}); }

  // Returns whether the server's settings have arrived, which shows that it is running.
  bool IsEstablished() const { return is_established_; }
  // False after the server's GOAWAY, or when the stream ids are used up.
  bool AcceptsRequests() const;
  // Returns whether TakeOutput has bytes to return, or the end of the session to report.
  bool HasOutput() const;
  bool HasRequests() const { return !streams_.empty(); }

 private:
  struct Callbacks;
  struct Stream {
    UnaryRequest request;
    size_t sent_bytes = 0;
    int http_status = 0;
    std::optional<absl::StatusCode> code;
    std::string error_message;
    std::string response;
  };

  Stream* FindStream(int32_t stream_id);
  // Both ignore a stream that has ended.
  void FinishStream(int32_t stream_id, absl::StatusOr<std::string> payload);
  void ReceiveEnd(int32_t stream_id);

  const SessionOptions options_;
  const std::string authorization_;
  absl::flat_hash_map<int32_t, Stream> streams_;
  absl::flat_hash_map<uint64_t, int32_t> stream_ids_by_request_;
  std::vector<UnaryResult> results_;
  bool is_established_ = false;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace lockstep::client
