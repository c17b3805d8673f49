#include "client/client_session.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "absl/container/inlined_vector.h"
#include "net/grpc_server/encoding.h"
#include "net/grpc_server/http2.h"

namespace lockstep::client {
namespace {

using absl::StatusCode;
using rpc::MakeHeader;
using rpc::ToText;

// The client reads all input at once, so flow control would only add round trips.
constexpr int32_t kWindowBytes = 1 << 30;
// The largest message that protobuf parses.
constexpr size_t kMaxResponseBytes = INT32_MAX;

// Returns -1 unless `text` starts with a number.
int ParseInteger(std::string_view text, int base = 10) {
  int value = -1;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

StatusCode ParseStatusCode(std::string_view text) {
  const int value = ParseInteger(text);
  return value >= 0 && value <= static_cast<int>(StatusCode::kUnauthenticated)
             ? static_cast<StatusCode>(value)
             : StatusCode::kUnknown;
}

// Reverses the percent-encoding of the grpc-message header.
std::string DecodeStatusMessage(std::string_view text) {
  std::string message;
  while (!text.empty()) {
    const int byte = text[0] == '%' && text.size() >= 3 ? ParseInteger(text.substr(1, 2), 16) : -1;
    message += byte >= 0 ? static_cast<char>(byte) : text[0];
    text.remove_prefix(byte >= 0 ? 3 : 1);
  }
  return message;
}

// The grpc-timeout header has at most 8 digits.
std::string FormatTimeout(Duration timeout) {
  const int64_t microseconds =
      std::max<int64_t>(1, std::chrono::ceil<std::chrono::microseconds>(timeout).count());
  if (microseconds < 100'000'000) return fmt::format("{}u", microseconds);
  return fmt::format("{}S", std::chrono::ceil<std::chrono::seconds>(timeout).count());
}

// gRPC's mapping for a response without grpc-status, such as a proxy sends.
StatusCode GetCodeOfHttpStatus(int http_status) {
  switch (http_status) {
    case 400:
      return StatusCode::kInternal;
    case 401:
      return StatusCode::kUnauthenticated;
    case 403:
      return StatusCode::kPermissionDenied;
    case 404:
      return StatusCode::kUnimplemented;
    case 429:
    case 502:
    case 503:
    case 504:
      return StatusCode::kUnavailable;
    default:
      return StatusCode::kUnknown;
  }
}

absl::Status MakeResetError(uint32_t error_code) {
  StatusCode code = StatusCode::kInternal;
  if (error_code == NGHTTP2_REFUSED_STREAM) code = StatusCode::kUnavailable;
  if (error_code == NGHTTP2_CANCEL) code = StatusCode::kCancelled;
  if (error_code == NGHTTP2_ENHANCE_YOUR_CALM) code = StatusCode::kResourceExhausted;
  return {code, fmt::format("the stream was reset with {}", nghttp2_http2_strerror(error_code))};
}

absl::Status MakeSessionError(ssize_t code) {
  return absl::UnavailableError(
      fmt::format("HTTP/2: {}", nghttp2_strerror(static_cast<int>(code))));
}

// The client offers no compression, so a valid body is one uncompressed message.
absl::StatusOr<std::string> RemoveMessagePrefix(std::string body) {
  if (body.size() < rpc::kMessagePrefixBytes || body[0] != 0 ||
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&body[1])) !=
          body.size() - rpc::kMessagePrefixBytes) {
    return absl::InternalError(
        fmt::format("the response of {} bytes is not one uncompressed message", body.size()));
  }
  body.erase(0, rpc::kMessagePrefixBytes);
  return body;
}

}  // namespace

// The functions that nghttp2 calls. `owner` is the ClientSession.
struct ClientSession::Callbacks {
  static ClientSession& GetOwner(void* owner) { return *static_cast<ClientSession*>(owner); }

  static int ReceiveHeader(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name_bytes,
                           size_t name_size, const uint8_t* value_bytes, size_t value_size, uint8_t,
                           void* owner) {
    Stream* stream = GetOwner(owner).FindStream(frame->hd.stream_id);
    if (stream == nullptr) return 0;
    const std::string_view name = ToText(name_bytes, name_size);
    const std::string_view value = ToText(value_bytes, value_size);
    if (name == ":status") stream->http_status = ParseInteger(value);
    if (name == "grpc-status") stream->code = ParseStatusCode(value);
    if (name == "grpc-message") stream->error_message = DecodeStatusMessage(value);
    return 0;
  }

  static int ReceiveData(nghttp2_session* session, uint8_t, int32_t stream_id, const uint8_t* data,
                         size_t size, void* owner) {
    Stream* stream = GetOwner(owner).FindStream(stream_id);
    if (stream == nullptr) return 0;
    if (stream->response.append(ToText(data, size)).size() > kMaxResponseBytes) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
      GetOwner(owner).FinishStream(
          stream_id,
          absl::InternalError(fmt::format("the response exceeds {} bytes", kMaxResponseBytes)));
    }
    return 0;
  }

  static int ReceiveFrame(nghttp2_session*, const nghttp2_frame* frame, void* owner) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type == NGHTTP2_SETTINGS) GetOwner(owner).is_established_ = true;
    if ((header.type == NGHTTP2_HEADERS || header.type == NGHTTP2_DATA) &&
        (header.flags & NGHTTP2_FLAG_END_STREAM) != 0) {
      GetOwner(owner).ReceiveEnd(header.stream_id);
    }
    return 0;
  }

  static int CloseStream(nghttp2_session*, int32_t stream_id, uint32_t error_code, void* owner) {
    if (GetOwner(owner).FindStream(stream_id) != nullptr) {
      GetOwner(owner).FinishStream(stream_id, MakeResetError(error_code));
    }
    return 0;
  }

  static ssize_t ReadBody(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t capacity,
                          uint32_t* flags, nghttp2_data_source*, void* owner) {
    Stream* stream = GetOwner(owner).FindStream(stream_id);
    if (stream == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const std::string& body = *stream->request.body;
    const size_t size = body.copy(reinterpret_cast<char*>(buffer), capacity, stream->sent_bytes);
    stream->sent_bytes += size;
    if (stream->sent_bytes == body.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static nghttp2_session* CreateSession(ClientSession* owner) {
    nghttp2_session_callbacks* callbacks = nullptr;
    LOCKSTEP_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, ReceiveHeader);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, ReceiveData);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, ReceiveFrame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, CloseStream);
    nghttp2_session* session = nullptr;
    LOCKSTEP_CHECK(nghttp2_session_client_new(&session, callbacks, owner) == 0);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

ClientSession::ClientSession(SessionOptions options)
    : options_(std::move(options)),
      authorization_("Bearer " + options_.token),
      session_(Callbacks::CreateSession(this), nghttp2_session_del) {
  const std::array<nghttp2_settings_entry, 3> settings = {
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

void ClientSession::StartRequest(const UnaryRequest& request, TimePoint now) {
  const std::string timeout = FormatTimeout(request.deadline - now);
  nghttp2_nv timeout_header = MakeHeader("grpc-timeout", timeout);
  // Its values differ, and would evict the constant headers from the compression table.
  timeout_header.flags = NGHTTP2_NV_FLAG_NO_INDEX;
  absl::InlinedVector<nghttp2_nv, 9> headers = {
      MakeHeader(":method", "POST"),
      MakeHeader(":scheme", options_.uses_tls ? "https" : "http"),
      MakeHeader(":path", request.method),
      MakeHeader(":authority", options_.authority),
      MakeHeader("content-type", "application/grpc"),
      MakeHeader("te", "trailers"),
      timeout_header};
  if (!options_.token.empty()) headers.push_back(MakeHeader("authorization", authorization_));
  if (request.is_retry) headers.push_back(MakeHeader(rpc::kRetryHeader, "1"));
  const nghttp2_data_provider provider = {.read_callback = Callbacks::ReadBody};
  const int32_t stream_id = nghttp2_submit_request(session_.get(), nullptr, headers.data(),
                                                   headers.size(), &provider, nullptr);
  if (stream_id < 0) return results_.push_back({request.id, MakeSessionError(stream_id)});
  streams_[stream_id].request = request;
  stream_ids_by_request_[request.id] = stream_id;
}

void ClientSession::CancelRequest(uint64_t id) {
  const auto entry = stream_ids_by_request_.extract(id);
  if (entry.empty()) return;
  streams_.erase(entry.mapped());
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, entry.mapped(), NGHTTP2_CANCEL);
}

void ClientSession::FailAllRequests(const absl::Status& status) {
  for (const auto& [id, stream_id] : stream_ids_by_request_) results_.push_back({id, status});
  stream_ids_by_request_.clear();
  streams_.clear();
}

void ClientSession::SendPing() { nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, nullptr); }

absl::Status ClientSession::ReceiveBytes(std::string_view bytes) {
  const ssize_t result = nghttp2_session_mem_recv(
      session_.get(), reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return result < 0 ? MakeSessionError(result) : absl::OkStatus();
}

absl::Status ClientSession::TakeOutput(std::string& output) {
  const uint8_t* data = nullptr;
  while (const ssize_t size = nghttp2_session_mem_send(session_.get(), &data)) {
    if (size < 0) return MakeSessionError(size);
    output.append(ToText(data, size));
  }
  if (nghttp2_session_want_read(session_.get()) != 0 || !output.empty()) return absl::OkStatus();
  return absl::UnavailableError("the HTTP/2 session ended, or the server does not speak HTTP/2");
}

bool ClientSession::AcceptsRequests() const {
  return nghttp2_session_check_request_allowed(session_.get()) != 0;
}

bool ClientSession::HasOutput() const {
  return nghttp2_session_want_write(session_.get()) != 0 ||
         nghttp2_session_want_read(session_.get()) == 0;
}

ClientSession::Stream* ClientSession::FindStream(int32_t stream_id) {
  const auto entry = streams_.find(stream_id);
  return entry == streams_.end() ? nullptr : &entry->second;
}

void ClientSession::FinishStream(int32_t stream_id, absl::StatusOr<std::string> payload) {
  const auto entry = streams_.extract(stream_id);
  if (entry.empty()) return;
  stream_ids_by_request_.erase(entry.mapped().request.id);
  results_.push_back({entry.mapped().request.id, std::move(payload)});
}

void ClientSession::ReceiveEnd(int32_t stream_id) {
  Stream* stream = FindStream(stream_id);
  if (stream == nullptr) return;
  if (!stream->code) {
    stream->code = GetCodeOfHttpStatus(stream->http_status);
    stream->error_message =
        fmt::format("the response has HTTP status {} and no grpc-status", stream->http_status);
  }
  if (stream->code == StatusCode::kOk) {
    return FinishStream(stream_id, RemoveMessagePrefix(std::move(stream->response)));
  }
  FinishStream(stream_id, absl::Status(*stream->code, stream->error_message));
}

}  // namespace lockstep::client
