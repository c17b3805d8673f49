#include <regex>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "cli/command.h"
#include "cli/flags/cluster_flags.h"
#include "common/process.h"
#include "net/http/http_server.h"
#include "tools/ingest/kafka_consumer.h"

namespace lockstep::cli {
namespace {

struct IngestFlags {
  ClusterFlags cluster;
  std::vector<std::string> brokers;
  std::vector<std::string> properties;
  std::vector<std::string> skipped_offsets;
  ingest::KafkaOptions kafka;
  Address http_address;
};

absl::Status RunIngest(const IngestFlags& flags) {
  ingest::KafkaOptions options = flags.kafka;
  options.brokers = absl::StrJoin(flags.brokers, ",");
  for (const std::string& property : flags.properties) {
    const size_t separator = property.find('=');
    // The text may be a password, so the error omits it.
    if (separator == std::string::npos)
      throw CLI::ValidationError("--kafka-property", "expected NAME=VALUE");
    options.properties[property.substr(0, separator)] = property.substr(separator + 1);
  }
  for (const std::string& text : flags.skipped_offsets) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
    int32_t partition = 0;
    int64_t offset = 0;
    if (!absl::SimpleAtoi(parts.first, &partition) || !absl::SimpleAtoi(parts.second, &offset) ||
        partition < 0 || offset < 0) {
      throw CLI::ValidationError("--skip-offset", "expected PARTITION:OFFSET, got " + text);
    }
    options.skipped_offsets.emplace(partition, offset);
  }
  options.write_options = {.security = flags.cluster.security,
                           .timeout = std::chrono::seconds(30),
                           .stop_token = GetShutdownToken()};
  LOCKSTEP_ASSIGN_OR_RETURN(options.write_options.router_addresses,
                            GetRouterAddresses(flags.cluster));
  std::unique_ptr<HttpServer> http_server;
  if (flags.http_address.port != 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        http_server, HttpServer::Start({.address = flags.http_address,
                                        .check_readiness = [] { return absl::OkStatus(); }}));
  }
  return ingest::RunKafkaConsumer(std::move(options));
}

// librdkafka would take a name that starts with ^ as a pattern for several topics.
std::string CheckTopicName(const std::string& name) {
  constexpr size_t kMaxTopicBytes = 249;
  return name.size() <= kMaxTopicBytes && std::regex_match(name, std::regex(R"([\w.-]+)"))
             ? ""
             : "expected one topic's name, of letters, digits, '.', '_' and '-'";
}

CommandRunner ConfigureIngest(CLI::App& command) {
  const auto flags = std::make_shared<IngestFlags>();
  command.add_option("SOURCE", "kafka")->required()->check(CLI::IsMember({"kafka"}));
  AddClusterFlags(command, flags->cluster);
  AddAddressListFlag(command, "--brokers", flags->brokers, "host:port of Kafka brokers")
      ->required();
  command
      .add_option("--topic", flags->kafka.topic,
                  "Each message is the JSON of a write, with `changes` and `probes`")
      ->required()
      ->check(CLI::Validator(CheckTopicName, ""));
  command.add_option("--group", flags->kafka.group,
                     "The consumer group (default: lockstep- and the cluster's id)");
  command
      .add_option("--kafka-property", flags->properties,
                  "NAME=VALUE for librdkafka, such as security.protocol=ssl; repeatable")
      ->allow_extra_args(false);
  command
      .add_option("--skip-offset", flags->skipped_offsets,
                  "PARTITION:OFFSET of a message to pass if the consumer would wait or exit at it; "
                  "repeatable")
      ->allow_extra_args(false);
  command.add_option("--listen-host", flags->http_address.host, "The address of --http-port");
  command.add_option("--http-port", flags->http_address.port,
                     "Serve /metrics and /healthz, without TLS (default: no port)");
  return [flags] { return RunIngest(*flags); };
}

const Command kIngestCommand("ingest", "Apply the changes of a Kafka topic", ConfigureIngest);

}  // namespace
}  // namespace lockstep::cli
