#include "tools/bench/answer_sampler.h"

namespace lockstep::bench {
namespace {

// Long enough for the answers that were in progress during the event.
constexpr Duration kEpochChangeDuration = std::chrono::milliseconds(100);
// Short, because late answers are frequent and would otherwise make this sample uniform.
constexpr Duration kDisturbanceDuration = std::chrono::microseconds(500);

}  // namespace

AnswerSampler::AnswerSampler(size_t sample_count, uint64_t seed)
    : steady_{.capacity = sample_count - 2 * (sample_count / 4)},
      after_epoch_change_{.capacity = sample_count / 4},
      after_disturbance_{.capacity = sample_count / 4},
      random_(seed) {}

void AnswerSampler::RecordDisturbance(TimePoint now) {
  disturbance_end_ = now + kDisturbanceDuration;
}

void AnswerSampler::OfferAnswer(const QueryKey& query, const v1::SearchResponse& response,
                                TimePoint now) {
  if (max_epoch_ != 0 && response.epoch() != max_epoch_) {
    epoch_change_end_ = now + kEpochChangeDuration;
  }
  max_epoch_ = std::max(max_epoch_, response.epoch());

  Reservoir* reservoir = &steady_;
  if (now < disturbance_end_) reservoir = &after_disturbance_;
  if (now < epoch_change_end_) reservoir = &after_epoch_change_;
  const uint64_t slot = random_() % ++reservoir->offered_count;
  if (reservoir->samples.size() < reservoir->capacity) {
    reservoir->samples.push_back({query, response});
  } else if (slot < reservoir->capacity) {
    reservoir->samples[slot] = {query, response};
  }
}

std::vector<SampledAnswer> AnswerSampler::ListSamples() const {
  std::vector<SampledAnswer> samples;
  for (const Reservoir* reservoir : {&steady_, &after_epoch_change_, &after_disturbance_}) {
    samples.insert(samples.end(), reservoir->samples.begin(), reservoir->samples.end());
  }
  return samples;
}

}  // namespace lockstep::bench
