// Item ids in arguments and text files.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace lockstep::cli {

absl::StatusOr<uint64_t> ParseId(std::string_view text);

// Reads one id per line, and skips empty lines. The path "-" is standard input.
absl::StatusOr<std::vector<uint64_t>> ReadIdFile(const std::string& path);

}  // namespace lockstep::cli
