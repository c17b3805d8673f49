// The flags of `search` and `get` that select a version and a log position.

#pragma once

#include <string>

#include "cli/flags/cluster_flags.h"
#include "client/search_client.h"

namespace lockstep::cli {

struct ReadFlags {
  // `request` is a SearchRequest or a GetItemsRequest.
  template <typename Request>
  void SetRequestFields(Request& request) const {
    using std::chrono::milliseconds;
    request.set_version(version);
    request.set_alias(alias);
    request.set_min_epoch(min_epoch);
    request.set_min_log_position(min_log_position);
    request.set_max_staleness_ms(std::chrono::ceil<milliseconds>(max_staleness).count());
    request.set_timeout_ms(std::chrono::ceil<milliseconds>(timeout).count());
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
