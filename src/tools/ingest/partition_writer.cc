#include "tools/ingest/partition_writer.h"

#include <spdlog/spdlog.h>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/match.h"
#include "common/backoff.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::ingest {
namespace {

using namespace std::chrono_literals;

bool IsRefusal(const absl::Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsFailedPrecondition(status);
}

// `space create` admits the vectors of a space that has neither probes nor --unverified.
bool NeedsSpaceCreation(const absl::Status& refusal) {
  return absl::IsFailedPrecondition(refusal) &&
         absl::StrContains(refusal.message(), "takes no written vectors");
}

bool HasSchemaMismatch(const Message& message) { return !message.schema_mismatch.empty(); }

// Returns for each of `messages` the errors of their joined request, by the index in the message.
std::vector<std::map<uint32_t, const v1::ChangeError*>> SplitErrors(
    std::span<const Message> messages, const v1::WriteResponse& response) {
  std::map<uint32_t, const v1::ChangeError*> joined_errors;
  for (const v1::ChangeError& error : response.errors()) joined_errors[error.index()] = &error;
  std::vector<std::map<uint32_t, const v1::ChangeError*>> errors;
  uint32_t joined_index = 0;
  for (const Message& message : messages) {
    errors.emplace_back();
    for (const uint32_t index : ListSentChanges(message)) {
      const auto error = joined_errors.find(joined_index++);
      if (error != joined_errors.end()) errors.back()[index] = error->second;
    }
  }
  return errors;
}

// Returns whether `message` must wait for a change of the schema. Nothing of it is skipped until
// then, because that change may also end its other errors.
bool MarkErrors(const std::map<uint32_t, const v1::ChangeError*>& errors, Message& message) {
  std::map<uint32_t, std::string> causes;
  for (const auto& [index, error] : errors) {
    if (message.may_wait && error->kind() == v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH) continue;
    causes[index] = error->message();
  }
  std::map<uint32_t, std::string> earlier_causes = message.skipped_changes;
  SkipChanges(causes, message);
  message.schema_mismatch.clear();
  for (const auto& [index, error] : errors) {
    if (message.skipped_changes.contains(index)) continue;
    message.schema_mismatch = fmt::format("change {}: {}", index, error->message());
    message.skipped_changes = std::move(earlier_causes);
    return true;
  }
  return false;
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
    producer_state_ = response.producer_state();
    return absl::OkStatus();
  });
}

absl::StatusOr<bool> PartitionWriter::WriteMessages(std::vector<Message> messages) {
  static auto& waiting_gauge = GetGauge("lockstep_ingest_waiting_partitions",
                                        "Partitions whose next message does not fit the schema.");
  while (true) {
    const uint64_t expected_sequence = last_sequence_;
    std::erase_if(messages,
                  [&](const Message& message) { return message.sequence <= expected_sequence; });
    if (messages.empty()) return true;
    bool is_waiting = false;
    const auto set_waiting = [&](bool value) {
      if (std::exchange(is_waiting, value) != value) waiting_gauge.Increment(value ? 1 : -1);
    };
    const absl::Cleanup end_waiting = [&] { set_waiting(false); };
    LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_token_, [&] {
      absl::Status status = WriteBatch(messages);
      set_waiting(HasSchemaMismatch(messages.front()));
      return status;
    }));
    if (last_sequence_ < expected_sequence) return false;
  }
}

// No producer reaches this sequence, so the request changes nothing. With `return_schema`, it still
// fails as a write would.
absl::StatusOr<v1::WriteResponse> PartitionWriter::ValidateRequest(v1::WriteRequest request) {
  request.set_sequence(UINT64_MAX);
  request.set_if_last_sequence(UINT64_MAX);
  request.set_return_schema(true);
  // The leader validates a request with `messages` by the rules for a stream.
  v1::WriteMessage& range = *request.add_messages();
  range.set_sequence(UINT64_MAX);
  range.set_change_count(request.changes_size());
  return client_.Write(std::move(request));
}

absl::StatusOr<bool> PartitionWriter::MarkRefusedChanges(std::span<Message> messages) {
  v1::WriteRequest request;
  JoinMessages(messages, request);
  const absl::StatusOr<v1::WriteResponse> response = ValidateRequest(std::move(request));
  if (IsRefusal(response.status())) return MarkRefusedMessages(messages);
  LOCKSTEP_RETURN_IF_ERROR(response.status());
  const auto errors = SplitErrors(messages, *response);
  for (size_t i = 0; i < messages.size(); ++i) {
    // The later messages are validated with the schema that ends the wait.
    if (MarkErrors(errors[i], messages[i])) break;
  }
  return !response->errors().empty();
}

absl::StatusOr<bool> PartitionWriter::MarkRefusedMessages(std::span<Message> messages) {
  bool has_refusal = false;
  for (Message& message : messages) {
    v1::WriteRequest request;
    JoinMessages({&message, 1}, request);
    absl::StatusOr<v1::WriteResponse> response = ValidateRequest(request);
    if (IsRefusal(response.status())) {
      // A cluster without an active version refuses every request with the same code.
      LOCKSTEP_RETURN_IF_ERROR(ValidateRequest({}).status());
      response = ValidateRequest(request);
    }
    if (response.ok()) {
      if (MarkErrors(SplitErrors({&message, 1}, *response).front(), message)) return true;
      has_refusal |= !response->errors().empty();
      continue;
    }
    absl::Status status = response.status();
    if (!IsRefusal(status)) return status;
    if (message.may_wait && NeedsSpaceCreation(status)) {
      message.schema_mismatch = std::string(status.message());
      return true;
    }
    message = {.sequence = message.sequence,
               .producer_state = message.producer_state,
               .status = std::move(status)};
    has_refusal = true;
  }
  return has_refusal;
}

// The request is all or nothing, so the cluster drops no change that the consumer has not chosen to
// skip, even if its schema changes between a validation and the write.
absl::Status PartitionWriter::WriteBatch(std::span<Message> messages) {
  const size_t valid_count = std::ranges::find_if(messages, HasSchemaMismatch) - messages.begin();
  v1::WriteRequest request;
  const std::span<Message> batch =
      messages.first(JoinMessages(messages.first(std::max<size_t>(valid_count, 1)), request));
  request.set_sequence(batch.back().sequence);
  request.set_producer_state(batch.back().producer_state);
  request.set_if_last_sequence(last_sequence_);
  request.set_all_or_nothing(true);
  for (const Message& message : batch) {
    v1::WriteMessage& range = *request.add_messages();
    range.set_sequence(message.sequence);
    range.set_change_count(message.request.changes_size() - message.skipped_changes.size());
  }
  const absl::StatusOr<v1::WriteResponse> response = client_.Write(std::move(request));
  if (IsRefusal(response.status())) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_cause, MarkRefusedChanges(batch));
    if (HasSchemaMismatch(batch.front())) {
      return absl::FailedPreconditionError(fmt::format(
          "{} offset {}: waiting, because {}; to pass the message instead, restart the consumers "
          "with --skip-offset PARTITION:OFFSET",
          name_, batch.front().sequence - 1, batch.front().schema_mismatch));
    }
    if (has_cause) return absl::OkStatus();
  }
  LOCKSTEP_RETURN_IF_ERROR(response.status());
  last_sequence_ = response->last_sequence();
  producer_state_ = response->producer_state();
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
  const auto errors = SplitErrors(messages, response);
  for (size_t i = 0; i < messages.size() && messages[i].sequence <= last_sequence_; ++i) {
    const Message& message = messages[i];
    if (message.is_record) message_counter.Increment();
    const uint64_t offset = message.sequence - 1;
    if (!message.status.ok()) {
      invalid_message_counter.Increment();
      spdlog::warn("{} offset {}: skipped the message: {}", name_, offset, message.status);
    }
    std::map<uint32_t, std::string> causes = message.skipped_changes;
    for (const auto& [index, error] : errors[i]) causes[index] = error->message();
    for (const auto& [index, cause] : causes) {
      invalid_change_counter.Increment();
      spdlog::warn("{} offset {}: skipped change {}: {}", name_, offset, index, cause);
    }
  }
}

}  // namespace lockstep::ingest
