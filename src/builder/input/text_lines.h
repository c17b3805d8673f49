#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "common/status.h"

namespace lockstep::builder {

inline constexpr size_t kMaxLineBytes = 1 << 20;

// Calls `read_line` for each line of a file or pipe, after TrimText, which also removes CR and byte
// order marks. Stops at the first error and adds the path and the position to it. A line longer
// than kMaxLineBytes is an error.
absl::Status ReadTextLines(const std::filesystem::path& path,
                           const std::function<absl::Status(std::string_view line)>& read_line);

}  // namespace lockstep::builder
