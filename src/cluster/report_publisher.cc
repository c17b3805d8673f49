#include "cluster/report_publisher.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

// Outlasts a renewal that times out on one etcd member and succeeds on the next.
constexpr std::chrono::seconds kLeaseTimeToLive = 4s;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kDeferralDelay = 250ms;

}  // namespace

ReportPublisher::ReportPublisher(EtcdClient& etcd, PrepareRegistration prepare_registration)
    : etcd_(etcd),
      prepare_registration_(std::move(prepare_registration)),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

void ReportPublisher::PublishReport(const std::string& key, std::string report) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = reports_.try_emplace(key);
  if (!is_new && entry->second == report) return;
  entry->second = report;
  unwritten_reports_[key] = std::move(report);
  changed_.notify_one();
}

void ReportPublisher::RepublishReports() {
  const std::scoped_lock lock(mutex_);
  unwritten_reports_ = reports_;
  changed_.notify_one();
}

void ReportPublisher::RunLoop(const std::stop_token& stop_token) {
  SetThreadName("report");
  TimePoint renewal_time = Clock::now();
  // Writes wait after a failure, but renewals do not: they are cheaper than a new registration.
  TimePoint write_time;
  Backoff backoff = EtcdClient::MakeBackoff();
  while (SleepFor(std::min(write_time, renewal_time) - Clock::now(), stop_token)) {
    std::map<std::string, std::string> reports;
    if (Clock::now() >= write_time) {
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, stop_token,
                          deferred_keys_.empty()
                              ? renewal_time
                              : std::min(renewal_time, Clock::now() + kDeferralDelay),
                          [this] { return !unwritten_reports_.empty(); });
      for (const std::string& key : std::exchange(deferred_keys_, {})) {
        unwritten_reports_[key] = reports_[key];
      }
      reports.swap(unwritten_reports_);
    }
    if (stop_token.stop_requested()) break;

    absl::Status status;
    if (Clock::now() >= renewal_time) {
      renewal_time = Clock::now() + kRenewalInterval;
      if (lease_id_ != 0) status = etcd_.RenewLease(lease_id_);
    }
    for (const auto& [key, report] : reports) {
      if (status.ok()) status = WriteReport(key, report);
    }
    if (status.ok() && !reports.empty()) backoff.Reset();
    if (status.ok() || (reports.empty() && !absl::IsNotFound(status))) continue;

    if (absl::IsNotFound(status)) {
      spdlog::warn("the etcd lease has expired or was revoked");
      GetCounter("lockstep_lost_leases_total", "Leases that expired or were revoked.").Increment();
      lease_id_ = 0;
    }
    written_keys_.clear();
    RepublishReports();
    if (!absl::IsFailedPrecondition(status)) {
      write_time = Clock::now() + etcd_.ChooseRetryDelay(backoff);
    }
  }
  // An unrevoked lease expires by itself.
  if (lease_id_ != 0) etcd_.RevokeLease(lease_id_).IgnoreError();
}

absl::Status ReportPublisher::WriteReport(const std::string& key, const std::string& report) {
  if (lease_id_ == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(lease_id_, etcd_.GrantLease(kLeaseTimeToLive));
  }
  std::vector<EtcdCondition> conditions;
  if (!written_keys_.contains(key)) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto registration, prepare_registration_(key, report, lease_id_));
    if (!registration) {
      deferred_keys_.insert(key);
      return absl::OkStatus();
    }
    written_keys_[key] = std::move(registration->key);
    conditions = std::move(registration->conditions);
  }
  // A write that timed out can still arrive later; this condition keeps it from replacing a newer
  // report.
  EtcdCondition& written = written_keys_[key];
  conditions.push_back(written);
  LOCKSTEP_ASSIGN_OR_RETURN(
      written.revision,
      etcd_.PutIf(conditions, {.key = written.key, .value = report, .lease_id = lease_id_}));
  return absl::OkStatus();
}

}  // namespace lockstep::cluster
