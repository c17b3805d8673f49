#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "common/backoff.h"
#include "tools/ingest/consumer_group.h"

namespace lockstep::ingest {

// Moves the messages of one partition from its queue to the cluster, from StartCopying until
// destruction. A blocked write delays neither other partitions nor the group's protocol.
// Only ReportInterruption and RequestStop are thread-safe.
class PartitionWorker {
 public:
  PartitionWorker(const ConsumerGroup& group, int32_t partition);
  ~PartitionWorker() { RequestStop(); }

  // Returns the offset from which the partition must be fetched. It is that of the last consumed
  // record if Kafka may still have it, so that the worker can compare the two.
  absl::StatusOr<int64_t> FindStartOffset();
  int64_t GetNextOffset() const { return next_offset_; }

  // ABORTED means that librdkafka has stopped fetching, so that the partition must be assigned
  // anew.
  void StartCopying(std::function<void(absl::Status)> on_failure);
  // A connection to Kafka has failed, and the topic may have been replaced meanwhile.
  void ReportInterruption() { is_interrupted_ = true; }
  void RequestStop() { stop_source_.request_stop(); }

 private:
  struct Batch {
    std::vector<Message> messages;
    // The error that follows the messages in the queue.
    absl::Status error;
  };

  absl::Status CopyBatch();
  absl::StatusOr<Batch> ReadBatch();
  // `digest` is that of the record at `offset`, or unset at the partition's end.
  absl::Status VerifyIdentity(int64_t offset, std::optional<uint64_t> digest);
  bool MaySkipOffset(int64_t offset) const {
    return group_.options.skipped_offsets.contains({partition_, offset});
  }
  // Passes `next_offset_` without its message.
  absl::Status SkipOffset(absl::Status cause);
  absl::Status HandleAbsentOffset(const absl::Status& error);
  absl::Status HandleReadError(const absl::Status& error);
  absl::Status Rewind();
  absl::Status CommitOffset();

  const ConsumerGroup& group_;
  const int32_t partition_;
  const std::string name_;
  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> forward_stop_;
  PartitionWriter writer_;
  const Queue queue_;

  // After the last record that was read.
  int64_t next_offset_ = 0;
  // As of that record.
  TopicIdentity identity_;
  // False until the fetched records have confirmed the stored identity.
  bool is_verified_ = false;
  // The next batch was fetched again after an interruption. It is written even after a further one,
  // so that frequent interruptions cannot stop the partition.
  bool is_refetching_ = false;
  std::atomic<bool> is_interrupted_ = false;
  PartitionOwner owner_;
  // Kafka's, as far as this worker knows.
  std::optional<CommittedOffset> committed_;
  TimePoint read_time_;
  TimePoint commit_time_;
  TimePoint sequence_time_;
  Backoff error_backoff_;
  std::jthread thread_;
};

}  // namespace lockstep::ingest
