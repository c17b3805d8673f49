#include "tools/bench/latency_histogram.h"

#include <algorithm>
#include <cmath>

namespace lockstep::bench {
namespace {

constexpr double kBucketRatio = 1.01;

}  // namespace

void LatencyHistogram::AddLatency(Duration latency) {
  const double microseconds = std::max(1.0, ToSeconds(latency) * 1e6);
  ++buckets_[static_cast<int>(std::ceil(std::log(microseconds) / std::log(kBucketRatio)))];
}

void LatencyHistogram::MergeFrom(const LatencyHistogram& other) {
  for (const auto& [bucket, count] : other.buckets_) buckets_[bucket] += count;
}

uint64_t LatencyHistogram::GetCount() const {
  uint64_t total_count = 0;
  for (const auto& [bucket, count] : buckets_) total_count += count;
  return total_count;
}

double LatencyHistogram::GetQuantileMs(double quantile) const {
  const double rank = quantile * static_cast<double>(GetCount());
  uint64_t cumulative_count = 0;
  for (const auto& [bucket, count] : buckets_) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::ceil(std::pow(kBucketRatio, bucket)) / 1e3;
    }
  }
  return 0;
}

}  // namespace lockstep::bench
