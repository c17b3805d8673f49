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
constexpr Duration kRetryDelay = 100ms;

}  // namespace

ReportPublisher::ReportPublisher(EtcdClient& etcd, std::string key,
                                 PrepareRegistration prepare_registration)
    : etcd_(etcd),
      key_(std::move(key)),
      prepare_registration_(std::move(prepare_registration)),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

void ReportPublisher::PublishReport(std::string report) {
  const std::scoped_lock lock(mutex_);
  if (report_ == report) return;
  report_ = std::move(report);
  needs_write_ = true;
  changed_.notify_one();
}

void ReportPublisher::RepublishReport() {
  const std::scoped_lock lock(mutex_);
  needs_write_ = report_.has_value();
  changed_.notify_one();
}

void ReportPublisher::RunLoop(const std::stop_token& stop_token) {
  SetThreadName("report");
  TimePoint renewal_time = Clock::now();
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, stop_token, renewal_time, [this] { return needs_write_; });
    const std::optional<std::string> report =
        std::exchange(needs_write_, false) ? report_ : std::nullopt;
    lock.unlock();
    if (stop_token.stop_requested()) break;

    absl::Status status;
    if (Clock::now() >= renewal_time) {
      renewal_time = Clock::now() + kRenewalInterval;
      if (lease_id_ != 0) status = etcd_.RenewLease(lease_id_);
    }
    if (status.ok() && report) status = WriteReport(*report);
    if (status.ok()) continue;

    if (absl::IsNotFound(status)) {
      spdlog::warn("the lease of {} has expired or was revoked", key_);
      GetCounter("lockstep_lost_leases_total", "Leases that expired or were revoked.").Increment();
      lease_id_ = 0;
    }
    key_revision_.reset();
    RepublishReport();
    if (!absl::IsFailedPrecondition(status)) SleepFor(kRetryDelay, stop_token);
  }
  // An unrevoked lease expires by itself.
  if (lease_id_ != 0) etcd_.RevokeLease(lease_id_).IgnoreError();
}

absl::Status ReportPublisher::WriteReport(const std::string& report) {
  if (lease_id_ == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(lease_id_, etcd_.GrantLease(kLeaseTimeToLive));
  }
  std::vector<EtcdCondition> conditions;
  if (!key_revision_) {
    LOCKSTEP_ASSIGN_OR_RETURN(key_revision_, ReadKeyRevision());
    LOCKSTEP_ASSIGN_OR_RETURN(conditions, prepare_registration_());
  }
  // A write that timed out can still arrive later; this condition keeps it from replacing a newer
  // report.
  conditions.push_back({key_, *key_revision_});
  LOCKSTEP_ASSIGN_OR_RETURN(
      key_revision_,
      etcd_.PutIf(conditions, {.key = key_, .value = report, .lease_id = lease_id_}));
  return absl::OkStatus();
}

absl::StatusOr<int64_t> ReportPublisher::ReadKeyRevision() {
  LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing listing, etcd_.ListPrefix(key_));
  const auto entry = std::ranges::find(listing.entries, key_, &EtcdEntry::key);
  return entry == listing.entries.end() ? 0 : entry->revision;
}

}  // namespace lockstep::cluster
