// The blocklist blob: the blocked item ids, ascending and unique, as little-endian uint64 values.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/filter/id_set.h"

namespace lockstep::cluster {

inline constexpr size_t kMaxBlockedIdCount = 1'000'000;

struct Blocklist {
  // Empty for the empty blocklist of a table without one.
  std::string digest;
  std::vector<uint64_t> ids;
  // The same ids. Absent if there are none.
  std::optional<index::IdSet> id_set;
};

// Returns the first 64 bits of a blocklist's digest, or 0 for an empty digest.
uint64_t GetBlocklistFingerprint(std::string_view digest);

std::string SerializeBlockedIds(std::span<const uint64_t> ids);
absl::StatusOr<std::vector<uint64_t>> ParseBlockedIds(std::string_view bytes);

}  // namespace lockstep::cluster
