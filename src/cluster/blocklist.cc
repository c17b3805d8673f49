#include "cluster/blocklist.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <functional>

namespace lockstep::cluster {

static_assert(std::endian::native == std::endian::little);

uint64_t GetBlocklistFingerprint(std::string_view digest) {
  const std::string_view prefix = digest.substr(0, 2 * sizeof(uint64_t));
  uint64_t fingerprint = 0;
  std::from_chars(prefix.data(), prefix.data() + prefix.size(), fingerprint, 16);
  return fingerprint;
}

std::string SerializeBlockedIds(std::span<const uint64_t> ids) {
  return {reinterpret_cast<const char*>(ids.data()), ids.size_bytes()};
}

absl::StatusOr<std::vector<uint64_t>> ParseBlockedIds(std::string_view bytes) {
  if (bytes.size() % sizeof(uint64_t) != 0) {
    return absl::DataLossError(
        fmt::format("the blocklist has {} bytes, which is not a multiple of 8", bytes.size()));
  }
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return absl::DataLossError("the ids of the blocklist are not ascending and unique");
  }
  return ids;
}

}  // namespace lockstep::cluster
