#include "tools/ingest/partition_writer.h"

#include <spdlog/spdlog.h>

#include "common/backoff.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::ingest {
namespace {

using namespace std::chrono_literals;

bool IsRefusal(const absl::Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsFailedPrecondition(status);
}

}  // namespace

absl::Status RetryCall(const std::stop_token& stop_token,
                       const std::function<absl::Status()>& attempt) {
  for (Backoff backoff(100ms, 5s);;) {
    absl::Status status = attempt();
    if (status.ok() || absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status))
      return status;
    if (!stop_token.stop_requested()) {
      GetCounter("lockstep_ingest_retries_total", "Failed calls, which are repeated.").Increment();
      spdlog::warn("a call failed, and is repeated: {}", status);
    }
    if (stop_token.stop_requested() || !SleepFor(backoff.TakeDelay(), stop_token))
      return absl::CancelledError("the consumer is stopping");
  }
}

PartitionWriter::PartitionWriter(const client::WriteClientOptions& options, std::string name)
    : client_(options), stop_token_(options.stop_token), name_(std::move(name)) {}

absl::Status PartitionWriter::ReadLastSequence() {
  return RetryCall(stop_token_, [this] {
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response, ValidateRequest({}));
    last_sequence_ = response.last_sequence();
    return absl::OkStatus();
  });
}

absl::StatusOr<bool> PartitionWriter::WriteMessages(std::vector<Message> messages) {
  while (true) {
    const uint64_t expected_sequence = last_sequence_;
    std::erase_if(messages,
                  [&](const Message& message) { return message.sequence <= expected_sequence; });
    if (messages.empty()) return true;
    LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_token_, [&] { return WriteBatch(messages); }));
    // The cluster evicts idle producers, so 0 shows no loss.
    if (last_sequence_ > 0 && last_sequence_ < expected_sequence) return false;
  }
}

// No producer reaches this sequence, so the request changes nothing. With `return_schema`, it still
// fails as a write would.
absl::StatusOr<v1::WriteResponse> PartitionWriter::ValidateRequest(v1::WriteRequest request) {
  request.set_sequence(UINT64_MAX);
  request.set_if_last_sequence(UINT64_MAX);
  request.set_return_schema(true);
  return client_.Write(std::move(request));
}

absl::StatusOr<bool> PartitionWriter::MarkRefusedMessages(std::span<Message> messages) {
  bool has_refusal = false;
  for (Message& message : messages) {
    absl::Status status = ValidateRequest(message.request).status();
    if (IsRefusal(status)) {
      // A cluster without an active version refuses every request with the same code.
      LOCKSTEP_RETURN_IF_ERROR(ValidateRequest({}).status());
      status = ValidateRequest(message.request).status();
    }
    if (status.ok()) continue;
    if (!IsRefusal(status)) return status;
    message = {.sequence = message.sequence, .status = std::move(status)};
    has_refusal = true;
  }
  return has_refusal;
}

absl::Status PartitionWriter::WriteBatch(std::span<Message> messages) {
  v1::WriteRequest request;
  const std::span<Message> batch = messages.first(JoinMessages(messages, request));
  request.set_sequence(batch.back().sequence);
  request.set_if_last_sequence(last_sequence_);
  for (const Message& message : batch) {
    v1::WriteMessage& range = *request.add_messages();
    range.set_sequence(message.sequence);
    range.set_change_count(message.request.changes_size());
  }
  const absl::StatusOr<v1::WriteResponse> response = client_.Write(std::move(request));
  if (IsRefusal(response.status())) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_refusal, MarkRefusedMessages(messages));
    if (has_refusal) return absl::OkStatus();
  }
  LOCKSTEP_RETURN_IF_ERROR(response.status());
  last_sequence_ = response->last_sequence();
  ReportErrors(batch, *response);
  return absl::OkStatus();
}

void PartitionWriter::ReportErrors(std::span<const Message> messages,
                                   const v1::WriteResponse& response) const {
  static auto& message_counter =
      GetCounter("lockstep_ingest_messages_total", "Acknowledged messages, valid or not.");
  static auto& invalid_message_counter =
      GetCounter("lockstep_ingest_invalid_messages_total", "Messages that were skipped.");
  static auto& invalid_change_counter =
      GetCounter("lockstep_ingest_invalid_changes_total", "Skipped changes of other messages.");
  auto error = response.errors().begin();
  uint32_t first_index = 0;
  for (const Message& message : messages) {
    if (message.sequence > last_sequence_) break;
    message_counter.Increment();
    const uint64_t offset = message.sequence - 1;
    if (!message.status.ok()) {
      invalid_message_counter.Increment();
      spdlog::warn("{} offset {}: skipped the message: {}", name_, offset, message.status);
    }
    const uint32_t end_index = first_index + message.request.changes_size();
    for (; error != response.errors().end() && error->index() < end_index; ++error) {
      const uint32_t index = error->index() - first_index;
      const auto cause = message.unreadable_changes.find(index);
      invalid_change_counter.Increment();
      spdlog::warn("{} offset {}: skipped change {}: {}", name_, offset, index,
                   cause == message.unreadable_changes.end() ? error->message() : cause->second);
    }
    first_index = end_index;
  }
}

}  // namespace lockstep::ingest
