#include "net/grpc_server/session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>

#include "net/grpc_server/http2.h"
#include "net/listener/refusals.h"

namespace lockstep::rpc {
namespace {

// Admission control limits the load. The memory budget bounds the open streams too.
constexpr uint32_t kMaxStreamCount = 20'000;
constexpr int32_t kWindowBytes = 16 << 20;
// A client that does not read its responses is not read either.
constexpr size_t kMaxQueuedFrameCount = 4096;
// nghttp2 closes a connection that cancels over 33 calls a second, as a hedging client does.
constexpr uint64_t kMaxResetsPerSecond = 1'000'000;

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
    Stream* stream = session.FindStream(stream_id);
    if (stream == nullptr || !stream->accepts_input) return 0;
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
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes);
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
    return FinishCall(stream_id, status);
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

}  // namespace lockstep::rpc
