#pragma once

#include <random>
#include <vector>

#include "tools/bench/checker.h"

namespace lockstep::bench {

// Keeps a bounded random sample of answers that is dense around events. Half of it is uniform, a
// quarter follows epoch changes, and a quarter follows disturbances. Not thread-safe.
class AnswerSampler {
 public:
  AnswerSampler(size_t sample_count, uint64_t seed);

  // Call this for an error, a failover or a late answer, before offering that answer.
  void RecordDisturbance(TimePoint now);
  void OfferAnswer(const QueryKey& query, const v1::SearchResponse& response, TimePoint now);
  std::vector<SampledAnswer> ListSamples() const;

 private:
  struct Reservoir {
    size_t capacity = 0;
    uint64_t offered_count = 0;
    std::vector<SampledAnswer> samples;
  };

  Reservoir steady_;
  Reservoir after_epoch_change_;
  Reservoir after_disturbance_;
  std::mt19937_64 random_;
  uint64_t max_epoch_ = 0;
  TimePoint epoch_change_end_;
  TimePoint disturbance_end_;
};

}  // namespace lockstep::bench
