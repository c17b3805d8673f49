#include "tools/bench/run_result.h"

#include <algorithm>

#include "common/file.h"

namespace lockstep::bench {
namespace {

constexpr size_t kMaxMessageCount = 20;

void AddCounts(const CountsByName& source, CountsByName& total) {
  for (const auto& [name, count] : source) total[name] += count;
}

void AddCounts(const std::vector<uint64_t>& source, std::vector<uint64_t>& total) {
  total.resize(std::max(total.size(), source.size()));
  for (size_t index = 0; index < source.size(); ++index) total[index] += source[index];
}

}  // namespace

void IntervalResult::MergeFrom(const IntervalResult& other) {
  latency.MergeFrom(other.latency);
  send_lag.MergeFrom(other.send_lag);
  staleness.MergeFrom(other.staleness);
  late_count += other.late_count;
  hedge_count += other.hedge_count;
  retry_count += other.retry_count;
  AddCounts(other.errors_by_code, errors_by_code);
  AddCounts(other.answers_by_version, answers_by_version);
  max_epoch = std::max(max_epoch, other.max_epoch);
}

uint64_t IntervalResult::GetErrorCount() const {
  uint64_t error_count = 0;
  for (const auto& [code, count] : errors_by_code) error_count += count;
  return error_count;
}

void RecallResult::MergeFrom(const RecallResult& other) {
  query_recalls.insert(query_recalls.end(), other.query_recalls.begin(), other.query_recalls.end());
  AddCounts(other.expected_counts, expected_counts);
  AddCounts(other.found_counts, found_counts);
  expected_written_count += other.expected_written_count;
  found_written_count += other.found_written_count;
}

void StreamResult::MergeFrom(const StreamResult& other) {
  acknowledged_change_count += other.acknowledged_change_count;
  failed_change_count += other.failed_change_count;
  acknowledgement_latency.MergeFrom(other.acknowledgement_latency);
  if (first_error.empty()) first_error = other.first_error;
}

void CheckResult::AddViolation(Violation violation, const std::string& message,
                               uint64_t answer_count) {
  switch (violation) {
    case Violation::kMixed:
      mixed_count += answer_count;
      return AddMessage("mixed answer: " + message);
    case Violation::kIncomplete:
      incomplete_count += answer_count;
      return AddMessage("incomplete answer: " + message);
    case Violation::kWrong:
      wrong_count += answer_count;
      return AddMessage("wrong answer: " + message);
  }
}

void CheckResult::AddMessage(const std::string& message) {
  if (messages.size() < kMaxMessageCount) messages.push_back(message);
}

void CheckResult::MergeFrom(const CheckResult& other) {
  filtered_recall.MergeFrom(other.filtered_recall);
  mixed_count += other.mixed_count;
  incomplete_count += other.incomplete_count;
  wrong_count += other.wrong_count;
  for (const std::string& message : other.messages) AddMessage(message);
  for (const auto& [version, recall] : other.recall_by_version) {
    recall_by_version[version].MergeFrom(recall);
  }
}

absl::Status CheckResult::GetStatus() const {
  if (mixed_count + incomplete_count + wrong_count == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} mixed, {} incomplete and {} wrong answers",
                                         mixed_count, incomplete_count, wrong_count));
}

absl::Status RunResult::MergeFrom(const RunResult& other) {
  if (start_time != other.start_time || interval_seconds != other.interval_seconds ||
      intervals_per_window != other.intervals_per_window) {
    return absl::InvalidArgumentError(
        fmt::format("--start-time {} and --window {}s differ from {} and {}s", other.start_time,
                    other.interval_seconds * other.intervals_per_window, start_time,
                    interval_seconds * intervals_per_window));
  }
  duration_seconds = std::max(duration_seconds, other.duration_seconds);
  offered_qps += other.offered_qps;
  cpu_seconds += other.cpu_seconds;
  intervals.resize(std::max(intervals.size(), other.intervals.size()));
  for (size_t index = 0; index < other.intervals.size(); ++index) {
    intervals[index].MergeFrom(other.intervals[index]);
  }
  checks.MergeFrom(other.checks);
  stream.MergeFrom(other.stream);
  return absl::OkStatus();
}

absl::Status WriteRunResult(const std::string& path, const RunResult& result) {
  return WriteFileAtomically(
      path, nlohmann::json(result).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

absl::StatusOr<RunResult> ReadRunResult(const std::string& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  try {
    auto result = nlohmann::json::parse(text).get<RunResult>();
    if (result.intervals_per_window > 0) return result;
    return absl::InvalidArgumentError(fmt::format("{}: intervals_per_window is 0", path));
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not a result file of bench: {}", path, error.what()));
  }
}

}  // namespace lockstep::bench
