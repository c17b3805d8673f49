// An open-loop load generator: it sends on a schedule that no reply can delay.

#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "client/search_client.h"
#include "tools/bench/catalog.h"
#include "tools/bench/change_stream.h"
#include "tools/bench/run_result.h"
#include "tools/bench/workload.h"

namespace lockstep::bench {

struct LoadOptions {
  client::SearchClientOptions client;
  double qps = 0;
  Duration duration = std::chrono::seconds(30);
  // Seconds since the Unix epoch. Unset starts at once.
  std::optional<double> start_time;
  BurstOptions bursts;
  // Needs catalogs, which must describe the cluster before the run.
  StreamOptions stream;
  uint64_t seed = 1;
  uint32_t k = 300;
  Duration timeout = std::chrono::seconds(1);
  // Above 1, each call is a BatchSearch of this many queries.
  uint32_t batch_size = 1;
  // Each has its own thread and connections. 0 selects one per 5,000 calls per second.
  uint32_t client_count = 0;
  Duration window = std::chrono::seconds(5);
  Duration late_threshold = std::chrono::milliseconds(30);
  // The maximum number of answers to recompute from the catalogs.
  size_t sample_count = 1000;
  // Empty for no request log.
  std::string request_log_path;
  // Optional. Gets a line for each second, on the thread that called RunLoad.
  std::function<void(const std::string&)> on_progress;
};

// Sends for options.duration or until `stop_token` is stopped, waits for the replies, and then
// checks a sample of them against `catalogs` unless that is empty.
absl::StatusOr<RunResult> RunLoad(const LoadOptions& options, const QuerySet& queries,
                                  const CatalogsByVersion& catalogs,
                                  const std::stop_token& stop_token);

}  // namespace lockstep::bench
