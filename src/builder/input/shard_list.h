#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"

namespace lockstep::builder {

// Parses shard numbers ("7") and inclusive ranges ("0-11"). Returns them ascending and unique.
absl::StatusOr<std::vector<uint32_t>> ParseShardList(const std::vector<std::string>& elements,
                                                     uint32_t shard_count);

std::vector<uint32_t> ListAllShards(uint32_t shard_count);

}  // namespace lockstep::builder
