#include "tools/ingest/consumer_group.h"

#include "common/text.h"

namespace lockstep::ingest {

std::string ConsumerGroup::DescribePartition(int32_t partition) const {
  return fmt::format("{} partition {}", options.topic, partition);
}

client::WriteClientOptions ConsumerGroup::MakeWriteOptions(int32_t partition,
                                                           std::stop_token stop_token) const {
  client::WriteClientOptions write_options = options.write_options;
  write_options.producer_id =
      fmt::format("kafka/{}/{}/{}", options.group, options.topic, partition);
  write_options.stop_token = std::move(stop_token);
  return write_options;
}

absl::StatusOr<std::optional<PartitionOwner>> ConsumerGroup::CheckOwner(
    const CommittedOffset& committed) const {
  std::optional<PartitionOwner> owner = ParseOwner(committed.metadata);
  if (!owner || owner->cluster_id == cluster_id) return owner;
  return absl::FailedPreconditionError(fmt::format(
      "group {} belongs to cluster {}, and this is cluster {}; give each cluster its own --group, "
      "or hand this one over with `kafka-consumer-groups.sh --reset-offsets`",
      QuoteText(options.group), QuoteText(owner->cluster_id), QuoteText(cluster_id)));
}

absl::StatusOr<std::map<int32_t, CommittedOffset>> GroupMonitor::CheckOwners() const {
  std::map<int32_t, CommittedOffset> offsets;
  LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_token_, [&] {
    LOCKSTEP_ASSIGN_OR_RETURN(const int32_t partition_count, group_.topic.ReadPartitionCount());
    LOCKSTEP_ASSIGN_OR_RETURN(offsets, group_.topic.ReadCommittedOffsets(0, partition_count));
    return absl::OkStatus();
  }));
  for (const auto& [partition, committed] : offsets) {
    LOCKSTEP_RETURN_IF_ERROR(group_.CheckOwner(committed).status());
  }
  return offsets;
}

absl::Status GroupMonitor::CheckCommittedOffsets() {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto offsets, CheckOwners());
  for (const auto& [partition, committed] : offsets) {
    LOCKSTEP_RETURN_IF_ERROR(CheckProgress(partition, committed.offset));
  }
  return absl::OkStatus();
}

// A cluster that runs on a copy of this one's store has the same id, and a consumer of an earlier
// release commits no owner. An offset is committed only after its acknowledgement, so one that is
// ahead of the cluster shows a restore. If it keeps rising, it is acknowledged elsewhere.
absl::Status GroupMonitor::CheckProgress(int32_t partition, int64_t committed_offset) {
  // The last commit before a restore, and one that was pending then.
  constexpr int kMaxAheadCount = 2;
  Progress& progress = partitions_[partition];
  const int64_t previous_offset = std::exchange(progress.committed_offset, committed_offset);
  if (committed_offset == previous_offset) return absl::OkStatus();
  if (progress.writer == nullptr) {
    progress.writer = std::make_unique<PartitionWriter>(
        group_.MakeWriteOptions(partition, stop_token_), group_.DescribePartition(partition));
  }
  LOCKSTEP_RETURN_IF_ERROR(progress.writer->ReadLastSequence());
  const uint64_t last_sequence = progress.writer->GetLastSequence();
  if (committed_offset < previous_offset) progress.ahead_count = 0;
  progress.ahead_count =
      std::cmp_less(last_sequence, committed_offset) ? progress.ahead_count + 1 : 0;
  if (progress.ahead_count <= kMaxAheadCount) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{}: another cluster consumes in group {}, whose offset rose to {} while this cluster is at "
      "{}; give each cluster its own --group, also one that runs on a copy of the store",
      group_.DescribePartition(partition), QuoteText(group_.options.group), committed_offset,
      last_sequence));
}

}  // namespace lockstep::ingest
