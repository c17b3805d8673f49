#pragma once

#include <string>
#include <vector>

#include "client/write_client.h"
#include "tools/ingest/message_batch.h"

namespace lockstep::ingest {

// Repeats `attempt`, with a warning, until it succeeds, its token is refused, or `stop_token` is
// stopped, which gives CANCELLED.
absl::Status RetryCall(const std::stop_token& stop_token,
                       const std::function<absl::Status()>& attempt);

// Applies each message of one partition once, also beside another writer of that partition, and
// reports the invalid ones. It waits at a message that a change of the cluster's schema may make
// valid. Calls fail as RetryCall does. Not thread-safe.
// See journal/kafka-ingest.md.
class PartitionWriter {
 public:
  // `options.producer_id` identifies the partition, and `name` is for the log.
  PartitionWriter(const client::WriteClientOptions& options, std::string name);

  absl::Status ReadLastSequence();
  // That of the cluster's last response. It is 0 if the cluster does not know the producer.
  uint64_t GetLastSequence() const { return last_sequence_; }
  const std::string& GetProducerState() const { return producer_state_; }

  // Writes those of `messages` that are above the last sequence. Returns false, without writing the
  // rest, if the cluster has lost earlier messages: the caller then resumes at the last sequence.
  absl::StatusOr<bool> WriteMessages(std::vector<Message> messages);

 private:
  absl::StatusOr<v1::WriteResponse> ValidateRequest(v1::WriteRequest request);
  // Each records in `messages` why the cluster refuses them, and returns whether it found a cause.
  // The first finds the errors of changes, and the second those of whole messages.
  absl::StatusOr<bool> MarkRefusedChanges(std::span<Message> messages);
  absl::StatusOr<bool> MarkRefusedMessages(std::span<Message> messages);
  absl::Status WriteBatch(std::span<Message> messages);
  void ReportErrors(std::span<const Message> messages, const v1::WriteResponse& response) const;

  client::WriteClient client_;
  const std::stop_token stop_token_;
  const std::string name_;
  uint64_t last_sequence_ = 0;
  std::string producer_state_;
};

}  // namespace lockstep::ingest
