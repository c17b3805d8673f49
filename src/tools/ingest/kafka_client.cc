#include "tools/ingest/kafka_client.h"

#include <fmt/format.h>

#include <cstring>
#include <span>

namespace lockstep::ingest {
namespace {

constexpr int kRequestTimeoutMs = 5000;

using Error = std::unique_ptr<rd_kafka_error_t, Deleter<rd_kafka_error_destroy>>;
using Event = std::unique_ptr<rd_kafka_event_t, Deleter<rd_kafka_event_destroy>>;
using Metadata = std::unique_ptr<const rd_kafka_metadata_t, Deleter<rd_kafka_metadata_destroy>>;
using Topic = std::unique_ptr<rd_kafka_topic_t, Deleter<rd_kafka_topic_destroy>>;

}  // namespace

absl::Status ConvertError(rd_kafka_resp_err_t code) {
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("Kafka: {}", rd_kafka_err2str(code)));
}

absl::Status ConvertError(rd_kafka_error_t* error) {
  return ConvertError(rd_kafka_error_code(Error(error).get()));
}

std::string TopicClient::GetClusterId() const {
  char* const text = rd_kafka_clusterid(client_, /*timeout_ms=*/0);
  if (text == nullptr) return {};
  std::string cluster_id = text;
  rd_kafka_mem_free(client_, text);
  return cluster_id;
}

Queue TopicClient::DetachQueue(int32_t partition) const {
  Queue queue(rd_kafka_queue_get_partition(client_, topic_.c_str(), partition));
  rd_kafka_queue_forward(queue.get(), nullptr);
  return queue;
}

absl::Status TopicClient::SeekToOffset(int32_t partition, int64_t offset) const {
  const PartitionList list = MakeList(partition, offset);
  LOCKSTEP_RETURN_IF_ERROR(
      ConvertError(rd_kafka_seek_partitions(client_, list.get(), kRequestTimeoutMs)));
  return ConvertError(list->elems[0].err);
}

absl::StatusOr<Watermarks> TopicClient::ReadWatermarks(int32_t partition) const {
  Watermarks watermarks;
  LOCKSTEP_RETURN_IF_ERROR(ConvertError(rd_kafka_query_watermark_offsets(
      client_, topic_.c_str(), partition, &watermarks.low, &watermarks.high, kRequestTimeoutMs)));
  return watermarks;
}

// rd_kafka_offsets_store of librdkafka 2.0 drops the metadata, and rd_kafka_commit has no timeout.
absl::Status TopicClient::CommitOffset(int32_t partition, const CommittedOffset& committed) const {
  const PartitionList list = MakeList(partition, committed.offset);
  // The list frees it.
  list->elems[0].metadata = strdup(committed.metadata.c_str());
  list->elems[0].metadata_size = committed.metadata.size();
  const Queue results(rd_kafka_queue_new(client_));
  LOCKSTEP_RETURN_IF_ERROR(
      ConvertError(rd_kafka_commit_queue(client_, list.get(), results.get(), nullptr, nullptr)));
  const Event result(rd_kafka_queue_poll(results.get(), kRequestTimeoutMs));
  return ConvertError(result ? rd_kafka_event_error(result.get()) : RD_KAFKA_RESP_ERR__TIMED_OUT);
}

absl::StatusOr<std::map<int32_t, CommittedOffset>> TopicClient::ReadCommittedOffsets(
    int32_t first_partition, int32_t end_partition) const {
  std::map<int32_t, CommittedOffset> offsets;
  if (first_partition == end_partition) return offsets;
  const PartitionList list(rd_kafka_topic_partition_list_new(end_partition - first_partition));
  rd_kafka_topic_partition_list_add_range(list.get(), topic_.c_str(), first_partition,
                                          end_partition - 1);
  LOCKSTEP_RETURN_IF_ERROR(
      ConvertError(rd_kafka_committed(client_, list.get(), kRequestTimeoutMs)));
  for (const rd_kafka_topic_partition_t& entry : std::span(list->elems, list->cnt)) {
    LOCKSTEP_RETURN_IF_ERROR(ConvertError(entry.err));
    if (entry.offset < 0) continue;
    offsets[entry.partition] = {entry.offset,
                                {static_cast<const char*>(entry.metadata), entry.metadata_size}};
  }
  return offsets;
}

absl::StatusOr<int32_t> TopicClient::ReadPartitionCount() const {
  const Topic topic(rd_kafka_topic_new(client_, topic_.c_str(), nullptr));
  if (topic == nullptr) return ConvertError(rd_kafka_last_error());
  const rd_kafka_metadata_t* response = nullptr;
  LOCKSTEP_RETURN_IF_ERROR(ConvertError(
      rd_kafka_metadata(client_, /*all_topics=*/0, topic.get(), &response, kRequestTimeoutMs)));
  const Metadata metadata(response);
  return metadata->topic_cnt == 0 ? 0 : metadata->topics[0].partition_cnt;
}

PartitionList TopicClient::MakeList(int32_t partition, int64_t offset) const {
  PartitionList list(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(list.get(), topic_.c_str(), partition)->offset = offset;
  return list;
}

}  // namespace lockstep::ingest
