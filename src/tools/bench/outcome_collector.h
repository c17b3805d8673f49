#pragma once

#include "absl/synchronization/mutex.h"
#include "tools/bench/answer_sampler.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/query_outcome.h"

namespace lockstep::bench {

// Checks, counts and samples the outcomes of a run. Thread-safe.
class OutcomeCollector {
 public:
  // `options` and `queries` must outlive the collector.
  OutcomeCollector(const LoadOptions& options, const QuerySet& queries, TimePoint start_time);

  void AddOutcome(const QueryOutcome& outcome);

  // 1 s, or the window if that is not a whole number of seconds.
  Duration GetIntervalDuration() const { return interval_duration_; }
  // Returns the queries that have ended since the last call. The result's intervals instead count a
  // query at its scheduled time, and so lack those that have not timed out yet.
  IntervalResult TakeRecentOutcomes();
  // Fills the intervals and the checks.
  RunResult GetResult() const;
  std::vector<SampledAnswer> ListSamples() const;

 private:
  const LoadOptions& options_;
  const QuerySet& queries_;
  const TimePoint start_time_;
  const Duration interval_duration_;

  mutable absl::Mutex mutex_;
  RunResult result_ ABSL_GUARDED_BY(mutex_);
  IntervalResult recent_outcomes_ ABSL_GUARDED_BY(mutex_);
  ConsistencyChecker consistency_checker_ ABSL_GUARDED_BY(mutex_);
  AnswerSampler sampler_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::bench
