#include "client/write_client.h"

#include "absl/random/random.h"
#include "common/backoff.h"
#include "common/process.h"
#include "net/call_outcome.h"
#include "net/grpc.h"

namespace lockstep::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = 1 << 20;
// Each change of leader loses the parts that were sent, and one upload may outlast the timeout.
constexpr int kMinUploadCount = 3;
// Ends a call to a router that is cut off from the leader.
constexpr uint32_t kLeaderTimeoutMs = 1000;
// Ends a call to a paused or unreachable router.
constexpr KeepaliveOptions kKeepalive = {.interval_ms = 1000, .timeout_ms = 2000};

uint64_t DrawRandomId() { return absl::Uniform<uint64_t>(absl::BitGen()); }

}  // namespace

WriteClient::WriteClient(WriteClientOptions options)
    : options_(std::move(options)),
      router_index_(DrawRandomId() % options_.router_addresses.size()) {
  if (options_.producer_id.empty()) {
    options_.producer_id = fmt::format("{:016x}{:016x}", DrawRandomId(), DrawRandomId());
    last_sequence_ = 0;
  }
  for (const std::string& address : options_.router_addresses) {
    stubs_.push_back(
        v1::WriteService::NewStub(CreateChannel(address, options_.security, {}, kKeepalive)));
  }
}

absl::StatusOr<v1::WriteResponse> WriteClient::Write(v1::WriteRequest request) {
  const absl::MutexLock lock(&mutex_);
  request.set_producer_id(options_.producer_id);
  bool may_be_applied = false;
  const bool chooses_sequence = request.sequence() == 0;
  if (chooses_sequence) {
    if (!last_sequence_) {
      v1::WriteRequest empty_request;
      empty_request.set_producer_id(options_.producer_id);
      LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response,
                                SendRequest(empty_request, may_be_applied));
      last_sequence_ = response.last_sequence();
    }
    request.set_sequence(*last_sequence_ + 1);
  }
  // A failed write may have used its sequence.
  if (last_sequence_) last_sequence_ = std::max(*last_sequence_, request.sequence());
  absl::StatusOr<v1::WriteResponse> response = UploadRequest(request, may_be_applied);
  const absl::Status& status = response.status();
  if (!status.ok() && may_be_applied) {
    const bool is_transient = absl::IsAborted(status) || absl::IsResourceExhausted(status);
    return absl::Status(
        is_transient ? absl::StatusCode::kUnavailable : status.code(),
        fmt::format("the write was not acknowledged, and may have been applied; last attempt: {}",
                    std::string(status.message())));
  }
  if (status.ok() && response->skipped() && chooses_sequence && !request.has_if_last_sequence()) {
    last_sequence_ = response->last_sequence();
    // A router may have resent the write, and the log may lack the digest of the first attempt.
    return absl::Status(
        response->last_sequence() == request.sequence() ? absl::StatusCode::kUnavailable
                                                        : absl::StatusCode::kFailedPrecondition,
        fmt::format("the write was not acknowledged, and may have been applied: producer {:?} has "
                    "reached sequence {}, and the log does not show whether an earlier attempt or "
                    "another process used sequence {}",
                    options_.producer_id, response->last_sequence(), request.sequence()));
  }
  return response;
}

absl::StatusOr<v1::WriteResponse> WriteClient::UploadRequest(v1::WriteRequest& request,
                                                             bool& may_be_applied) {
  if (request.ByteSizeLong() <= kPartBytes) return SendRequest(request, may_be_applied);
  const TimePoint deadline = Clock::now() + options_.timeout;
  Backoff backoff(10ms, 500ms);
  for (int upload_count = 1;; ++upload_count) {
    absl::StatusOr<v1::WriteResponse> response = SendParts(request, may_be_applied);
    if (!absl::IsAborted(response.status()) ||
        (upload_count >= kMinUploadCount && Clock::now() >= deadline) ||
        !SleepFor(backoff.TakeDelay(), options_.stop_token)) {
      return response;
    }
  }
}

absl::StatusOr<v1::CatalogSchema> WriteClient::GetSchema() {
  v1::WriteRequest request;
  request.set_producer_id(options_.producer_id);
  request.set_return_schema(true);
  const absl::MutexLock lock(&mutex_);
  bool may_be_applied = false;
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response, SendRequest(request, may_be_applied));
  return response.schema();
}

uint64_t WriteClient::GetRetryCount() const {
  const absl::MutexLock lock(&mutex_);
  return retry_count_;
}

absl::StatusOr<v1::WriteResponse> WriteClient::SendParts(v1::WriteRequest& request,
                                                         bool& may_be_applied) {
  google::protobuf::RepeatedPtrField<v1::Change> changes;
  changes.Swap(request.mutable_changes());
  v1::WriteRequest last_part = request;
  changes.Swap(request.mutable_changes());
  v1::WriteRequest part;
  part.set_producer_id(request.producer_id());
  part.mutable_part()->set_write_id(DrawRandomId());
  size_t size_bytes = 0;
  for (const v1::Change& change : request.changes()) {
    if (size_bytes >= kPartBytes) {
      LOCKSTEP_RETURN_IF_ERROR(SendRequest(part, may_be_applied).status());
      part.clear_changes();
      part.mutable_part()->set_index(part.part().index() + 1);
      size_bytes = 0;
    }
    *part.add_changes() = change;
    size_bytes += change.ByteSizeLong();
  }
  last_part.MergeFrom(part);
  last_part.mutable_part()->set_is_last(true);
  return SendRequest(last_part, may_be_applied);
}

absl::StatusOr<v1::WriteResponse> WriteClient::SendRequest(v1::WriteRequest& request,
                                                           bool& may_be_applied) {
  if (stubs_.size() > 1) request.set_leader_timeout_ms(kLeaderTimeoutMs);
  const TimePoint deadline = Clock::now() + options_.timeout;
  for (Backoff backoff(10ms, 500ms);; ++retry_count_) {
    grpc::ClientContext context;
    PrepareCall(context, deadline - Clock::now(), options_.security.write_token);
    const std::stop_callback cancel_call(options_.stop_token, [&] { context.TryCancel(); });
    v1::WriteResponse response;
    absl::Status status =
        FromGrpcStatus(stubs_[router_index_]->Write(&context, request, &response));
    if (status.ok()) return response;
    const bool is_unanswered = IsUnanswered(status);
    // Only a request with a sequence applies changes.
    may_be_applied |= request.sequence() > 0 && is_unanswered;
    // A refusal for overload does not tell the outcome of an earlier attempt.
    if (!is_unanswered && !(may_be_applied && absl::IsResourceExhausted(status))) return status;
    router_index_ = (router_index_ + 1) % stubs_.size();
    const Duration delay = backoff.TakeDelay();
    if (Clock::now() + delay >= deadline || !SleepFor(delay, options_.stop_token)) {
      return absl::UnavailableError(status.message());
    }
  }
}

}  // namespace lockstep::client
