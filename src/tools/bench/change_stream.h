#pragma once

#include <map>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "client/write_client.h"
#include "tools/bench/change_workload.h"
#include "tools/bench/run_result.h"

namespace lockstep::bench {

struct StreamOptions {
  // 0 for no stream.
  double changes_per_second = 0;
  uint32_t producer_count = 32;
  std::string price_attribute = "price";
  std::vector<v1::Probes> probes;
};

// Writes changes on a fixed schedule, and records where the log has them. A producer sends all
// changes that have become due during its previous request. Thread-safe.
class ChangeStream {
 public:
  // `sources` must outlive the stream.
  ChangeStream(StreamOptions options, const client::WriteClientOptions& client,
               const SpaceSources& sources, uint64_t seed, TimePoint start_time, Duration duration,
               const std::stop_token& stop_token);

  // Returns the age at `now` of the oldest acknowledged change after `log_position`.
  Duration GetStaleness(uint64_t log_position, TimePoint now) const;
  // Waits for the producers. The next two methods need that.
  StreamResult FinishStream();
  std::vector<VectorEvent> ListEvents() const;
  // False where a repeated or failed request may or may not have been applied.
  bool IsKnownPosition(uint64_t log_position) const;

 private:
  void RunProducer(uint32_t index, const std::stop_token& stop_token);
  void SendChanges(v1::WriteRequest request, std::vector<VectorEvent> events,
                   client::WriteClient& client);

  const StreamOptions options_;
  const client::WriteClientOptions client_options_;
  const SpaceSources& sources_;
  const uint64_t seed_;
  const TimePoint start_time_;
  const Duration duration_;

  mutable absl::Mutex mutex_;
  // By position: the first acknowledgement of it or of a later one.
  std::map<uint64_t, TimePoint> acknowledgement_times_ ABSL_GUARDED_BY(mutex_);
  std::vector<VectorEvent> events_ ABSL_GUARDED_BY(mutex_);
  std::vector<PositionRange> unknown_ranges_ ABSL_GUARDED_BY(mutex_);
  StreamResult result_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> producers_;
};

}  // namespace lockstep::bench
