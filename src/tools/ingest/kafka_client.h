// The calls of librdkafka that concern one topic.

#pragma once

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <string>

#include "common/status.h"

namespace lockstep::ingest {

template <auto Destroy>
struct Deleter {
  void operator()(auto* handle) const { Destroy(handle); }
};
using Queue = std::unique_ptr<rd_kafka_queue_t, Deleter<rd_kafka_queue_destroy>>;
using Record = std::unique_ptr<rd_kafka_message_t, Deleter<rd_kafka_message_destroy>>;
using PartitionList = std::unique_ptr<rd_kafka_topic_partition_list_t,
                                      Deleter<rd_kafka_topic_partition_list_destroy>>;

// Every error is UNAVAILABLE. The second function destroys `error`.
absl::Status ConvertError(rd_kafka_resp_err_t code);
absl::Status ConvertError(rd_kafka_error_t* error);

struct CommittedOffset {
  int64_t offset = 0;
  std::string metadata;

  bool operator==(const CommittedOffset&) const = default;
};

// A partition has the offsets from `low` to before `high`.
struct Watermarks {
  int64_t low = 0;
  int64_t high = 0;
};

// Each call returns within a few seconds. Thread-safe.
class TopicClient {
 public:
  // `client` is a consumer with a group, and must outlive this.
  TopicClient(rd_kafka_t* client, std::string topic) : client_(client), topic_(std::move(topic)) {}

  const std::string& GetTopic() const { return topic_; }
  // Empty if the brokers report none. Requires an earlier response from a broker.
  std::string GetClusterId() const;

  // Returns the queue of the partition's records, which the group's poll then omits.
  Queue DetachQueue(int32_t partition) const;
  // Also discards the queued records.
  absl::Status SeekToOffset(int32_t partition, int64_t offset) const;
  absl::StatusOr<Watermarks> ReadWatermarks(int32_t partition) const;

  absl::Status CommitOffset(int32_t partition, const CommittedOffset& committed) const;
  // Of the partitions from `first_partition` to before `end_partition` that have one.
  absl::StatusOr<std::map<int32_t, CommittedOffset>> ReadCommittedOffsets(
      int32_t first_partition, int32_t end_partition) const;
  // 0 if the topic does not exist.
  absl::StatusOr<int32_t> ReadPartitionCount() const;

 private:
  PartitionList MakeList(int32_t partition, int64_t offset) const;

  rd_kafka_t* const client_;
  const std::string topic_;
};

}  // namespace lockstep::ingest
