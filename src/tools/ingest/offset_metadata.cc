#include "tools/ingest/offset_metadata.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"

namespace lockstep::ingest {

uint64_t DigestText(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::string FormatIdentity(const TopicIdentity& identity) {
  return fmt::format("{} {} {}", identity.kafka_cluster_digest, identity.record_offset,
                     identity.record_digest);
}

std::string FormatOwner(const PartitionOwner& owner) {
  return fmt::format("lockstep {} {}", owner.cluster_id, owner.first_offset);
}

std::optional<TopicIdentity> ParseIdentity(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  TopicIdentity identity;
  if (words.size() < 3 || !absl::SimpleAtoi(words[0], &identity.kafka_cluster_digest) ||
      !absl::SimpleAtoi(words[1], &identity.record_offset) ||
      !absl::SimpleAtoi(words[2], &identity.record_digest)) {
    return std::nullopt;
  }
  return identity;
}

std::optional<PartitionOwner> ParseOwner(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  PartitionOwner owner;
  if (words.size() < 3 || words[0] != "lockstep" ||
      !absl::SimpleAtoi(words[2], &owner.first_offset)) {
    return std::nullopt;
  }
  owner.cluster_id = words[1];
  return owner;
}

}  // namespace lockstep::ingest
