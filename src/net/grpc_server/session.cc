#include "net/grpc_server/session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>

#include "net/grpc_server/encoding.h"
#include "net/grpc_server/http2.h"
#include "net/security.h"

namespace lockstep::rpc {
namespace {

// Admission control limits the load. This limit only bounds the memory of a connection.
constexpr uint32_t kMaxStreamCount = 20'000;
constexpr int32_t kWindowBytes = 16 << 20;
constexpr size_t kMaxInputBytes = 2 * kMaxRequestBytes;
constexpr size_t kMaxOutputBytes = 256 << 20;
// nghttp2 closes a connection that cancels over 33 calls a second, as a hedging client does.
constexpr uint64_t kMaxResetsPerSecond = 1'000'000;

// Passes to `submit` the response headers, the trailers for `status`, or both.
template <typename Submit>
void SubmitHeaders(bool is_first, const absl::Status* status, const Submit& submit) {
  std::array<nghttp2_nv, 4> headers{};
  size_t count = 0;
  if (is_first) {
    headers[count++] = MakeHeader(":status", "200");
    headers[count++] = MakeHeader("content-type", "application/grpc");
  }
  std::string code;
  std::string message;
  if (status != nullptr) {
    code = std::to_string(status->raw_code());
    message = EncodeStatusMessage({status->message().data(), status->message().size()});
    headers[count++] = MakeHeader("grpc-status", code);
    if (!message.empty()) headers[count++] = MakeHeader("grpc-message", message);
  }
  submit(headers.data(), count);
}

absl::Status MakeProtocolError(ssize_t code) {
  return absl::InvalidArgumentError(nghttp2_strerror(static_cast<int>(code)));
}

}  // namespace

void Call::SendMessage(const google::protobuf::MessageLite& message) const {
  if (const auto session = session_.lock()) session->SendMessage(stream_id_, message);
}

void Call::FinishCall(const absl::Status& status) const {
  if (const auto session = session_.lock()) session->FinishCall(stream_id_, status);
}

void Call::SendResponse(const google::protobuf::MessageLite& message) const {
  SendMessage(message);
  FinishCall(absl::OkStatus());
}

bool Call::IsOpen() const {
  const auto session = session_.lock();
  return session != nullptr && session->FindStream(stream_id_) != nullptr;
}

absl::Status ParseRequest(const Request& request, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(request.message.data(), static_cast<int>(request.message.size()))) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("the request is not a valid {}", message.GetTypeName()));
}

// The functions that nghttp2 calls. `user_data` is the Session.
struct Session::Callbacks {
  static Session& GetSession(void* user_data) { return *static_cast<Session*>(user_data); }

  static int BeginHeaders(nghttp2_session*, const nghttp2_frame* frame, void* user_data) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      GetSession(user_data).streams_.try_emplace(frame->hd.stream_id);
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
    if (header.type == NGHTTP2_HEADERS) {
      if (const absl::Status status = session.CheckHeaders(*stream); !status.ok()) {
        session.FinishCall(header.stream_id, status);
      }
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
  static int FinishSend(nghttp2_session* session, const nghttp2_frame* frame, void*) {
    const nghttp2_frame_hd& header = frame->hd;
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

Session::Session(std::shared_ptr<const MethodTable> methods, std::function<void()> on_output)
    : methods_(std::move(methods)),
      on_output_(std::move(on_output)),
      session_(Callbacks::CreateSession(this), nghttp2_session_del) {
  const std::array<nghttp2_settings_entry, 3> settings = {
      {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreamCount},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

absl::Status Session::ReceiveBytes(std::string_view bytes, TimePoint now) {
  receive_time_ = now;
  LOCKSTEP_RETURN_IF_ERROR(filter_.FilterBytes(bytes, [this](std::string_view kept) {
    const ssize_t result = nghttp2_session_mem_recv(
        session_.get(), reinterpret_cast<const uint8_t*>(kept.data()), kept.size());
    return result < 0 ? MakeProtocolError(result) : absl::OkStatus();
  }));
  if (nghttp2_session_want_write(session_.get()) != 0 || IsFinished()) on_output_();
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
  on_output_();
}

void Session::RefuseNewCalls() {
  nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_.get()), NGHTTP2_NO_ERROR,
                        nullptr, 0);
  on_output_();
}

bool Session::IsFinished() const {
  return nghttp2_session_want_read(session_.get()) == 0 &&
         nghttp2_session_want_write(session_.get()) == 0;
}

Session::Stream* Session::FindStream(int32_t stream_id) {
  const auto found = streams_.find(stream_id);
  return found != streams_.end() ? &found->second : nullptr;
}

void Session::ReceiveHeader(Stream& stream, std::string_view name, std::string_view value) {
  constexpr size_t kMaxAuthorizationBytes = 8192;
  if (name == ":path") {
    if (const auto found = methods_->find(value); found != methods_->end()) {
      stream.method = &found->second;
    }
  } else if (name == "content-type") {
    stream.has_grpc_content_type = value.starts_with("application/grpc");
  } else if (name == "grpc-timeout") {
    if (const std::optional<Duration> timeout = ParseTimeout(value)) {
      stream.deadline = receive_time_ + *timeout;
    }
  } else if (name == "authorization") {
    stream.authorization = value.substr(0, kMaxAuthorizationBytes);
  }
}

absl::Status Session::CheckHeaders(const Stream& stream) const {
  if (stream.method == nullptr) return absl::UnimplementedError("the router has no such method");
  if (!stream.has_grpc_content_type) {
    return absl::InvalidArgumentError("content-type must be application/grpc");
  }
  if (output_bytes_ > kMaxOutputBytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the client has not read {} bytes of responses", output_bytes_));
  }
  return CheckAuthorization(stream.authorization, stream.method->token);
}

absl::Status Session::ReceiveData(int32_t stream_id, Stream& stream, std::string_view chunk) {
  // A message that arrives in one chunk is parsed in place.
  input_bytes_ -= stream.input.size();
  std::string buffer = std::exchange(stream.input, {});
  if (!buffer.empty()) chunk = buffer.append(chunk);
  while (stream.accepts_input) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<EncodedMessage> message, TakeMessage(chunk));
    if (!message) break;
    std::string decompressed;
    if (message->is_compressed) {
      LOCKSTEP_ASSIGN_OR_RETURN(decompressed, DecompressPayload(message->payload));
    }
    stream.accepts_input = stream.method->is_client_streaming;
    LOCKSTEP_RETURN_IF_ERROR(
        stream.method->handler({Call(weak_from_this(), stream_id),
                                message->is_compressed ? decompressed : message->payload,
                                receive_time_, stream.deadline}));
  }
  if (!stream.accepts_input) return absl::OkStatus();
  if (input_bytes_ + chunk.size() > kMaxInputBytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the incomplete requests of the connection exceed {} bytes", kMaxInputBytes));
  }
  input_bytes_ += chunk.size();
  stream.input = chunk.size() == buffer.size() ? std::move(buffer) : std::string(chunk);
  return absl::OkStatus();
}

void Session::ReceiveEnd(int32_t stream_id, Stream& stream) {
  if (!stream.accepts_input) return;
  FinishCall(stream_id, stream.method->is_client_streaming && stream.input.empty()
                            ? absl::OkStatus()
                            : absl::InvalidArgumentError("the request message is incomplete"));
}

void Session::DiscardInput(Stream& stream) {
  stream.accepts_input = false;
  input_bytes_ -= std::exchange(stream.input, {}).size();
}

void Session::SendMessage(int32_t stream_id, const google::protobuf::MessageLite& message) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr || stream->is_finished) return;
  if (output_bytes_ > kMaxOutputBytes) return FinishCall(stream_id, CheckHeaders(*stream));
  output_bytes_ -= stream->output.size();
  AppendMessage(message, stream->output);
  output_bytes_ += stream->output.size();
  if (std::exchange(stream->has_sent_headers, true)) {
    nghttp2_session_resume_data(session_.get(), stream_id);
  } else {
    SubmitHeaders(true, nullptr, [&](const nghttp2_nv* headers, size_t count) {
      const nghttp2_data_provider provider = {.read_callback = Callbacks::ReadOutput};
      nghttp2_submit_response(session_.get(), stream_id, headers, count, &provider);
    });
  }
  on_output_();
}

void Session::FinishCall(int32_t stream_id, const absl::Status& status) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr || std::exchange(stream->is_finished, true)) return;
  DiscardInput(*stream);
  if (stream->has_sent_headers) {
    stream->status = status;
    nghttp2_session_resume_data(session_.get(), stream_id);
  } else {
    SubmitHeaders(true, &status, [&](const nghttp2_nv* headers, size_t count) {
      nghttp2_submit_response(session_.get(), stream_id, headers, count, nullptr);
    });
  }
  on_output_();
}

ssize_t Session::ReadOutput(int32_t stream_id, std::span<uint8_t> buffer, uint32_t& flags) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  const size_t size = stream->output.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(),
                                          stream->sent_bytes);
  stream->sent_bytes += size;
  if (stream->sent_bytes < stream->output.size()) return static_cast<ssize_t>(size);

  output_bytes_ -= std::exchange(stream->sent_bytes, 0);
  stream->output.clear();
  if (stream->is_finished) {
    flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    SubmitHeaders(false, &stream->status, [&](const nghttp2_nv* headers, size_t count) {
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
  DiscardInput(found->second);
  output_bytes_ -= found->second.output.size();
  streams_.erase(found);
}

}  // namespace lockstep::rpc
