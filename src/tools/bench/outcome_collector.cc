#include "tools/bench/outcome_collector.h"

namespace lockstep::bench {
namespace {

constexpr Duration kSecond = std::chrono::seconds(1);

}  // namespace

OutcomeCollector::OutcomeCollector(const LoadOptions& options, const QuerySet& queries,
                                   TimePoint start_time)
    : options_(options),
      queries_(queries),
      start_time_(start_time),
      interval_duration_(options.window % kSecond == Duration::zero() ? kSecond : options.window),
      sampler_(options.sample_count, options.seed) {
  result_.interval_seconds = ToSeconds(interval_duration_);
  result_.intervals_per_window = options.window / interval_duration_;
}

void OutcomeCollector::AddOutcome(const QueryOutcome& outcome) {
  std::optional<Finding> finding;
  if (outcome.response != nullptr) {
    finding = CheckAnswerForm(*outcome.response, queries_, options_.k, outcome.min_epoch);
  }
  const Duration latency = outcome.end_time - outcome.scheduled_time;
  const bool is_late = latency > options_.late_threshold;
  const size_t index = (outcome.scheduled_time - start_time_) / interval_duration_;

  const absl::MutexLock lock(&mutex_);
  if (index >= result_.intervals.size()) result_.intervals.resize(index + 1);
  IntervalResult& interval = result_.intervals[index];
  interval.send_lag.AddLatency(outcome.call.send_time - outcome.scheduled_time);
  interval.hedge_count += outcome.call.hedge_count;
  interval.retry_count += outcome.call.retry_count;
  if (is_late || outcome.call.retry_count > 0 || outcome.response == nullptr) {
    sampler_.RecordDisturbance(outcome.end_time);
  }
  if (outcome.response == nullptr) {
    const std::string code = absl::StatusCodeToString(outcome.status.code());
    ++recent_outcomes_.errors_by_code[code];
    if (interval.errors_by_code[code]++ == 0) {
      result_.checks.AddMessage(fmt::format(
          "{} at {:.1f} s: {}", code, ToSeconds(outcome.end_time - start_time_), outcome.status));
    }
    return;
  }
  for (IntervalResult* counts : {&interval, &recent_outcomes_}) {
    counts->latency.AddLatency(latency);
    counts->late_count += is_late;
    ++counts->answers_by_version[outcome.response->version()];
    counts->max_epoch = std::max(counts->max_epoch, outcome.response->epoch());
  }
  if (outcome.staleness) interval.staleness.AddLatency(*outcome.staleness);
  if (finding) return result_.checks.AddViolation(finding->violation, finding->message);
  // The catalogs do not follow the tags and prices of a stream.
  if (outcome.staleness && outcome.query.is_filtered) return;
  consistency_checker_.AddAnswer(*outcome.response, outcome.query.is_filtered, result_.checks);
  sampler_.OfferAnswer(outcome.query, *outcome.response, outcome.end_time);
}

IntervalResult OutcomeCollector::TakeRecentOutcomes() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(recent_outcomes_, {});
}

RunResult OutcomeCollector::GetResult() const {
  const absl::MutexLock lock(&mutex_);
  RunResult result = result_;
  consistency_checker_.CheckLengths(result.checks);
  return result;
}

std::vector<SampledAnswer> OutcomeCollector::ListSamples() const {
  const absl::MutexLock lock(&mutex_);
  return sampler_.ListSamples();
}

}  // namespace lockstep::bench
