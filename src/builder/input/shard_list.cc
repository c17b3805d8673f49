#include "builder/input/shard_list.h"

#include <numeric>
#include <set>

#include "absl/strings/numbers.h"

namespace lockstep::builder {

absl::StatusOr<std::vector<uint32_t>> ParseShardList(const std::vector<std::string>& elements,
                                                     uint32_t shard_count) {
  std::set<uint32_t> shards;
  for (const std::string& element : elements) {
    const size_t dash = element.find('-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(element.substr(0, dash), &first) ||
        !absl::SimpleAtoi(dash == std::string::npos ? element : element.substr(dash + 1), &last) ||
        first > last) {
      return absl::InvalidArgumentError(
          fmt::format("\"{}\" is neither a shard number nor a range such as 0-11", element));
    }
    if (last >= shard_count) {
      return absl::InvalidArgumentError(
          fmt::format("shard {} is out of range: the shard count is {}", last, shard_count));
    }
    for (uint32_t shard = first; shard <= last; ++shard) shards.insert(shard);
  }
  return std::vector<uint32_t>(shards.begin(), shards.end());
}

std::vector<uint32_t> ListAllShards(uint32_t shard_count) {
  std::vector<uint32_t> shards(shard_count);
  std::iota(shards.begin(), shards.end(), 0);
  return shards;
}

}  // namespace lockstep::builder
