// Copies the changes of a Kafka topic into the change log.

#pragma once

#include <map>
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
  // Its `stop_token` ends the consumer, and its `producer_id` is ignored.
  client::WriteClientOptions write_options;
};

// Runs one member of the consumer group, with one thread for each of its partitions. It outlasts
// outages of Kafka and of the cluster, and fails if messages that it has not applied were deleted.
absl::Status RunKafkaConsumer(const KafkaOptions& options);

}  // namespace lockstep::ingest
