// The flags of `search` and `get` that select a version and a log position.

#pragma once

#include <algorithm>
#include <string>

#include "cli/flags/cluster_flags.h"
#include "client/search_client.h"

namespace lockstep::cli {

// Rounds up. A request's 32-bit fields hold at most 49.7 days.
inline uint32_t ClampMilliseconds(Duration duration) {
  return std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count(),
                           UINT32_MAX);
}

struct ReadFlags {
  // `request` is a SearchRequest or a GetItemsRequest.
  template <typename Request>
  void SetRequestFields(Request& request) const {
    request.set_version(version);
    request.set_alias(alias);
    request.set_min_epoch(min_epoch);
    request.set_min_log_position(min_log_position);
    request.set_max_staleness_ms(ClampMilliseconds(max_staleness));
    request.set_timeout_ms(ClampMilliseconds(timeout));
  }

  ClusterFlags cluster;
  std::string version;
  std::string alias;
  uint64_t min_epoch = 0;
  uint64_t min_log_position = 0;
  Duration max_staleness{};
  Duration timeout = std::chrono::seconds(30);
};

void AddReadFlags(CLI::App& command, ReadFlags& flags);

absl::StatusOr<client::SearchClientOptions> MakeSearchClientOptions(const ReadFlags& flags);

}  // namespace lockstep::cli
