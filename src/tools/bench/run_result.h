// What a run of the load generator measured, in a form that several runs merge into.

#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/status.h"
#include "tools/bench/latency_histogram.h"

namespace lockstep::bench {

using CountsByName = std::map<std::string, uint64_t>;

// The queries that were scheduled in one interval, whenever they ended.
struct IntervalResult {
  // Of the answered queries, from the scheduled send time.
  LatencyHistogram latency;
  // From the scheduled to the actual send time: the load generator's share of `latency`.
  LatencyHistogram send_lag;
  // With a stream of changes: the age of the oldest acknowledged one that an answer lacks.
  LatencyHistogram staleness;
  uint64_t late_count = 0;
  uint64_t hedge_count = 0;
  uint64_t retry_count = 0;
  CountsByName errors_by_code;
  CountsByName answers_by_version;
  uint64_t max_epoch = 0;

  void MergeFrom(const IntervalResult& other);
  uint64_t GetErrorCount() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IntervalResult, latency, send_lag, staleness, late_count,
                                   hedge_count, retry_count, errors_by_code, answers_by_version,
                                   max_epoch)

enum class Violation {
  // An id or a score is not that of the version that the answer names.
  kMixed,
  // The answer is too short, or lacks a shard or an item that it must have.
  kIncomplete,
  // The space, the epoch, the order or the uniqueness of ids is wrong.
  kWrong,
};

// The recall of the sampled answers of one version.
struct RecallResult {
  std::vector<double> query_recalls;
  // Per shard: its items in the true top k of the samples, and those of them that were returned.
  std::vector<uint64_t> expected_counts;
  std::vector<uint64_t> found_counts;
  // The same for the vectors that a stream of changes wrote.
  uint64_t expected_written_count = 0;
  uint64_t found_written_count = 0;

  void MergeFrom(const RecallResult& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecallResult, query_recalls, expected_counts, found_counts,
                                   expected_written_count, found_written_count)

struct CheckResult {
  uint64_t mixed_count = 0;
  uint64_t incomplete_count = 0;
  uint64_t wrong_count = 0;
  // The first few violations and errors.
  std::vector<std::string> messages;
  std::map<std::string, RecallResult> recall_by_version;
  // The filtered queries among them.
  RecallResult filtered_recall;

  void AddViolation(Violation violation, const std::string& message, uint64_t answer_count = 1);
  void AddMessage(const std::string& message);
  void MergeFrom(const CheckResult& other);
  // Fails with DATA_LOSS if there is a violation.
  absl::Status GetStatus() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CheckResult, mixed_count, incomplete_count,
                                                wrong_count, messages, recall_by_version,
                                                filtered_recall)

struct StreamResult {
  uint64_t acknowledged_change_count = 0;
  uint64_t failed_change_count = 0;
  // Per request.
  LatencyHistogram acknowledgement_latency;
  std::string first_error;

  void MergeFrom(const StreamResult& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamResult, acknowledged_change_count, failed_change_count,
                                   acknowledgement_latency, first_error)

struct RunResult {
  // Seconds since the Unix epoch.
  double start_time = 0;
  double duration_seconds = 0;
  double interval_seconds = 1;
  size_t intervals_per_window = 5;
  double offered_qps = 0;
  // The CPU time of the load generator while it sent.
  double cpu_seconds = 0;
  std::vector<IntervalResult> intervals;
  CheckResult checks;
  StreamResult stream;

  // Fails unless both runs have the same start time and windows.
  absl::Status MergeFrom(const RunResult& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunResult, start_time, duration_seconds, interval_seconds,
                                   intervals_per_window, offered_qps, cpu_seconds, intervals,
                                   checks, stream)

absl::Status WriteRunResult(const std::string& path, const RunResult& result);
absl::StatusOr<RunResult> ReadRunResult(const std::string& path);

}  // namespace lockstep::bench
