// Copies the changes of a Kafka topic into the change log.

#pragma once

#include <map>
#include <set>
#include <string>

#include "client/write_client.h"

namespace lockstep::ingest {

struct KafkaOptions {
  // host:port, separated by commas.
  std::string brokers;
  std::string topic;
  // Empty for "lockstep-" and the cluster's id.
  std::string group;
  // Properties of librdkafka.
  std::map<std::string, std::string> properties;
  // The partitions and offsets of messages at which the consumer must not wait.
  std::set<std::pair<int32_t, int64_t>> skipped_offsets;
  // Its `stop_token` ends the consumer, and its `producer_id` is ignored.
  client::WriteClientOptions write_options;
};

// Runs one member of the consumer group, with one thread for each of its partitions. It outlasts
// outages of Kafka and of the cluster. It fails if messages that it has not applied were deleted,
// if the topic was replaced, and if another cluster uses the group.
absl::Status RunKafkaConsumer(KafkaOptions options);

}  // namespace lockstep::ingest
