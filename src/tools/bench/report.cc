#include "tools/bench/report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <span>

namespace lockstep::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMinMeanRecall = 0.95;
constexpr double kMinFirstPercentileRecall = 0.80;
constexpr double kMinShardRecall = 0.85;

Json SummarizeIntervals(std::span<const IntervalResult> intervals, double duration_seconds) {
  IntervalResult total;
  for (const IntervalResult& interval : intervals) total.MergeFrom(interval);
  const uint64_t completed_count = total.latency.GetCount();
  const uint64_t error_count = total.GetErrorCount();
  return {
      {"achieved_qps", duration_seconds > 0 ? completed_count / duration_seconds : 0},
      {"completed_count", completed_count},
      {"error_count", error_count},
      {"errors_by_code", total.errors_by_code},
      {"p50_ms", total.latency.GetQuantileMs(0.5)},
      {"p99_ms", total.latency.GetQuantileMs(0.99)},
      {"p999_ms", total.latency.GetQuantileMs(0.999)},
      {"max_ms", total.latency.GetQuantileMs(1)},
      {"late_fraction", static_cast<double>(total.late_count + error_count) /
                            std::max<uint64_t>(1, completed_count + error_count)},
      {"hedge_count", total.hedge_count},
      {"retry_count", total.retry_count},
      {"send_lag_p99_ms", total.send_lag.GetQuantileMs(0.99)},
      {"staleness_p99_ms", total.staleness.GetQuantileMs(0.99)},
      {"max_epoch", total.max_epoch},
      {"answers_by_version", total.answers_by_version},
  };
}

Json SummarizeWindows(const RunResult& result) {
  Json windows = Json::array();
  const std::span intervals(result.intervals);
  for (size_t first = 0; first < intervals.size(); first += result.intervals_per_window) {
    const size_t count = std::min(result.intervals_per_window, intervals.size() - first);
    const double offset_seconds = first * result.interval_seconds;
    const double duration_seconds =
        std::min(count * result.interval_seconds, result.duration_seconds - offset_seconds);
    Json window = {{"start_time", result.start_time + offset_seconds},
                   {"offset_seconds", offset_seconds}};
    window.update(SummarizeIntervals(intervals.subspan(first, count), duration_seconds));
    windows.push_back(std::move(window));
  }
  return windows;
}

Json SummarizeRecall(RecallResult recall) {
  std::vector<double>& recalls = recall.query_recalls;
  if (recalls.empty()) return nullptr;
  std::ranges::sort(recalls);
  const double mean = std::reduce(recalls.begin(), recalls.end()) / recalls.size();
  const double first_percentile = recalls[recalls.size() / 100];
  double worst_shard = 1;
  for (size_t shard = 0; shard < recall.expected_counts.size(); ++shard) {
    if (recall.expected_counts[shard] == 0) continue;
    worst_shard = std::min(worst_shard, static_cast<double>(recall.found_counts.at(shard)) /
                                            recall.expected_counts[shard]);
  }
  return {{"sample_count", recalls.size()},
          {"mean", mean},
          {"first_percentile", first_percentile},
          {"worst_shard", worst_shard},
          {"written_item_count", recall.expected_written_count},
          {"written_items", recall.expected_written_count == 0
                                ? Json()
                                : Json(static_cast<double>(recall.found_written_count) /
                                       recall.expected_written_count)},
          {"at_recall", mean >= kMinMeanRecall && first_percentile >= kMinFirstPercentileRecall &&
                            worst_shard >= kMinShardRecall}};
}

Json SummarizeRun(const RunResult& result) {
  Json summary = {{"start_time", result.start_time},
                  {"duration_seconds", result.duration_seconds},
                  {"offered_qps", result.offered_qps}};
  summary.update(SummarizeIntervals(result.intervals, result.duration_seconds));
  Json windows = SummarizeWindows(result);
  for (const std::string name : {"p99_ms", "staleness_p99_ms"}) {
    double worst_ms = 0;
    for (const Json& window : windows) worst_ms = std::max(worst_ms, window[name].get<double>());
    summary["worst_window_" + name] = worst_ms;
  }
  const StreamResult& stream = result.stream;
  summary["acknowledged_change_count"] = stream.acknowledged_change_count;
  summary["failed_change_count"] = stream.failed_change_count;
  summary["acknowledgement_p99_ms"] = stream.acknowledgement_latency.GetQuantileMs(0.99);
  summary["acknowledgement_max_ms"] = stream.acknowledgement_latency.GetQuantileMs(1);
  summary["generator_cpu_seconds"] = result.cpu_seconds;
  summary["mixed_count"] = result.checks.mixed_count;
  summary["incomplete_count"] = result.checks.incomplete_count;
  summary["wrong_count"] = result.checks.wrong_count;
  summary["messages"] = result.checks.messages;

  RecallResult total_recall;
  Json recall_by_version = Json::object();
  for (const auto& [version, recall] : result.checks.recall_by_version) {
    recall_by_version[version] = SummarizeRecall(recall);
    total_recall.MergeFrom(recall);
  }
  summary["recall"] = SummarizeRecall(total_recall);
  summary["filtered_recall"] = SummarizeRecall(result.checks.filtered_recall);
  summary["recall_by_version"] = std::move(recall_by_version);
  summary["windows"] = std::move(windows);
  return summary;
}

std::string FormatCounts(const CountsByName& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts) parts.push_back(fmt::format("{}: {}", name, count));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

std::string FormatJsonReport(const RunResult& result) {
  return SummarizeRun(result).dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string FormatTextReport(const RunResult& result) {
  const Json summary = SummarizeRun(result);
  const auto get_number = [&](const char* name) { return summary[name].get<double>(); };
  std::string text = fmt::format(
      "QPS         {:.0f} answered of {:.0f} offered, for {:.0f} s\n"
      "latency     p50 {:.1f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms, worst window p99 {:.1f} ms\n"
      "send lag    p99 {:.1f} ms\n"
      "answers     {:.0f} ({})\n"
      "failed      {:.0f}\n"
      "mixed       {}\n"
      "incomplete  {}\n"
      "wrong       {}\n",
      get_number("achieved_qps"), result.offered_qps, result.duration_seconds, get_number("p50_ms"),
      get_number("p99_ms"), get_number("p999_ms"), get_number("worst_window_p99_ms"),
      get_number("send_lag_p99_ms"), get_number("completed_count"),
      FormatCounts(summary["answers_by_version"]), get_number("error_count"),
      result.checks.mixed_count, result.checks.incomplete_count, result.checks.wrong_count);
  if (result.stream.acknowledged_change_count + result.stream.failed_change_count > 0) {
    text += fmt::format(
        "changes     {} acknowledged, with a p99 of {:.0f} ms; {} failed\n"
        "staleness   p99 {:.0f} ms, worst window p99 {:.0f} ms\n",
        result.stream.acknowledged_change_count, get_number("acknowledgement_p99_ms"),
        result.stream.failed_change_count, get_number("staleness_p99_ms"),
        get_number("worst_window_staleness_p99_ms"));
  }
  for (const auto& [label, field] :
       {std::pair("recall", "recall"), {"  filtered", "filtered_recall"}}) {
    const Json& recall = summary[field];
    if (recall.is_null()) continue;
    text += fmt::format(
        "{:12}mean {:.3f}, first percentile {:.3f}, worst shard {:.3f} ({} answers "
        "recomputed)\n",
        label, recall["mean"].get<double>(), recall["first_percentile"].get<double>(),
        recall["worst_shard"].get<double>(), recall["sample_count"].get<uint64_t>());
    if (recall["written_items"].is_null()) continue;
    text += fmt::format("  written   {:.3f} of {} expected hits\n",
                        recall["written_items"].get<double>(),
                        recall["written_item_count"].get<uint64_t>());
  }
  for (const std::string& message : result.checks.messages) text += message + "\n";
  return text;
}

std::string FormatIntervalLine(const IntervalResult& interval, double offset_seconds,
                               double interval_seconds) {
  return fmt::format(
      "{:4.0f} s {:7.0f} QPS  p50 {:5.1f} ms  p99 {:5.1f} ms  failed {}  epoch {}  {}",
      offset_seconds, interval.latency.GetCount() / interval_seconds,
      interval.latency.GetQuantileMs(0.5), interval.latency.GetQuantileMs(0.99),
      interval.GetErrorCount(), interval.max_epoch, FormatCounts(interval.answers_by_version));
}

}  // namespace lockstep::bench
