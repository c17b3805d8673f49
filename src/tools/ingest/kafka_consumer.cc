#include "tools/ingest/kafka_consumer.h"

#include <librdkafka/rdkafka.h>
#include <spdlog/spdlog.h>
#include <syslog.h>

#include <array>
#include <thread>

#include "common/process.h"
#include "common/text.h"
#include "tools/ingest/partition_writer.h"

namespace lockstep::ingest {
namespace {

constexpr int kPollTimeoutMs = 100;
constexpr int kRequestTimeoutMs = 5000;
// A batch ends at either limit. Probes count, since they may differ between messages.
constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kBatchMessageCount = 10'000;

template <auto Destroy>
struct Deleter {
  void operator()(auto* handle) const { Destroy(handle); }
};
using Configuration = std::unique_ptr<rd_kafka_conf_t, Deleter<rd_kafka_conf_destroy>>;
using Client = std::unique_ptr<rd_kafka_t, Deleter<rd_kafka_destroy>>;
using Queue = std::unique_ptr<rd_kafka_queue_t, Deleter<rd_kafka_queue_destroy>>;
using Record = std::unique_ptr<rd_kafka_message_t, Deleter<rd_kafka_message_destroy>>;
using Error = std::unique_ptr<rd_kafka_error_t, Deleter<rd_kafka_error_destroy>>;
using PartitionList = std::unique_ptr<rd_kafka_topic_partition_list_t,
                                      Deleter<rd_kafka_topic_partition_list_destroy>>;
using ErrorText = std::array<char, 512>;

absl::Status ConvertError(rd_kafka_resp_err_t code) {
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("Kafka: {}", rd_kafka_err2str(code)));
}

absl::Status ConvertError(rd_kafka_error_t* error) {
  return ConvertError(rd_kafka_error_code(Error(error).get()));
}

void WriteLogLine(const rd_kafka_t* /*client*/, int level, const char* /*facility*/,
                  const char* text) {
  spdlog::log(level <= LOG_WARNING ? spdlog::level::warn : spdlog::level::info, "Kafka: {}", text);
}

absl::StatusOr<Configuration> MakeConfiguration(const KafkaOptions& options,
                                                const std::string& group) {
  std::map<std::string, std::string> properties = {
      {"bootstrap.servers", options.brokers},
      {"group.id", group},
      // Only acknowledged offsets are stored, and only stored offsets are committed.
      {"enable.auto.commit", "true"},
      {"enable.auto.offset.store", "false"},
      {"auto.offset.reset", "error"}};
  for (const auto& [name, value] : options.properties) {
    if (properties.emplace(name, value).second) continue;
    return absl::InvalidArgumentError(
        fmt::format("--kafka-property cannot set {}, which the consumer sets itself", name));
  }
  // Fetches for a partition stop while its queue holds this much.
  properties.emplace("queued.max.messages.kbytes", "16384");
  properties.emplace("auto.commit.interval.ms", "1000");
  properties.emplace("client.id", "lockstep");
  Configuration configuration(rd_kafka_conf_new());
  for (const auto& [name, value] : properties) {
    if (ErrorText error{}; rd_kafka_conf_set(configuration.get(), name.c_str(), value.c_str(),
                                             error.data(), error.size()) != RD_KAFKA_CONF_OK) {
      return absl::InvalidArgumentError(fmt::format("--kafka-property: {}", error.data()));
    }
  }
  rd_kafka_conf_set_log_cb(configuration.get(), WriteLogLine);
  return configuration;
}

// Moves the messages of one partition from its queue to the cluster, from StartCopying until
// destruction. A blocked write delays neither other partitions nor the group's protocol.
class PartitionWorker {
 public:
  PartitionWorker(rd_kafka_t* client, const KafkaOptions& options, const std::string& group,
                  int32_t partition)
      : client_(client),
        topic_(options.topic),
        partition_(partition),
        name_(fmt::format("{} partition {}", topic_, partition)),
        forward_stop_(options.write_options.stop_token, [this] { stop_source_.request_stop(); }),
        writer_(MakeWriteOptions(options.write_options, group), name_),
        queue_(rd_kafka_queue_get_partition(client, topic_.c_str(), partition)) {
    rd_kafka_queue_forward(queue_.get(), nullptr);
  }
  ~PartitionWorker() { stop_source_.request_stop(); }

  // The group's committed offset counts only if the cluster does not know the partition.
  absl::StatusOr<int64_t> FindStartOffset() {
    LOCKSTEP_RETURN_IF_ERROR(writer_.ReadLastSequence());
    if (writer_.GetLastSequence() > 0) return writer_.GetLastSequence();
    const PartitionList list = MakeList(RD_KAFKA_OFFSET_INVALID);
    LOCKSTEP_RETURN_IF_ERROR(RetryCall(stop_source_.get_token(), [&] {
      LOCKSTEP_RETURN_IF_ERROR(
          ConvertError(rd_kafka_committed(client_, list.get(), kRequestTimeoutMs)));
      return ConvertError(list->elems[0].err);
    }));
    return list->elems[0].offset >= 0 ? list->elems[0].offset : RD_KAFKA_OFFSET_BEGINNING;
  }

  void StartCopying(std::function<void(absl::Status)> on_failure) {
    thread_ = std::jthread([this, on_failure = std::move(on_failure)] {
      SetThreadName("ingest");
      absl::Status status;
      while (status.ok() && !stop_source_.stop_requested()) status = CopyBatch();
      if (!stop_source_.stop_requested()) on_failure(AddContext(status, name_));
    });
  }

 private:
  client::WriteClientOptions MakeWriteOptions(client::WriteClientOptions options,
                                              const std::string& group) const {
    options.producer_id = fmt::format("kafka/{}/{}/{}", group, topic_, partition_);
    options.stop_token = stop_source_.get_token();
    return options;
  }

  PartitionList MakeList(int64_t offset) const {
    PartitionList list(rd_kafka_topic_partition_list_new(1));
    rd_kafka_topic_partition_list_add(list.get(), topic_.c_str(), partition_)->offset = offset;
    return list;
  }

  absl::StatusOr<std::vector<Message>> ReadBatch() {
    std::vector<Message> messages;
    for (size_t size_bytes = 0; size_bytes < kBatchBytes && messages.size() < kBatchMessageCount;) {
      const Record record(
          rd_kafka_consume_queue(queue_.get(), messages.empty() ? kPollTimeoutMs : 0));
      if (record == nullptr) break;
      if (record->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) {
        return absl::DataLossError(fmt::format(
            "the next message is not in the topic, which has expired it or was recreated ({}); "
            "start with a new --group, and roll out a new export",
            rd_kafka_message_errstr(record.get())));
      }
      if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
        spdlog::warn("{}: {}", name_, rd_kafka_message_errstr(record.get()));
        continue;
      }
      const std::string_view text(static_cast<const char*>(record->payload), record->len);
      size_bytes +=
          messages.emplace_back(ParseMessage(record->offset + 1, text)).request.ByteSizeLong();
    }
    return messages;
  }

  absl::Status CopyBatch() {
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<Message> messages, ReadBatch());
    if (messages.empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_written, writer_.WriteMessages(std::move(messages)));
    const PartitionList list = MakeList(writer_.GetLastSequence());
    if (is_written) {
      // It fails once the partition is revoked. The next consumer resumes at the last sequence.
      rd_kafka_offsets_store(client_, list.get());
      return absl::OkStatus();
    }
    spdlog::warn("{}: the cluster was restored; reading again from offset {}", name_,
                 writer_.GetLastSequence());
    LOCKSTEP_RETURN_IF_ERROR(
        ConvertError(rd_kafka_seek_partitions(client_, list.get(), kRequestTimeoutMs)));
    return ConvertError(list->elems[0].err);
  }

  rd_kafka_t* const client_;
  const std::string topic_;
  const int32_t partition_;
  const std::string name_;
  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> forward_stop_;
  PartitionWriter writer_;
  const Queue queue_;
  std::jthread thread_;
};

// Follows the group's assignments on the thread of ConsumeTopic.
class GroupMember {
 public:
  GroupMember(const KafkaOptions& options, std::string group)
      : options_(options), group_(std::move(group)) {}

  absl::Status ConsumeTopic() {
    LOCKSTEP_ASSIGN_OR_RETURN(Configuration configuration, MakeConfiguration(options_, group_));
    rd_kafka_conf_set_opaque(configuration.get(), this);
    rd_kafka_conf_set_rebalance_cb(configuration.get(), HandleRebalance);
    ErrorText error{};
    const Client client(
        rd_kafka_new(RD_KAFKA_CONSUMER, configuration.get(), error.data(), error.size()));
    if (client == nullptr) return absl::InvalidArgumentError(error.data());
    // The client owns it now.
    std::ignore = configuration.release();
    rd_kafka_poll_set_consumer(client.get());
    const PartitionList topics(rd_kafka_topic_partition_list_new(1));
    rd_kafka_topic_partition_list_add(topics.get(), options_.topic.c_str(), RD_KAFKA_PARTITION_UA);
    RecordFailure(ConvertError(rd_kafka_subscribe(client.get(), topics.get())));
    spdlog::info("consuming topic {} in group {}", options_.topic, group_);
    while (GetFailure().ok() && !options_.write_options.stop_token.stop_requested()) {
      const Record event(rd_kafka_consumer_poll(client.get(), kPollTimeoutMs));
      if (event != nullptr) spdlog::warn("Kafka: {}", rd_kafka_message_errstr(event.get()));
      if (rd_kafka_fatal_error(client.get(), error.data(), error.size()) != 0)
        RecordFailure(absl::InternalError(fmt::format("Kafka: {}", error.data())));
    }
    workers_.clear();
    is_closing_ = true;
    rd_kafka_consumer_close(client.get());
    return GetFailure();
  }

 private:
  static void HandleRebalance(rd_kafka_t* client, rd_kafka_resp_err_t event,
                              rd_kafka_topic_partition_list_t* list, void* opaque) {
    GroupMember& member = *static_cast<GroupMember*>(opaque);
    const bool is_incremental =
        std::string_view(rd_kafka_rebalance_protocol(client)) == "COOPERATIVE";
    const std::span entries(list->elems, list->cnt);
    if (event != RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS) {
      for (const auto& entry : entries) member.workers_.erase(entry.partition);
      const absl::Status status = is_incremental
                                      ? ConvertError(rd_kafka_incremental_unassign(client, list))
                                      : ConvertError(rd_kafka_assign(client, nullptr));
      if (!status.ok()) spdlog::warn("cannot release the partitions: {}", status);
      return;
    }
    if (absl::Status status = member.StartWorkers(client, entries); !status.ok()) {
      // librdkafka needs an assignment to end the rebalance.
      member.RecordFailure(status);
      while (list->cnt > 0) rd_kafka_topic_partition_list_del_by_idx(list, list->cnt - 1);
    }
    member.RecordFailure(is_incremental ? ConvertError(rd_kafka_incremental_assign(client, list))
                                        : ConvertError(rd_kafka_assign(client, list)));
  }

  // Sets the offsets of `entries`.
  absl::Status StartWorkers(rd_kafka_t* client, std::span<rd_kafka_topic_partition_t> entries) {
    if (is_closing_) return absl::CancelledError("the consumer is stopping");
    for (rd_kafka_topic_partition_t& entry : entries) {
      auto worker = std::make_unique<PartitionWorker>(client, options_, group_, entry.partition);
      LOCKSTEP_ASSIGN_OR_RETURN(entry.offset, worker->FindStartOffset());
      spdlog::info("{} partition {}: assigned, from {}", options_.topic, entry.partition,
                   entry.offset < 0 ? "its beginning" : fmt::format("offset {}", entry.offset));
      worker->StartCopying(std::bind_front(&GroupMember::RecordFailure, this));
      workers_[entry.partition] = std::move(worker);
    }
    return absl::OkStatus();
  }

  void RecordFailure(const absl::Status& status) {
    const absl::MutexLock lock(&mutex_);
    if (!absl::IsCancelled(status)) failure_.Update(status);
  }

  absl::Status GetFailure() const {
    const absl::MutexLock lock(&mutex_);
    return failure_;
  }

  const KafkaOptions& options_;
  const std::string group_;
  mutable absl::Mutex mutex_;
  absl::Status failure_ ABSL_GUARDED_BY(mutex_);
  bool is_closing_ = false;
  std::map<int32_t, std::unique_ptr<PartitionWorker>> workers_;
};

}  // namespace

absl::Status RunKafkaConsumer(const KafkaOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(MakeConfiguration(options, options.group).status());
  client::WriteClient client(options.write_options);
  std::string group = options.group;
  const absl::Status status = RetryCall(options.write_options.stop_token, [&] {
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::CatalogSchema schema, client.GetSchema());
    // Two clusters in one group would each get only some partitions.
    if (group.empty()) group = "lockstep-" + schema.cluster_id();
    return absl::OkStatus();
  });
  if (!status.ok()) return absl::IsCancelled(status) ? absl::OkStatus() : status;
  // With the prefix and the partition, they form a producer id of at most 128 bytes.
  constexpr size_t kMaxNameBytes = 110;
  if (group.size() + options.topic.size() > kMaxNameBytes) {
    return absl::InvalidArgumentError(
        fmt::format("--group {} and --topic have {} bytes together, and the limit is {}",
                    QuoteText(group), group.size() + options.topic.size(), kMaxNameBytes));
  }
  return GroupMember(options, group).ConsumeTopic();
}

}  // namespace lockstep::ingest
