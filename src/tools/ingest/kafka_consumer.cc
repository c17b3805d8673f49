#include "tools/ingest/kafka_consumer.h"

#include <spdlog/spdlog.h>
#include <syslog.h>

#include <array>
#include <thread>

#include "absl/strings/match.h"
#include "common/process.h"
#include "common/text.h"
#include "tools/ingest/partition_worker.h"

namespace lockstep::ingest {
namespace {

using namespace std::chrono_literals;

constexpr int kPollTimeoutMs = 100;
constexpr Duration kGroupCheckInterval = 5s;
constexpr Duration kRejoinDelay = 1s;

using Configuration = std::unique_ptr<rd_kafka_conf_t, Deleter<rd_kafka_conf_destroy>>;
using Client = std::unique_ptr<rd_kafka_t, Deleter<rd_kafka_destroy>>;
using ErrorText = std::array<char, 512>;

void WriteLogLine(const rd_kafka_t* /*client*/, int level, const char* /*facility*/,
                  const char* text) {
  spdlog::log(level <= LOG_WARNING ? spdlog::level::warn : spdlog::level::info, "Kafka: {}", text);
}

absl::StatusOr<Configuration> MakeConfiguration(const KafkaOptions& options) {
  std::map<std::string, std::string> properties = {{"bootstrap.servers", options.brokers},
                                                   {"group.id", options.group},
                                                   // The workers commit the acknowledged offsets.
                                                   {"enable.auto.commit", "false"},
                                                   {"enable.auto.offset.store", "false"},
                                                   {"enable.partition.eof", "true"},
                                                   {"auto.offset.reset", "error"}};
  for (const auto& [name, value] : options.properties) {
    if (properties.emplace(name, value).second) continue;
    return absl::InvalidArgumentError(
        fmt::format("--kafka-property cannot set {}, which the consumer sets itself", name));
  }
  // Fetches for a partition stop while its queue holds this much.
  properties.emplace("queued.max.messages.kbytes", "16384");
  // A broker does not verify the batches that it serves.
  properties.emplace("check.crcs", "true");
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

// Follows the group's assignments on the thread of ConsumeTopic.
class GroupMember {
 public:
  GroupMember(const KafkaOptions& options, std::string cluster_id)
      : options_(options), cluster_id_(std::move(cluster_id)) {}

  // After ABORTED, a new member can continue.
  absl::Status ConsumeTopic() {
    LOCKSTEP_ASSIGN_OR_RETURN(Configuration configuration, MakeConfiguration(options_));
    rd_kafka_conf_set_opaque(configuration.get(), this);
    rd_kafka_conf_set_rebalance_cb(configuration.get(), HandleRebalance);
    rd_kafka_conf_set_error_cb(configuration.get(), HandleError);
    ErrorText error{};
    Client client(rd_kafka_new(RD_KAFKA_CONSUMER, configuration.get(), error.data(), error.size()));
    if (client == nullptr) return absl::InvalidArgumentError(error.data());
    // The client owns it now.
    std::ignore = configuration.release();
    rd_kafka_poll_set_consumer(client.get());
    const ConsumerGroup group = {options_, cluster_id_, {client.get(), options_.topic}};
    group_ = &group;
    // Joining another cluster's group would interrupt its consumers.
    RecordFailure(GroupMonitor(group, options_.write_options.stop_token).CheckOwners().status());
    if (ShouldContinue()) PollGroup(client.get());
    for (const auto& [partition, worker] : workers_) worker->RequestStop();
    workers_.clear();
    is_closing_ = true;
    rd_kafka_consumer_close(client.get());
    if (MayLackAssignorState()) {
      // The process exits next, and the client's threads must not use the logger then.
      rd_kafka_set_log_level(client.release(), LOG_EMERG);
    }
    return GetFailure();
  }

 private:
  bool ShouldContinue() const {
    return GetFailure().ok() && !options_.write_options.stop_token.stop_requested();
  }

  // The cooperative assignor of librdkafka before 2.3 gets its state with the first assignment, and
  // rd_kafka_destroy asserts that it has one from the JoinGroup response on.
  bool MayLackAssignorState() const {
    const auto strategy = options_.properties.find("partition.assignment.strategy");
    return !was_assigned_ && strategy != options_.properties.end() &&
           absl::StrContains(strategy->second, "cooperative");
  }

  void PollGroup(rd_kafka_t* client) {
    const PartitionList topics(rd_kafka_topic_partition_list_new(1));
    rd_kafka_topic_partition_list_add(topics.get(), options_.topic.c_str(), RD_KAFKA_PARTITION_UA);
    RecordFailure(ConvertError(rd_kafka_subscribe(client, topics.get())));
    spdlog::info("consuming topic {} in group {}", options_.topic, options_.group);
    const std::jthread monitor_thread([this](const std::stop_token& stop_token) {
      SetThreadName("ingest-monitor");
      GroupMonitor monitor(*group_, stop_token);
      while (SleepFor(kGroupCheckInterval, stop_token)) {
        RecordFailure(monitor.CheckCommittedOffsets());
      }
    });
    while (ShouldContinue()) {
      const Record event(rd_kafka_consumer_poll(client, kPollTimeoutMs));
      if (event != nullptr)
        HandleError(client, event->err, rd_kafka_message_errstr(event.get()), this);
      if (ErrorText error{}; rd_kafka_fatal_error(client, error.data(), error.size()) != 0)
        RecordFailure(absl::InternalError(fmt::format("Kafka: {}", error.data())));
    }
  }

  static void HandleError(rd_kafka_t* /*client*/, int /*code*/, const char* text, void* opaque) {
    spdlog::warn("Kafka: {}", text);
    for (const auto& [partition, worker] : static_cast<GroupMember*>(opaque)->workers_) {
      worker->ReportInterruption();
    }
  }

  static void HandleRebalance(rd_kafka_t* client, rd_kafka_resp_err_t event,
                              rd_kafka_topic_partition_list_t* list, void* opaque) {
    GroupMember& member = *static_cast<GroupMember*>(opaque);
    const bool is_incremental =
        std::string_view(rd_kafka_rebalance_protocol(client)) == "COOPERATIVE";
    const std::span entries(list->elems, list->cnt);
    if (event != RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS) {
      for (const auto& entry : entries) {
        const auto worker = member.workers_.find(entry.partition);
        if (worker != member.workers_.end()) worker->second->RequestStop();
      }
      for (const auto& entry : entries) member.workers_.erase(entry.partition);
      const absl::Status status = is_incremental
                                      ? ConvertError(rd_kafka_incremental_unassign(client, list))
                                      : ConvertError(rd_kafka_assign(client, nullptr));
      if (!status.ok()) spdlog::warn("cannot release the partitions: {}", status);
      return;
    }
    member.was_assigned_ = true;
    if (absl::Status status = member.StartWorkers(entries); !status.ok()) {
      // librdkafka needs an assignment to end the rebalance.
      member.RecordFailure(status);
      while (list->cnt > 0) rd_kafka_topic_partition_list_del_by_idx(list, list->cnt - 1);
    }
    member.RecordFailure(is_incremental ? ConvertError(rd_kafka_incremental_assign(client, list))
                                        : ConvertError(rd_kafka_assign(client, list)));
  }

  // Sets the offsets of `entries`.
  absl::Status StartWorkers(std::span<rd_kafka_topic_partition_t> entries) {
    if (is_closing_) return absl::CancelledError("the consumer is stopping");
    for (rd_kafka_topic_partition_t& entry : entries) {
      const std::string name = group_->DescribePartition(entry.partition);
      auto worker = std::make_unique<PartitionWorker>(*group_, entry.partition);
      const absl::StatusOr<int64_t> offset = worker->FindStartOffset();
      LOCKSTEP_RETURN_IF_ERROR(AddContext(offset.status(), name));
      entry.offset = *offset;
      spdlog::info("{}: assigned, from offset {}", name, worker->GetNextOffset());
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
  const std::string cluster_id_;
  // Valid during ConsumeTopic.
  const ConsumerGroup* group_ = nullptr;
  mutable absl::Mutex mutex_;
  absl::Status failure_ ABSL_GUARDED_BY(mutex_);
  bool was_assigned_ = false;
  bool is_closing_ = false;
  std::map<int32_t, std::unique_ptr<PartitionWorker>> workers_;
};

}  // namespace

absl::Status RunKafkaConsumer(KafkaOptions options) {
  LOCKSTEP_RETURN_IF_ERROR(MakeConfiguration(options).status());
  client::WriteClient client(options.write_options);
  std::string cluster_id;
  const absl::Status status = RetryCall(options.write_options.stop_token, [&] {
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::CatalogSchema schema, client.GetSchema());
    cluster_id = schema.cluster_id();
    return absl::OkStatus();
  });
  if (!status.ok()) return absl::IsCancelled(status) ? absl::OkStatus() : status;
  std::string& group = options.group;
  // Two clusters in one group would each get only some partitions.
  if (group.empty()) group = "lockstep-" + cluster_id;
  // With the prefix and the partition, they form a producer id of at most 128 bytes.
  constexpr size_t kMaxNameBytes = 110;
  if (group.size() + options.topic.size() > kMaxNameBytes) {
    return absl::InvalidArgumentError(
        fmt::format("--group {} and --topic have {} bytes together, and the limit is {}",
                    QuoteText(group), group.size() + options.topic.size(), kMaxNameBytes));
  }
  while (true) {
    absl::Status outcome = GroupMember(options, cluster_id).ConsumeTopic();
    if (!absl::IsAborted(outcome)) return outcome;
    spdlog::warn("joining the group again: {}", std::string(outcome.message()));
    if (!SleepFor(kRejoinDelay, options.write_options.stop_token)) return absl::OkStatus();
  }
}

}  // namespace lockstep::ingest
