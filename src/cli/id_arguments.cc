#include "cli/id_arguments.h"

#include "absl/strings/numbers.h"
#include "builder/input/text_lines.h"
#include "cluster/blocklist.h"
#include "common/text.h"

namespace lockstep::cli {

absl::StatusOr<uint64_t> ParseId(std::string_view text) {
  if (uint64_t id = 0; absl::SimpleAtoi({text.data(), text.size()}, &id)) return id;
  return absl::InvalidArgumentError(
      fmt::format("{} is not an id: expected an integer from 0 to 2^64 - 1", QuoteText(text)));
}

absl::StatusOr<std::vector<uint64_t>> ReadIdFile(const std::string& path) {
  std::vector<uint64_t> ids;
  const auto read_line = [&](std::string_view line) -> absl::Status {
    if (line.empty()) return absl::OkStatus();
    if (ids.size() == cluster::kMaxBlockedIdCount) {
      return absl::InvalidArgumentError(
          fmt::format("the blocklist holds at most {} ids", cluster::kMaxBlockedIdCount));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(line));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(builder::ReadTextLines(path == "-" ? "/dev/stdin" : path, read_line));
  return ids;
}

}  // namespace lockstep::cli
