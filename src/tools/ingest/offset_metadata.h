// What the consumer stores beside a partition's offset, in the cluster and in Kafka. Each side then
// shows whether the other is still the one that the offset belongs to.
// See journal/kafka-offset-identity.md.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace lockstep::ingest {

// The `producer_state` in the cluster's log. It identifies the topic by the last consumed record.
struct TopicIdentity {
  uint64_t kafka_cluster_digest = 0;
  // -1 if no record is known.
  int64_t record_offset = -1;
  uint64_t record_digest = 0;
};

// The metadata of the group's committed offset.
struct PartitionOwner {
  std::string cluster_id;
  // Where that cluster started to consume the partition. -1 if that is unknown.
  int64_t first_offset = -1;
};

// Equal in all processes and releases.
uint64_t DigestText(std::string_view text);

std::string FormatIdentity(const TopicIdentity& identity);
std::string FormatOwner(const PartitionOwner& owner);
// Each returns nothing for another program's text, such as an empty one.
std::optional<TopicIdentity> ParseIdentity(const std::string& text);
std::optional<PartitionOwner> ParseOwner(const std::string& text);

}  // namespace lockstep::ingest
