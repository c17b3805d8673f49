#include "router/core/reporting/report_builder.h"

#include <algorithm>

#include "common/logging.h"

namespace lockstep::router {
namespace {

constexpr Duration kWindow = std::chrono::seconds(1);
constexpr size_t kMaxFailureBytes = 300;

}  // namespace

ReportBuilder::ReportBuilder(size_t engine_count, TimePoint now)
    : statuses_(engine_count), window_start_(now) {}

void ReportBuilder::SetStatus(size_t engine_index, EngineStatus status) {
  statuses_[engine_index] = std::move(status);
}

void ReportBuilder::AddStatistics(const Statistics& statistics, TimePoint now) {
  window_latency_seconds_.insert(window_latency_seconds_.end(), statistics.latency_seconds.begin(),
                                 statistics.latency_seconds.end());
  for (size_t index = 0; index < statistics.query_counts.size(); ++index) {
    const auto code = static_cast<absl::StatusCode>(index);
    const uint64_t count = statistics.query_counts[index] - statistics.retry_counts[index];
    if (IsServiceFailure(code)) window_errors_.failed_count += count;
    if (code == absl::StatusCode::kFailedPrecondition) window_errors_.wrong_space_count += count;
    if (code == absl::StatusCode::kInvalidArgument) window_errors_.rejected_count += count;
  }
  window_ordinary_count_ += statistics.all_stages.query_count;
  window_errors_.last_failure.Update(statistics.observations.last_failure);
  window_fallback_count_ += statistics.fallback_count;
  for (const uint64_t epoch : statistics.requested_previous_epochs)
    last_uses_[epoch] = {now, /*was_requested=*/true};
}

const internal::RouterReport& ReportBuilder::BuildReport(const internal::RoutingTable& table,
                                                         const internal::LogReport& log,
                                                         TimePoint now) {
  const bool ends_window = now - window_start_ >= kWindow;
  if (ends_window) FinishWindow(now);
  ReportPreviousVersions(table, now);
  // Each report is a write to etcd, so a new position alone does not cause one at once.
  if (ends_window || log.is_caught_up() != report_.log().is_caught_up() ||
      log.is_diverged() != report_.log().is_diverged()) {
    *report_.mutable_log() = log;
  }
  report_.set_cluster_id(table.cluster_id());
  report_.set_table_number(table.number());
  report_.set_drained_table_number(std::min(
      table.number(),
      std::ranges::min(statuses_, {}, &EngineStatus::drained_table_number).drained_table_number));
  report_.clear_prepared_manifest_digests();
  for (const std::string& digest : statuses_.front().prepared_manifest_digests) {
    const auto has_prepared = [&](const EngineStatus& status) {
      return std::ranges::count(status.prepared_manifest_digests, digest) > 0;
    };
    if (std::ranges::all_of(statuses_, has_prepared)) report_.add_prepared_manifest_digests(digest);
  }
  return report_;
}

bool ReportBuilder::HasReachableNode() const {
  return std::ranges::all_of(statuses_, &EngineStatus::has_reachable_node);
}

void ReportBuilder::ReportPreviousVersions(const internal::RoutingTable& table, TimePoint now) {
  const auto& versions = table.previous_versions();
  std::erase_if(last_uses_, [&](const auto& entry) {
    return std::ranges::count(versions, entry.first, &internal::VersionEntry::activation_epoch) ==
           0;
  });
  report_.clear_previous_versions();
  for (const internal::VersionEntry& version : versions) {
    const auto last_use = last_uses_.try_emplace(version.activation_epoch(), VersionUse{now}).first;
    internal::PreviousVersionUse& use = *report_.add_previous_versions();
    use.set_activation_epoch(version.activation_epoch());
    use.set_idle_seconds(last_use->second.idle_seconds);
    use.set_was_requested(last_use->second.was_requested);
  }
}

void ReportBuilder::FinishWindow(TimePoint now) {
  const double seconds = ToSeconds(now - std::exchange(window_start_, now));
  std::vector<float>& latencies = window_latency_seconds_;
  report_.set_query_qps(static_cast<double>(latencies.size()) / seconds);
  const double ordinary_qps =
      static_cast<double>(std::exchange(window_ordinary_count_, 0)) / seconds;
  report_.set_bulk_qps(std::max(0.0, report_.query_qps() - ordinary_qps));
  const double rise_qps = ordinary_qps - std::exchange(ordinary_qps_, ordinary_qps);
  // A window that only returns to the earlier rate has no surplus.
  report_.set_catch_up_qps(std::clamp(rise_qps - deficit_qps_, 0.0, deficit_qps_));
  deficit_qps_ = std::max(0.0, -rise_qps);
  report_.set_fallback_qps(static_cast<double>(std::exchange(window_fallback_count_, 0)) / seconds);
  const ErrorCounts errors = std::exchange(window_errors_, {});
  report_.set_failed_qps(static_cast<double>(errors.failed_count) / seconds);
  report_.set_wrong_space_qps(static_cast<double>(errors.wrong_space_count) / seconds);
  report_.set_rejected_qps(static_cast<double>(errors.rejected_count) / seconds);
  report_.set_last_failure(
      errors.last_failure.ok()
          ? ""
          : EscapeControlCharacters(errors.last_failure.ToString().substr(0, kMaxFailureBytes)));
  const auto p99 = latencies.begin() + std::ssize(latencies) * 99 / 100;
  std::ranges::nth_element(latencies, p99);
  report_.set_p99_seconds(latencies.empty() ? 0 : *p99);
  for (auto& [epoch, use] : last_uses_) use.idle_seconds = ToSeconds(now - use.time);
  latencies.clear();
}

}  // namespace lockstep::router
