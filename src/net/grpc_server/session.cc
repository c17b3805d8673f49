#include "net/grpc_server/session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>

#include "net/call_outcome.h"
#include "net/grpc_server/http2.h"
#include "net/listener/refusals.h"
#include "net/security.h"

namespace lockstep::rpc {
namespace {

// Admission control limits the load. The memory budget bounds the open streams too.
constexpr uint32_t kMaxStreamCount = 20'000;
constexpr int32_t kMaxWindowBytes = 16 << 20;
// A client's ping waits behind the data that the connection's window permits, and keepalive closes
// the connection if that takes 1 s. The window is therefore twice the most data of one interval.
constexpr Duration kWindowInterval = std::chrono::milliseconds(250);
// With a long round trip, an interval receives one window, at its start. The data of its first
// fifth is therefore extrapolated, except for a burst, which a slow link's rate limiter may pass.
constexpr int kExtrapolationFactor = 5;
constexpr size_t kMaxBurstBytes = 64 << 10;
// A client that does not read its responses is not read either.
constexpr size_t kMaxQueuedFrameCount = 4096;
// nghttp2 closes a connection that cancels over 33 calls a second, as a hedging client does.
constexpr uint64_t kMaxResetsPerSecond = 1'000'000;
// An estimate for an open call in nghttp2, here and in the service.
constexpr size_t kStreamBytes = 2048;
constexpr size_t kMaxAuthorizationBytes = 8192;
constexpr size_t kMaxTraceparentBytes = 256;
// A message may be on its way, in either direction, for a minute.
constexpr int kMaxWaitingTickCount = 4;
// Bounds the rate at which HandleTimer visits all streams.
constexpr Duration kDeadlineResolution = std::chrono::milliseconds(20);

// Passes to `submit` the response headers unless `http_status` is empty, and the trailers unless
// `status` is null.
template <typename Submit>
void SubmitHeaders(std::string_view http_status, const absl::Status* status, const Submit& submit) {
  std::array<nghttp2_nv, 5> headers{};
  size_t count = 0;
  if (!http_status.empty()) {
    headers[count++] = MakeHeader(":status", http_status);
    headers[count++] = MakeHeader("content-type", "application/grpc");
  }
  std::string code;
  std::string message;
  if (status != nullptr) {
    code = std::to_string(status->raw_code());
    message = EncodeStatusMessage({status->message().data(), status->message().size()});
    headers[count++] = MakeHeader("grpc-status", code);
    if (!message.empty()) headers[count++] = MakeHeader("grpc-message", message);
    if (absl::IsUnimplemented(*status)) {
      headers[count++] = MakeHeader("grpc-accept-encoding", "identity,deflate,gzip");
    }
  }
  submit(headers.data(), count);
}

absl::Status MakeProtocolError(ssize_t code) {
  return absl::InvalidArgumentError(nghttp2_strerror(static_cast<int>(code)));
}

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

// gRPC specifies UNIMPLEMENTED for a "request cardinality violation".
absl::Status CountCardinalityViolation(std::string_view actual_count) {
  return CountMalformed(absl::UnimplementedError(
      fmt::format("the method takes one request message, got {}", actual_count)));
}

}  // namespace

// `user_data` is the Session.
struct Session::Callbacks {
  static Session& GetSession(void* user_data) { return *static_cast<Session*>(user_data); }

  static int BeginHeaders(nghttp2_session*, const nghttp2_frame* frame, void* user_data) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      Session& session = GetSession(user_data);
      session.streams_.try_emplace(frame->hd.stream_id);
      session.headers_.is_post = session.headers_.has_grpc_content_type = false;
      session.headers_.authorization.clear();
    }
    return 0;
  }

  static int ReceiveHeader(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                           size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                           void* user_data) {
    Session& session = GetSession(user_data);
    Stream* stream = session.FindStream(frame->hd.stream_id);
    if (stream != nullptr && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      session.ReceiveHeader(*stream, ToText(name, name_size), ToText(value, value_size));
    }
    return 0;
  }

  static int ReceiveFrame(nghttp2_session*, const nghttp2_frame* frame, void* user_data) {
    Session& session = GetSession(user_data);
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type == NGHTTP2_SETTINGS) session.has_settings_ = true;
    if (header.type != NGHTTP2_HEADERS && header.type != NGHTTP2_DATA) return 0;
    Stream* stream = session.FindStream(header.stream_id);
    if (stream == nullptr) return 0;
    if (header.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      session.FinishHeaders(header.stream_id, *stream);
    }
    if ((header.flags & NGHTTP2_FLAG_END_STREAM) != 0)
      session.ReceiveEnd(header.stream_id, *stream);
    return 0;
  }

  static int ReceiveData(nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data,
                         size_t size, void* user_data) {
    Session& session = GetSession(user_data);
    session.GrowWindow(size);
    Stream* stream = session.FindStream(stream_id);
    if (stream == nullptr || stream->is_finished) return 0;
    if (const absl::Status status = session.ReceiveData(stream_id, *stream, ToText(data, size));
        !status.ok()) {
      session.FinishCall(stream_id, status);
    }
    return 0;
  }

  // A client that is still sending to a finished call is told to stop.
  static int FinishSend(nghttp2_session* session, const nghttp2_frame* frame, void* user_data) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.stream_id == GetSession(user_data).http_error_stream_id_) return 0;
    if (header.type == NGHTTP2_HEADERS && (header.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        nghttp2_session_get_stream_remote_close(session, header.stream_id) == 0) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, header.stream_id, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int CloseStream(nghttp2_session*, int32_t stream_id, uint32_t, void* user_data) {
    GetSession(user_data).CloseStream(stream_id);
    return 0;
  }

  static ssize_t ReadOutput(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t size,
                            uint32_t* flags, nghttp2_data_source*, void* user_data) {
    return GetSession(user_data).ReadOutput(stream_id, {buffer, size}, *flags);
  }

  static nghttp2_session* CreateSession(Session* owner) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    LOCKSTEP_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    LOCKSTEP_CHECK(nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, BeginHeaders);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, ReceiveHeader);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, ReceiveFrame);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, ReceiveData);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, FinishSend);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, CloseStream);
    nghttp2_option_set_no_closed_streams(options, 1);
    nghttp2_option_set_stream_reset_rate_limit(options, kMaxResetsPerSecond, kMaxResetsPerSecond);
    nghttp2_session* session = nullptr;
    LOCKSTEP_CHECK(nghttp2_session_server_new2(&session, callbacks, owner, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

Session::Session(std::shared_ptr<const MethodTable> methods, SessionHost& host,
                 MemoryBudget& budget)
    : methods_(std::move(methods)),
      host_(host),
      memory_(budget),
      session_(Callbacks::CreateSession(this), nghttp2_session_del) {
  const std::array<nghttp2_settings_entry, 3> settings = {
      {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreamCount},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kMaxWindowBytes},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
}

Session::~Session() {
  for (const auto& [stream_id, stream] : streams_) {
    if (stream.is_closed != nullptr) *stream.is_closed = true;
  }
}

bool Session::AcceptsInput() const {
  return nghttp2_session_get_outbound_queue_size(session_.get()) < kMaxQueuedFrameCount;
}

absl::Status Session::ReceiveBytes(std::string_view bytes, TimePoint now) {
  receive_time_ = now;
  LOCKSTEP_RETURN_IF_ERROR(filter_.FilterBytes(bytes, [this](std::string_view kept) {
    const ssize_t result = nghttp2_session_mem_recv(
        session_.get(), reinterpret_cast<const uint8_t*>(kept.data()), kept.size());
    return result < 0 ? MakeProtocolError(result) : absl::OkStatus();
  }));
  if (nghttp2_session_want_write(session_.get()) != 0 || IsFinished()) host_.ScheduleWrite();
  return absl::OkStatus();
}

void Session::GrowWindow(size_t received_bytes) {
  if (receive_time_ >= interval_end_) {
    interval_end_ = receive_time_ + kWindowInterval;
    interval_bytes_ = 0;
  }
  interval_bytes_ += received_bytes;
  size_t estimated_bytes = interval_bytes_;
  if (interval_bytes_ > kMaxBurstBytes &&
      receive_time_ < interval_end_ - kWindowInterval + kWindowInterval / kExtrapolationFactor) {
    estimated_bytes = kMaxBurstBytes + kExtrapolationFactor * (interval_bytes_ - kMaxBurstBytes);
  }
  const int32_t window_bytes =
      std::max(nghttp2_session_get_effective_local_window_size(session_.get()),
               static_cast<int32_t>(std::min<size_t>(2 * estimated_bytes, kMaxWindowBytes)));
  // nghttp2 alone returns credit only at half of the window, which can stop the growth. An
  // increment beyond the consumed bytes enlarges the window. Each one costs a frame.
  const int32_t increment_bytes =
      window_bytes - nghttp2_session_get_local_window_size(session_.get());
  if (increment_bytes > window_bytes / 16) {
    nghttp2_submit_window_update(session_.get(), NGHTTP2_FLAG_NONE, 0, increment_bytes);
  }
}

absl::Status Session::TakeOutput(std::string& output, size_t max_bytes) {
  while (output.size() < max_bytes) {
    const uint8_t* data = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_.get(), &data);
    if (size < 0) return MakeProtocolError(size);
    if (size == 0) break;
    output.append(ToText(data, size));
  }
  return absl::OkStatus();
}

void Session::AnnounceShutdown() {
  nghttp2_submit_shutdown_notice(session_.get());
  host_.ScheduleWrite();
}

void Session::RefuseNewCalls() {
  nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_.get()), NGHTTP2_NO_ERROR,
                        nullptr, 0);
  host_.ScheduleWrite();
}

bool Session::IsFinished() const {
  return nghttp2_session_want_read(session_.get()) == 0 &&
         nghttp2_session_want_write(session_.get()) == 0;
}

Session::Stream* Session::FindStream(int32_t stream_id) {
  const auto found = streams_.find(stream_id);
  return found != streams_.end() ? &found->second : nullptr;
}

absl::Status Session::ChargeBytes(const Stream& stream, size_t& part, size_t size_bytes) {
  const size_t public_bytes = public_bytes_ + (stream.method->is_public ? size_bytes - part : 0);
  if (public_bytes >= MemoryReservation::kUnitBytes) {
    return CountRefusal(
        Protocol::kGrpc, RefusalReason::kMemoryLimit,
        absl::ResourceExhaustedError(
            "the connection has too many open or unread health and reflection calls"));
  }
  const size_t total_bytes = charged_bytes_ - part + size_bytes;
  if (absl::Status status = memory_.Resize(total_bytes); !status.ok()) {
    return CountRefusal(Protocol::kGrpc, RefusalReason::kMemoryLimit, std::move(status));
  }
  charged_bytes_ = total_bytes;
  public_bytes_ = public_bytes;
  part = size_bytes;
  return absl::OkStatus();
}

void Session::SendMessage(int32_t stream_id, const google::protobuf::MessageLite& message) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr || stream->is_finished) return;
  const size_t previous_size = stream->output.size();
  AppendMessage(message, stream->output);
  SubmitOutput(stream_id, *stream, previous_size);
}

void Session::SendEncodedMessage(int32_t stream_id, std::string message) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr || stream->is_finished) return;
  const nghttp2_extpri priority = {.urgency = NGHTTP2_EXTPRI_URGENCY_LOW};
  nghttp2_session_change_extpri_stream_priority(session_.get(), stream_id, &priority, 1);
  ChargeBytes(*stream, stream->request_bytes, 0).IgnoreError();
  stream->output = std::move(message);
  SubmitOutput(stream_id, *stream, 0);
}

void Session::SubmitOutput(int32_t stream_id, Stream& stream, size_t previous_size) {
  if (const absl::Status status = ChargeBytes(stream, stream.output_bytes, stream.output.size());
      !status.ok()) {
    stream.output.resize(previous_size);
    stream.output.shrink_to_fit();
    return FinishCall(stream_id,
                      stream.method->is_write ? DescribeDroppedWriteResponse(status) : status);
  }
  if (std::exchange(stream.has_sent_headers, true)) {
    nghttp2_session_resume_data(session_.get(), stream_id);
  } else {
    SubmitHeaders("200", nullptr, [&](const nghttp2_nv* headers, size_t count) {
      const nghttp2_data_provider provider = {.read_callback = Callbacks::ReadOutput};
      nghttp2_submit_response(session_.get(), stream_id, headers, count, &provider);
    });
  }
  host_.ScheduleWrite();
}

void Session::FinishCall(int32_t stream_id, const absl::Status& status,
                         std::string_view http_status) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr || std::exchange(stream->is_finished, true)) return;
  if (absl::IsInvalidArgument(status)) query_surplus_ -= 2;
  if (http_status != "200") {
    const int32_t previous_id = std::exchange(http_error_stream_id_, stream_id);
    if (streams_.contains(previous_id)) {
      nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, previous_id, NGHTTP2_NO_ERROR);
    }
  }
  stream->accepts_input = false;
  if (!stream->input.empty()) std::string().swap(stream->input);
  if (stream->has_sent_headers) {
    stream->status = status;
    nghttp2_session_resume_data(session_.get(), stream_id);
  } else {
    SubmitHeaders(http_status, &status, [&](const nghttp2_nv* headers, size_t count) {
      nghttp2_submit_response(session_.get(), stream_id, headers, count, nullptr);
    });
  }
  host_.ScheduleWrite();
}

ssize_t Session::ReadOutput(int32_t stream_id, std::span<uint8_t> buffer, uint32_t& flags) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  const size_t size = stream->output.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(),
                                          stream->sent_bytes);
  stream->sent_bytes += size;
  if (stream->sent_bytes < stream->output.size()) return static_cast<ssize_t>(size);

  stream->sent_bytes = stream->waiting_tick_count = 0;
  stream->output.clear();
  if (stream->is_finished) {
    flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    SubmitHeaders({}, &stream->status, [&](const nghttp2_nv* headers, size_t count) {
      nghttp2_submit_trailer(session_.get(), stream_id, headers, count);
    });
  } else if (size == 0) {
    return NGHTTP2_ERR_DEFERRED;
  }
  return static_cast<ssize_t>(size);
}

void Session::CloseStream(int32_t stream_id) {
  const auto found = streams_.find(stream_id);
  if (found == streams_.end()) return;
  const Stream& stream = found->second;
  if (stream.is_closed != nullptr) *stream.is_closed = true;
  const size_t size_bytes = stream.fixed_bytes + stream.request_bytes + stream.output_bytes;
  charged_bytes_ -= size_bytes;
  if (size_bytes > 0 && stream.method->is_public) public_bytes_ -= size_bytes;
  memory_.Shrink(charged_bytes_);
  streams_.erase(found);
}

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
  } else if (name == kRetryHeader || name == "grpc-previous-rpc-attempts") {
    stream.is_retry = true;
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
  if (!stream.accepts_input) return CountCardinalityViolation("several");
  // A message that arrives in one chunk is parsed in place.
  std::string buffer = std::exchange(stream.input, {});
  if (!buffer.empty()) chunk = buffer.append(chunk);
  const bool has_one_message = stream.method->kind != MethodKind::kBidirectional;
  while (stream.accepts_input) {
    const auto message = TakeMessage(chunk, stream.method->max_request_bytes);
    if (!message.ok()) return CountBadRequest(Protocol::kGrpc, message.status());
    if (!message->has_value()) break;
    if (has_one_message && !chunk.empty()) return CountCardinalityViolation("several");
    stream.accepts_input = !has_one_message;
    stream.waiting_tick_count = 0;
    const bool ends_buffer = has_one_message && !buffer.empty();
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
                         .traceparent = stream.traceparent,
                         .is_retry = stream.is_retry});
}

void Session::ReceiveEnd(int32_t stream_id, Stream& stream) {
  if (!stream.accepts_input) return;
  absl::Status status;
  if (!stream.input.empty()) {
    status = CountMalformed(absl::InvalidArgumentError("the request message is incomplete"));
  } else if (stream.method->kind != MethodKind::kBidirectional) {
    status = CountCardinalityViolation("none");
  }
  FinishCall(stream_id, status);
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
