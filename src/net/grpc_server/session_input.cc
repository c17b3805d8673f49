// The part of Session that checks requests and passes them to the handlers.

#include <algorithm>

#include "net/grpc_server/session.h"
#include "net/listener/refusals.h"
#include "net/security.h"

namespace lockstep::rpc {
namespace {

// An estimate for an open call in nghttp2, here and in the service.
constexpr size_t kStreamBytes = 2048;
constexpr size_t kMaxAuthorizationBytes = 8192;
constexpr size_t kMaxTraceparentBytes = 256;
// A message may be on its way, in either direction, for a minute.
constexpr int kMaxWaitingTickCount = 4;
// Bounds the rate at which HandleTimer visits all streams.
constexpr Duration kDeadlineResolution = std::chrono::milliseconds(20);

bool IsGrpcContentType(std::string_view value) {
  value = value.substr(0, value.find(';'));
  return value == "application/grpc" || value == "application/grpc+proto";
}

bool IsStreaming(const Method* method) {
  return method != nullptr && method->kind >= MethodKind::kServerStreaming;
}

absl::Status CountMalformed(absl::Status status) {
  return CountRefusal(Protocol::kGrpc, RefusalReason::kMalformed, std::move(status));
}

}  // namespace

void Session::ReceiveHeader(Stream& stream, std::string_view name, std::string_view value) {
  if (name == ":path") {
    if (const auto found = methods_->find(value); found != methods_->end()) {
      stream.method = &found->second;
    }
  } else if (name == ":method") {
    headers_.is_post = value == "POST";
  } else if (name == "content-type") {
    headers_.has_grpc_content_type = IsGrpcContentType(value);
  } else if (name == "grpc-timeout") {
    if (const std::optional<Duration> timeout = ParseTimeout(value)) {
      stream.deadline = receive_time_ + *timeout;
    }
  } else if (name == "authorization") {
    headers_.authorization = value.substr(0, kMaxAuthorizationBytes);
  } else if (name == "grpc-encoding" && value != "identity") {
    stream.encoding =
        value == "gzip" || value == "deflate" ? Encoding::kZlib : Encoding::kUnsupported;
  } else if (name == "traceparent") {
    stream.traceparent = value.substr(0, kMaxTraceparentBytes);
  }
}

// A client that is not gRPC's would take the HTTP status 200 for success.
void Session::FinishHeaders(int32_t stream_id, Stream& stream) {
  --query_surplus_;
  absl::Status status;
  std::string_view http_status = "200";
  if (!headers_.has_grpc_content_type) {
    status = CountMalformed(absl::InvalidArgumentError("content-type must be application/grpc"));
    http_status = "415";
  } else if (!headers_.is_post) {
    status = CountMalformed(absl::InvalidArgumentError("the HTTP method must be POST"));
    http_status = "405";
  } else if (stream.method == nullptr) {
    status = CountRefusal(Protocol::kGrpc, RefusalReason::kUnknownMethod,
                          absl::UnimplementedError("the server has no such method"));
  } else if (status = CheckAuthorization(headers_.authorization, stream.method->token);
             !status.ok()) {
    status = CountRefusal(Protocol::kGrpc, RefusalReason::kUnauthenticated, status);
  } else {
    status = ChargeBytes(stream, stream.fixed_bytes, kStreamBytes);
  }
  if (!status.ok()) return FinishCall(stream_id, status, http_status);
  if (IsStreaming(stream.method)) RequestWake(stream.deadline);
}

absl::Status Session::ReceiveData(int32_t stream_id, Stream& stream, std::string_view chunk) {
  // A message that arrives in one chunk is parsed in place.
  std::string buffer = std::exchange(stream.input, {});
  if (!buffer.empty()) chunk = buffer.append(chunk);
  const bool has_one_message = stream.method->kind != MethodKind::kBidirectional;
  while (stream.accepts_input) {
    const auto message = TakeMessage(chunk, stream.method->max_request_bytes);
    if (!message.ok()) return CountBadRequest(Protocol::kGrpc, message.status());
    if (!message->has_value()) break;
    stream.accepts_input = !has_one_message;
    stream.waiting_tick_count = 0;
    const bool ends_buffer = has_one_message && !buffer.empty() && chunk.empty();
    LOCKSTEP_RETURN_IF_ERROR(
        CallHandler(stream_id, stream, **message, ends_buffer ? &buffer : nullptr));
  }
  if (!stream.accepts_input || chunk.empty()) return absl::OkStatus();
  // One allocation for the whole message: copying a grown buffer would stall the event loop.
  const size_t size_bytes = GetAnnouncedSize(chunk);
  LOCKSTEP_RETURN_IF_ERROR(ChargeBytes(stream, stream.request_bytes, size_bytes));
  stream.input = chunk.size() == buffer.size() ? std::move(buffer) : std::string(chunk);
  stream.input.reserve(size_bytes);
  return absl::OkStatus();
}

absl::Status Session::CallHandler(int32_t stream_id, Stream& stream, EncodedMessage message,
                                  std::string* buffer) {
  const Method& method = *stream.method;
  absl::StatusOr<std::string> decompressed = std::string();
  if (message.is_compressed) {
    if (stream.encoding == Encoding::kIdentity) {
      return CountMalformed(absl::InternalError("a compressed message needs grpc-encoding"));
    }
    if (stream.encoding == Encoding::kUnsupported) {
      return CountMalformed(absl::UnimplementedError("grpc-encoding must be gzip or deflate"));
    }
    if (message.payload.size() <= kMaxInlineRequestBytes) {
      decompressed = DecompressPayload(message.payload,
                                       std::min(kMaxInlineRequestBytes, method.max_request_bytes));
      if (decompressed.ok()) {
        message = {.payload = *decompressed};
        buffer = nullptr;
      } else if (method.max_request_bytes <= kMaxInlineRequestBytes) {
        return CountBadRequest(Protocol::kGrpc, decompressed.status());
      }
    }
  }
  if (method.kind == MethodKind::kQuery) query_surplus_ += 2;
  return method.handler({.call = Call(weak_from_this(), stream_id),
                         .message = message.payload,
                         .is_compressed = message.is_compressed,
                         .buffer = buffer,
                         .max_bytes = method.max_request_bytes,
                         .arrival_time = receive_time_,
                         .deadline = stream.deadline,
                         .traceparent = stream.traceparent});
}

void Session::ReceiveEnd(int32_t stream_id, Stream& stream) {
  if (!stream.accepts_input) return;
  FinishCall(stream_id,
             stream.method->kind == MethodKind::kBidirectional && stream.input.empty()
                 ? absl::OkStatus()
                 : CountMalformed(absl::InvalidArgumentError("the request message is incomplete")));
}

void Session::RequestWake(TimePoint time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  host_.SetWakeTime(time);
}

void Session::HandleTimer(TimePoint now) {
  wake_time_ = TimePoint::max();
  TimePoint next_deadline = TimePoint::max();
  for (const auto& [stream_id, stream] : streams_) {
    if (!IsStreaming(stream.method)) continue;
    if (stream.deadline > now) {
      next_deadline = std::min(next_deadline, stream.deadline);
    } else {
      FinishCall(stream_id, absl::DeadlineExceededError("the call's deadline has passed"));
    }
  }
  RequestWake(std::max(next_deadline, now + kDeadlineResolution));
}

bool Session::CheckProgress(bool has_received_bytes) {
  if (!has_settings_) return has_received_bytes;
  for (auto& [stream_id, stream] : streams_) {
    if (!stream.input.empty() && !has_received_bytes) return false;
    const bool is_waiting = !stream.input.empty() || !stream.output.empty();
    if (is_waiting && ++stream.waiting_tick_count > kMaxWaitingTickCount) return false;
  }
  return true;
}

}  // namespace lockstep::rpc
