#include "controller/monitoring/recall_monitor.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/process.h"
#include "common/recall.h"
#include "controller/core/status/status.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxSampleCountPerKind = 8;
// A round of a large catalog takes fewer samples, so that its memory traffic comes in short bursts.
constexpr double kCpuSecondsPerKind = 0.2;
constexpr Duration kMinRoundInterval = 1s;
// The work of a failed round is unknown, and may have been all of it.
constexpr Duration kFailedRoundInterval = 10s;

double EstimateBusyCoreCount(const Snapshot& snapshot) {
  double qps = 0;
  for (const auto& [name, router] : snapshot.reports.routers) qps += router->query_qps();
  const auto& versions = snapshot.table->active_versions();
  double cpu_seconds = 0;
  for (const internal::VersionEntry& active : versions)
    cpu_seconds += EstimateCpuSecondsPerQuery(snapshot.reports, active) / versions.size();
  return qps * cpu_seconds;
}

}  // namespace

RecallMonitor::RecallMonitor(const Leader& leader, DiagnosticClient& client, double cpu_share)
    : leader_(leader), client_(client), cpu_share_(cpu_share) {
  if (cpu_share > 0) thread_ = std::jthread(std::bind_front(&RecallMonitor::RunLoop, this));
}

void RecallMonitor::AddToStatus(v1::ClusterStatus& status) const {
  const absl::MutexLock lock(&mutex_);
  for (v1::AliasStatus& alias : *status.mutable_aliases()) {
    const auto window = windows_.find(alias.active().activation_epoch());
    if (window != windows_.end()) window->second.AddToStatus(alias, status);
  }
}

void RecallMonitor::RunLoop(const std::stop_token& stop_token) {
  SetThreadName("live-recall");
  prometheus::Counter& cpu_counter = GetCounter("lockstep_controller_live_recall_cpu_seconds_total",
                                                "CPU time of the nodes' exact searches.");
  for (Duration delay = kMinRoundInterval; SleepFor(delay, stop_token);) {
    delay = kMinRoundInterval;
    const absl::StatusOr<LeaderStatePointer> state = leader_.GetState();
    if (!state.ok() || std::ranges::none_of((*state)->snapshot.table->active_versions(),
                                            &internal::VersionEntry::has_recall)) {
      continue;
    }
    const Snapshot& snapshot = (*state)->snapshot;
    const absl::StatusOr<double> cpu_seconds = CheckSamples(snapshot, stop_token);
    if (!cpu_seconds.ok()) {
      spdlog::info("live recall skips a round: {}", cpu_seconds.status());
      delay = kFailedRoundInterval;
      continue;
    }
    cpu_counter.Increment(*cpu_seconds);
    const double core_count = cpu_share_ * std::max(1.0, EstimateBusyCoreCount(snapshot));
    delay = std::max(delay, FromSeconds(*cpu_seconds / core_count));
  }
}

absl::StatusOr<double> RecallMonitor::CheckSamples(const Snapshot& snapshot,
                                                   const std::stop_token& stop_token) {
  std::vector<const internal::RouterReport*> routers;
  for (const auto& [name, router] : snapshot.reports.routers) {
    if (router->query_qps() > 0) routers.push_back(router.get());
  }
  if (routers.empty()) return 0;
  internal::ListQuerySamplesRequest request;
  request.set_max_count_per_kind(sample_count_per_kind_);
  request.set_only_new(true);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto listing,
      client_.ListQuerySamples(*routers[absl::Uniform(absl::BitGen(), 0UL, routers.size())],
                               request));
  const auto& versions = snapshot.table->active_versions();
  double cpu_seconds = 0;
  for (const internal::VersionEntry& active : versions) {
    if (!active.has_recall()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const double seconds, CheckVersion(active, listing, stop_token));
    cpu_seconds += seconds;
  }
  const absl::MutexLock lock(&mutex_);
  std::erase_if(windows_, [&](const auto& entry) {
    return std::ranges::count(versions, entry.first, &internal::VersionEntry::activation_epoch) ==
           0;
  });
  return cpu_seconds;
}

absl::StatusOr<double> RecallMonitor::CheckVersion(
    const internal::VersionEntry& active, const internal::ListQuerySamplesResponse& listing,
    const std::stop_token& stop_token) {
  std::vector<const internal::QuerySample*> samples;
  std::vector<v1::SearchRequest> requests;
  for (const internal::QuerySample& sample : listing.samples()) {
    if (sample.manifest_digest() != active.manifest().digest() ||
        sample.request().has_group_limit()) {
      continue;
    }
    samples.push_back(&sample);
    requests.emplace_back(sample.request()).set_min_log_position(sample.log_position());
  }
  if (samples.empty()) return 0;
  // Its log includes the samples' positions.
  LOCKSTEP_ASSIGN_OR_RETURN(const Snapshot current, leader_.GetCurrentSnapshot());
  LOCKSTEP_ASSIGN_OR_RETURN(
      const ExactAnswers answers,
      client_.SearchExactly(current, active, requests, stop_token, /*is_paced=*/true));
  if (answers.cpu_seconds > 0) {
    const double count =
        kCpuSecondsPerKind * static_cast<double>(samples.size()) / answers.cpu_seconds;
    sample_count_per_kind_ = static_cast<uint32_t>(std::clamp(count, 1.0, kMaxSampleCountPerKind));
  }
  const absl::MutexLock lock(&mutex_);
  RecallWindow& window = windows_[active.activation_epoch()];
  for (size_t position = 0; position < samples.size(); ++position) {
    const auto& true_scores = answers.responses[position].scores();
    if (true_scores.empty()) continue;
    window.AddQuery(samples[position]->kind(),
                    ComputeRecallFromScores(samples[position]->scores(), true_scores));
  }
  return answers.cpu_seconds;
}

}  // namespace lockstep::controller
