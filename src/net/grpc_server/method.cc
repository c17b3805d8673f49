#include "net/grpc_server/method.h"

#include "net/grpc_server/encoding.h"
#include "net/grpc_server/session.h"
#include "net/listener/refusals.h"
#include "net/parsed_size.h"

namespace lockstep::rpc {
namespace {

// No message of this size takes long to parse, whatever its content.
constexpr size_t kMaxUnscannedBytes = 1024;

absl::Status ParseBytes(std::string_view bytes, google::protobuf::Message& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return absl::OkStatus();
  return CountBadRequest(Protocol::kGrpc,
                         absl::InvalidArgumentError(
                             fmt::format("the request is not a valid {}", message.GetTypeName())));
}

absl::StatusOr<size_t> ScanBytes(std::string_view bytes, const google::protobuf::Message& message) {
  auto size_bytes = EstimateParsedBytes(*message.GetDescriptor(), bytes, kMaxParsedRequestBytes);
  LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(Protocol::kGrpc, size_bytes.status()));
  return size_bytes;
}

}  // namespace

void Call::SendMessage(const google::protobuf::MessageLite& message) const {
  if (const auto session = session_.lock()) session->SendMessage(stream_id_, message);
}

void Call::FinishCall(const absl::Status& status) const {
  if (const auto session = session_.lock()) session->FinishCall(stream_id_, status);
}

void Call::SendResponse(const google::protobuf::MessageLite& message) const {
  if (const auto session = session_.lock()) {
    session->SendMessage(stream_id_, message);
    session->FinishCall(stream_id_, absl::OkStatus());
  }
}

void Call::SendEncodedResponse(absl::StatusOr<std::string> response) const {
  if (const auto session = session_.lock()) {
    if (response.ok()) session->SendEncodedMessage(stream_id_, std::move(*response));
    session->FinishCall(stream_id_, response.status());
  }
}

void Call::DrainConnection() const {
  if (const auto session = session_.lock()) session->RefuseNewCalls();
}

bool Call::IsOpen() const {
  const auto session = session_.lock();
  return session != nullptr && session->FindStream(stream_id_) != nullptr;
}

std::string Call::GetPeerAddress() const {
  const auto session = session_.lock();
  return session != nullptr ? session->host_.GetPeerAddress() : "";
}

std::shared_ptr<const std::atomic<bool>> Call::WatchCancellation() const {
  const auto session = session_.lock();
  Session::Stream* stream = session != nullptr ? session->FindStream(stream_id_) : nullptr;
  if (stream == nullptr) return std::make_shared<std::atomic<bool>>(true);
  if (stream->is_closed == nullptr) stream->is_closed = std::make_shared<std::atomic<bool>>();
  return stream->is_closed;
}

absl::Status Call::ReserveMemory(size_t size_bytes) const {
  const auto session = session_.lock();
  Session::Stream* stream = session != nullptr ? session->FindStream(stream_id_) : nullptr;
  if (stream == nullptr) return absl::OkStatus();
  return session->ChargeBytes(*stream, stream->request_bytes, size_bytes);
}

absl::Status ParseRequest(const Request& request, google::protobuf::Message& message) {
  if (request.message.size() > kMaxUnscannedBytes) {
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, ScanBytes(request.message, message));
    LOCKSTEP_RETURN_IF_ERROR(request.call.ReserveMemory(size_bytes));
  }
  return ParseBytes(request.message, message);
}

DetachedMessage::DetachedMessage(const Request& request)
    : size_bytes_(request.message.size()),
      max_bytes_(request.max_bytes),
      is_compressed_(request.is_compressed),
      buffer_(request.buffer != nullptr ? std::move(*request.buffer)
                                        : std::string(request.message)) {}

absl::StatusOr<size_t> DetachedMessage::ParseMessage(google::protobuf::Message& message,
                                                     MemoryReservation& memory) {
  const auto reserve_memory = [&](size_t size_bytes) {
    return CountRefusal(Protocol::kGrpc, RefusalReason::kMemoryLimit, memory.Resize(size_bytes));
  };
  std::string buffer = std::move(buffer_);
  std::string_view bytes = std::string_view(buffer).substr(buffer.size() - size_bytes_);
  if (is_compressed_) {
    LOCKSTEP_RETURN_IF_ERROR(reserve_memory(max_bytes_));
    absl::StatusOr<std::string> decompressed = DecompressPayload(bytes, max_bytes_);
    LOCKSTEP_RETURN_IF_ERROR(CountBadRequest(Protocol::kGrpc, decompressed.status()));
    bytes = buffer = *std::move(decompressed);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t parsed_bytes, ScanBytes(bytes, message));
  LOCKSTEP_RETURN_IF_ERROR(reserve_memory(bytes.size() + parsed_bytes));
  LOCKSTEP_RETURN_IF_ERROR(ParseBytes(bytes, message));
  memory.Shrink(parsed_bytes);
  return parsed_bytes;
}

}  // namespace lockstep::rpc
