#pragma once

#include <map>
#include <string>

#include "tools/ingest/kafka_client.h"
#include "tools/ingest/kafka_consumer.h"
#include "tools/ingest/offset_metadata.h"
#include "tools/ingest/partition_writer.h"

namespace lockstep::ingest {

// What the threads of one member of the group share. Thread-safe.
struct ConsumerGroup {
  // Its `group` is not empty.
  const KafkaOptions& options;
  // Of the Lockstep cluster.
  const std::string cluster_id;
  const TopicClient topic;

  std::string DescribePartition(int32_t partition) const;
  client::WriteClientOptions MakeWriteOptions(int32_t partition, std::stop_token stop_token) const;
  // Returns nothing if no cluster has committed the offset, and fails if another cluster has.
  absl::StatusOr<std::optional<PartitionOwner>> CheckOwner(const CommittedOffset& committed) const;
};

// Detects another cluster's consumers in the group, which take partitions from this cluster.
// Not thread-safe.
class GroupMonitor {
 public:
  GroupMonitor(const ConsumerGroup& group, std::stop_token stop_token)
      : group_(group), stop_token_(std::move(stop_token)) {}

  // Both also fail as RetryCall does. The first returns the group's committed offsets, and the
  // second, which includes it, needs periodic calls.
  absl::StatusOr<std::map<int32_t, CommittedOffset>> CheckOwners() const;
  absl::Status CheckCommittedOffsets();

 private:
  struct Progress {
    int64_t committed_offset = 0;
    // How many rising offsets in a row were ahead of the cluster.
    int ahead_count = 0;
    std::unique_ptr<PartitionWriter> writer;
  };

  absl::Status CheckProgress(int32_t partition, int64_t committed_offset);

  const ConsumerGroup& group_;
  const std::stop_token stop_token_;
  std::map<int32_t, Progress> partitions_;
};

}  // namespace lockstep::ingest
