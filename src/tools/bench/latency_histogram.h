#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>

#include "common/time.h"

namespace lockstep::bench {

// Counts latencies in buckets that are 1% wide, from 1 microsecond. Thread-compatible.
class LatencyHistogram {
 public:
  void AddLatency(Duration latency);
  void MergeFrom(const LatencyHistogram& other);

  uint64_t GetCount() const;
  // Returns the upper bound of the bucket that holds the quantile, or 0 if there are no latencies.
  double GetQuantileMs(double quantile) const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(LatencyHistogram, buckets_)

 private:
  std::map<int, uint64_t> buckets_;
};

}  // namespace lockstep::bench
