#include "cluster/membership/report_publisher.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

// Outlasts a renewal that times out on one etcd member and succeeds on the next.
constexpr std::chrono::seconds kLeaseTimeToLive = 4s;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kDeferralDelay = 250ms;

}  // namespace

ReportPublisher::ReportPublisher(Coordinator& coordinator, PrepareRegistration prepare_registration)
    : coordinator_(coordinator),
      scheduler_(coordinator.GetScheduler()),
      prepare_registration_(std::move(prepare_registration)),
      task_(scheduler_.StartTask("report", std::bind_front(&ReportPublisher::RunLoop, this))) {}

void ReportPublisher::PublishReport(const std::string& key, std::string report) {
  const absl::MutexLock lock(&mutex_);
  const auto [entry, is_new] = reports_.try_emplace(key);
  if (!is_new && entry->second == report) return;
  entry->second = report;
  unwritten_reports_[key] = std::move(report);
  changed_->NotifyAll();
}

void ReportPublisher::RepublishReports() {
  const absl::MutexLock lock(&mutex_);
  unwritten_reports_ = reports_;
  changed_->NotifyAll();
}

bool ReportPublisher::HasHeldLeaseSince(TimePoint time) const {
  // In this order, a renewal of a later lease cannot confirm an earlier registration.
  return confirmation_time_.load() > scheduler_.GetTime() - 2 * kRenewalInterval &&
         registration_time_.load() <= time;
}

void ReportPublisher::RunLoop(const std::stop_token& stop_token) {
  TimePoint renewal_time = scheduler_.GetTime();
  // Writes wait after a failure, but renewals do not: they are cheaper than a new registration.
  TimePoint write_time;
  Backoff backoff = Coordinator::MakeBackoff();
  while (
      scheduler_.SleepFor(std::min(write_time, renewal_time) - scheduler_.GetTime(), stop_token)) {
    std::map<std::string, std::string> reports;
    if (scheduler_.GetTime() >= write_time) {
      const TimePoint deadline =
          deferred_keys_.empty() ? renewal_time
                                 : std::min(renewal_time, scheduler_.GetTime() + kDeferralDelay);
      const absl::MutexLock lock(&mutex_);
      changed_->WaitUntil(
          mutex_, deadline, stop_token,
          [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !unwritten_reports_.empty(); });
      for (const std::string& key : std::exchange(deferred_keys_, {})) {
        unwritten_reports_[key] = reports_[key];
      }
      reports.swap(unwritten_reports_);
    }
    if (stop_token.stop_requested()) break;

    absl::Status status;
    if (scheduler_.GetTime() >= renewal_time) {
      const TimePoint start_time = scheduler_.GetTime();
      renewal_time = start_time + kRenewalInterval;
      if (lease_id_ != 0) status = coordinator_.RenewLease(lease_id_);
      if (lease_id_ != 0 && status.ok()) confirmation_time_ = start_time;
    }
    for (const auto& [key, report] : reports) {
      if (status.ok()) status = WriteReport(key, report);
    }
    if (status.ok() && !reports.empty()) {
      backoff.Reset();
      if (deferred_keys_.empty())
        registration_time_ = std::min(registration_time_.load(), scheduler_.GetTime());
    }
    if (status.ok() || (reports.empty() && !absl::IsNotFound(status))) continue;

    if (absl::IsNotFound(status)) {
      spdlog::warn("the etcd lease has expired or was revoked");
      GetCounter("lockstep_lost_leases_total", "Leases that expired or were revoked.").Increment();
      lease_id_ = 0;
    }
    written_keys_.clear();
    registration_time_ = TimePoint::max();
    RepublishReports();
    if (!absl::IsFailedPrecondition(status)) {
      write_time = scheduler_.GetTime() + coordinator_.ChooseRetryDelay(backoff);
    }
  }
  // An unrevoked lease expires by itself.
  if (lease_id_ != 0) coordinator_.RevokeLease(lease_id_).IgnoreError();
}

absl::Status ReportPublisher::WriteReport(const std::string& key, const std::string& report) {
  if (lease_id_ == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(lease_id_, coordinator_.GrantLease(kLeaseTimeToLive));
  }
  std::vector<EtcdCondition> conditions;
  if (!written_keys_.contains(key)) {
    registration_time_ = TimePoint::max();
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
      coordinator_.PutIf(conditions, {.key = written.key, .value = report, .lease_id = lease_id_}));
  return absl::OkStatus();
}

}  // namespace lockstep::cluster
