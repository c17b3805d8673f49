#include "tools/ingest/partition_worker.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::ingest {
namespace {

using namespace std::chrono_literals;

constexpr int kPollTimeoutMs = 100;
// A batch ends at either limit. Probes count, since they may differ between messages.
constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kBatchMessageCount = 10'000;
constexpr Duration kCommitInterval = 1s;
// An idle partition reads its sequence this often, to detect a restore.
constexpr Duration kSequenceInterval = 5s;
// A fetch fails at a recreated topic only until that has reached the offset. After this long
// without a read, fetches may have been suspended, so the identity is verified again.
constexpr Duration kMaxReadInterval = 2s;

std::optional<std::string_view> GetText(const void* data, size_t size_bytes) {
  if (data == nullptr) return std::nullopt;
  return std::string_view(static_cast<const char*>(data), size_bytes);
}

uint64_t DigestRecord(const rd_kafka_message_t& record) {
  return DigestText(fmt::format("{} {} {}", rd_kafka_message_timestamp(&record, nullptr),
                                DigestText(GetText(record.key, record.key_len).value_or("")),
                                DigestText(GetText(record.payload, record.len).value_or(""))));
}

// OUT_OF_RANGE if the partition seems to lack the offset, and DATA_LOSS for a corrupt record.
absl::Status ConvertRecordError(const rd_kafka_message_t& record) {
  const char* const text = rd_kafka_message_errstr(&record);
  switch (record.err) {
    case RD_KAFKA_RESP_ERR__PARTITION_EOF:
    case RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET:
      return absl::OutOfRangeError(text);
    case RD_KAFKA_RESP_ERR__BAD_MSG:
    case RD_KAFKA_RESP_ERR__BAD_COMPRESSION:
    case RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED:
    case RD_KAFKA_RESP_ERR_INVALID_MSG:
      return absl::DataLossError(text);
    default:
      return absl::UnavailableError(text);
  }
}

absl::Status MakeLossError(std::string_view cause) {
  return absl::DataLossError(
      fmt::format("{}; start with a new --group, and roll out a new export", cause));
}

}  // namespace

PartitionWorker::PartitionWorker(const ConsumerGroup& group, int32_t partition)
    : group_(group),
      partition_(partition),
      name_(group.DescribePartition(partition)),
      forward_stop_(group.options.write_options.stop_token, [this] { RequestStop(); }),
      writer_(group.MakeWriteOptions(partition, stop_source_.get_token()), name_),
      queue_(group.topic.DetachQueue(partition)),
      error_backoff_(100ms, 5s) {}

absl::StatusOr<int64_t> PartitionWorker::FindStartOffset() {
  LOCKSTEP_RETURN_IF_ERROR(writer_.ReadLastSequence());
  is_interrupted_ = false;
  Watermarks watermarks;
  LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_source_.get_token(), [&] {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto offsets,
                              group_.topic.ReadCommittedOffsets(partition_, partition_ + 1));
    committed_ = offsets.empty() ? std::nullopt : std::optional(offsets.begin()->second);
    LOCKSTEP_ASSIGN_OR_RETURN(watermarks, group_.topic.ReadWatermarks(partition_));
    return absl::OkStatus();
  }));
  read_time_ = sequence_time_ = Clock::now();

  const auto last_sequence = static_cast<int64_t>(writer_.GetLastSequence());
  const CommittedOffset committed = committed_.value_or(CommittedOffset{watermarks.low});
  LOCKSTEP_ASSIGN_OR_RETURN(const auto owner, group_.CheckOwner(committed));
  owner_ =
      owner.value_or(PartitionOwner{group_.cluster_id, last_sequence > 0 ? -1 : committed.offset});
  next_offset_ = last_sequence > 0 ? last_sequence : owner_.first_offset;
  if (next_offset_ < 0) {
    return absl::DataLossError(fmt::format(
        "the cluster has lost all messages that it had applied, up to offset {}, and the first one "
        "is unknown; set the offset to resume at with `kafka-consumer-groups.sh --reset-offsets`",
        committed.offset));
  }

  const TopicIdentity current = {.kafka_cluster_digest = DigestText(group_.topic.GetClusterId())};
  identity_ = ParseIdentity(writer_.GetProducerState()).value_or(current);
  is_verified_ = identity_.record_offset < watermarks.low;
  if (!is_verified_) return identity_.record_offset;
  if (identity_.kafka_cluster_digest != current.kafka_cluster_digest) {
    return MakeLossError(fmt::format("offset {} belongs to another Kafka cluster", next_offset_));
  }
  return next_offset_;
}

void PartitionWorker::StartCopying(std::function<void(absl::Status)> on_failure) {
  thread_ = std::jthread([this, on_failure = std::move(on_failure)] {
    SetThreadName("ingest");
    absl::Status status;
    while (status.ok() && !stop_source_.stop_requested()) status = CopyBatch();
    if (!stop_source_.stop_requested()) return on_failure(AddContext(status, name_));
    // It fails if the partition was lost. The next consumer resumes at the last sequence.
    if (is_verified_) CommitOffset().IgnoreError();
  });
}

absl::Status PartitionWorker::CopyBatch() {
  LOCKSTEP_ASSIGN_OR_RETURN(Batch batch, ReadBatch());
  const TimePoint now = Clock::now();
  if (now - std::exchange(read_time_, now) > kMaxReadInterval) is_interrupted_ = true;
  if (!batch.messages.empty()) {
    is_refetching_ = is_interrupted_ && !is_refetching_;
    if (is_refetching_) return Rewind();
  }

  const bool has_owner = committed_ && committed_->metadata == FormatOwner(owner_);
  if (is_verified_ && !has_owner) {
    // After a restore, only this shows where the cluster started, so it precedes the first write.
    LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_source_.get_token(), [&] { return CommitOffset(); }));
  } else if (is_verified_ && now - commit_time_ >= kCommitInterval) {
    if (const absl::Status status = CommitOffset(); !status.ok()) {
      spdlog::warn("{}: cannot commit the offset: {}", name_, status);
    }
  }

  const uint64_t previous_sequence = writer_.GetLastSequence();
  bool has_lost_messages = false;
  if (!batch.messages.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_written,
                              writer_.WriteMessages(std::move(batch.messages)));
    has_lost_messages = !is_written;
    sequence_time_ = now;
    error_backoff_.Reset();
  } else if (now - sequence_time_ >= kSequenceInterval) {
    LOCKSTEP_RETURN_IF_ERROR(writer_.ReadLastSequence());
    has_lost_messages = writer_.GetLastSequence() < previous_sequence;
    sequence_time_ = now;
  }
  if (!has_lost_messages) return batch.error.ok() ? batch.error : HandleReadError(batch.error);
  LOCKSTEP_RETURN_IF_ERROR(Rewind());
  spdlog::warn("{}: the cluster was restored; reading again from offset {}", name_, next_offset_);
  return absl::OkStatus();
}

absl::StatusOr<PartitionWorker::Batch> PartitionWorker::ReadBatch() {
  Batch batch;
  std::vector<Message>& messages = batch.messages;
  for (size_t size_bytes = 0; size_bytes < kBatchBytes && messages.size() < kBatchMessageCount;) {
    const Record record(
        rd_kafka_consume_queue(queue_.get(), messages.empty() ? kPollTimeoutMs : 0));
    if (record == nullptr) break;
    const bool is_end = record->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
    if (is_end ? record->offset < next_offset_ : record->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
      batch.error = ConvertRecordError(*record);
      break;
    }
    const auto digest = is_end ? std::nullopt : std::optional(DigestRecord(*record));
    if (!is_verified_) LOCKSTEP_RETURN_IF_ERROR(VerifyIdentity(record->offset, digest));
    const int64_t end_offset = is_end ? record->offset : record->offset + 1;
    if (end_offset <= next_offset_) continue;
    next_offset_ = end_offset;
    // The offsets between the last record and the end are those of transactions' markers and of
    // aborted records. Passing them keeps their expiry from looking like that of a message.
    Message& message = messages.emplace_back(Message{.is_record = false});
    if (digest) {
      message = ParseMessage(GetText(record->key, record->key_len),
                             GetText(record->payload, record->len));
      message.may_wait = !MaySkipOffset(record->offset);
      identity_.record_offset = record->offset;
      identity_.record_digest = *digest;
    }
    message.sequence = end_offset;
    message.producer_state = FormatIdentity(identity_);
    size_bytes += message.request.ByteSizeLong();
  }
  return batch;
}

absl::Status PartitionWorker::VerifyIdentity(int64_t offset, std::optional<uint64_t> digest) {
  const uint64_t kafka_cluster_digest = DigestText(group_.topic.GetClusterId());
  const bool is_same_cluster = kafka_cluster_digest == identity_.kafka_cluster_digest;
  // Compaction may have removed the record. The deletion of a topic also deletes its offsets.
  is_verified_ = offset == identity_.record_offset ? digest == identity_.record_digest
                                                   : is_same_cluster && committed_.has_value();
  if (!is_verified_) {
    return MakeLossError(fmt::format(
        "offset {} does not hold the message that the cluster has applied, so the topic "
        "was recreated or truncated{}",
        identity_.record_offset, is_same_cluster ? "" : ", or is in another Kafka cluster"));
  }
  identity_.kafka_cluster_digest = kafka_cluster_digest;
  return absl::OkStatus();
}

absl::Status PartitionWorker::SkipOffset(absl::Status cause) {
  identity_.record_offset = -1;
  std::vector<Message> messages = {{.sequence = static_cast<uint64_t>(next_offset_) + 1,
                                    .producer_state = FormatIdentity(identity_),
                                    .status = std::move(cause)}};
  return writer_.WriteMessages(std::move(messages)).status();
}

// A failed query of offsets, or a leader that is catching up, gives the same error as an expiry.
absl::Status PartitionWorker::HandleAbsentOffset(const absl::Status& error) {
  Watermarks watermarks;
  LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_source_.get_token(), [&] {
    LOCKSTEP_ASSIGN_OR_RETURN(watermarks, group_.topic.ReadWatermarks(partition_));
    return absl::OkStatus();
  }));
  // Another consumer may have taken the partition over, and passed the offset.
  LOCKSTEP_RETURN_IF_ERROR(writer_.ReadLastSequence());
  next_offset_ = std::max(next_offset_, static_cast<int64_t>(writer_.GetLastSequence()));
  for (; next_offset_ < watermarks.low && MaySkipOffset(next_offset_); ++next_offset_) {
    LOCKSTEP_RETURN_IF_ERROR(SkipOffset(absl::NotFoundError("it has expired")));
  }
  if (next_offset_ >= watermarks.low && next_offset_ <= watermarks.high) {
    return absl::AbortedError(error.message());
  }
  return MakeLossError(fmt::format(
      "the next message is not in the topic, which has expired it or was recreated: its offset is "
      "{}, and the partition begins at {} and ends at {}",
      next_offset_, watermarks.low, watermarks.high));
}

// librdkafka continues after a batch that it cannot decode, so the worker must return to it.
absl::Status PartitionWorker::HandleReadError(const absl::Status& error) {
  if (absl::IsOutOfRange(error)) return HandleAbsentOffset(error);
  if (absl::IsDataLoss(error) && MaySkipOffset(next_offset_)) {
    LOCKSTEP_RETURN_IF_ERROR(SkipOffset(error));
    return Rewind();
  }
  GetCounter("lockstep_ingest_fetch_errors_total", "Failed fetches, such as of corrupt records.")
      .Increment();
  spdlog::warn("{} offset {}: cannot read the message, and fetches it again: {}", name_,
               next_offset_, std::string(error.message()));
  SleepFor(error_backoff_.TakeDelay(), stop_source_.get_token());
  return Rewind();
}

absl::Status PartitionWorker::Rewind() {
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t offset, FindStartOffset());
  const absl::Status status = group_.topic.SeekToOffset(partition_, offset);
  return status.ok() ? status : absl::AbortedError(status.message());
}

absl::Status PartitionWorker::CommitOffset() {
  const auto last_sequence = static_cast<int64_t>(writer_.GetLastSequence());
  CommittedOffset committed = {last_sequence > 0 ? last_sequence : owner_.first_offset,
                               FormatOwner(owner_)};
  if (committed == committed_ || committed.offset < 0) return absl::OkStatus();
  const absl::Status status = group_.topic.CommitOffset(partition_, committed);
  commit_time_ = Clock::now();
  if (status.ok()) committed_ = std::move(committed);
  return status;
}

}  // namespace lockstep::ingest
