#include "controller/monitoring/dependency_monitor.h"

#include <spdlog/spdlog.h>

#include "absl/strings/match.h"
#include "change_log/log_keys.h"
#include "cluster/etcd/keys.h"
#include "common/process.h"
#include "common/units.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/status/problems.h"
#include "store/write_probe.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

using cluster::kControllerKeyPrefix;
using cluster::kPageKeyPrefix;

// Outlasts a check that waits for an unreachable etcd member.
constexpr std::chrono::seconds kPageLeaseTime = 15s;
constexpr Duration kEtcdCheckInterval = 1s;
constexpr std::chrono::seconds kMissingControllerRetention = 24h;
// The shutdown may have been intended, so its warning ends by itself.
constexpr Duration kStoppedControllerRetention = 1h;
constexpr Duration kFailedStoreCheckInterval = 2s;
constexpr Duration kStoreWriteTimeout = 15s;

// Returns the values of the keys with `prefix`, by the rest of the key.
absl::StatusOr<std::map<std::string, std::string>> ListUrls(cluster::EtcdClient& etcd,
                                                            const std::string& prefix) {
  LOCKSTEP_ASSIGN_OR_RETURN(const cluster::EtcdListing listing, etcd.ListPrefix(prefix));
  std::map<std::string, std::string> urls;
  for (const cluster::EtcdEntry& entry : listing.entries) {
    urls[entry.key.substr(prefix.size())] = entry.value;
  }
  return urls;
}

// Renews the lease of `entry`, or writes it under a new one. After a failure, the next call does.
void PublishUrl(cluster::EtcdClient& etcd, cluster::EtcdEntry& entry, const std::string& listed_url,
                std::chrono::seconds lease_time) {
  if (listed_url == entry.value && etcd.RenewLease(entry.lease_id).ok()) return;
  entry.lease_id = etcd.GrantLease(lease_time).value_or(0);
  if (entry.lease_id != 0) etcd.PutIf({}, entry).IgnoreError();
}

}  // namespace

DependencyMonitor::DependencyMonitor(const ServerOptions& server, const Leader& leader,
                                     store::Store& store, Duration store_check_interval)
    : name_(server.name),
      log_prefix_(change_log::GetClusterPrefix(server.cluster_name)),
      leader_(leader),
      store_(store),
      store_check_interval_(store_check_interval),
      etcd_(server.etcd_endpoints, server.security),
      page_entry_{.key = kPageKeyPrefix + name_},
      controller_entry_{.key = kControllerKeyPrefix + name_},
      store_thread_(std::bind_front(&DependencyMonitor::CheckStore, this)),
      etcd_thread_(std::bind_front(&DependencyMonitor::CheckEtcd, this)) {}

void DependencyMonitor::SetPageUrl(std::string url) {
  const absl::MutexLock lock(&mutex_);
  page_url_ = std::move(url);
}

absl::StatusOr<LeaderPage> DependencyMonitor::GetLeaderPage() const {
  const absl::MutexLock lock(&mutex_);
  return leader_page_;
}

void DependencyMonitor::AddControllers(v1::ClusterStatus& status) const {
  const absl::MutexLock lock(&mutex_);
  std::vector<std::string> missing_names;
  for (const auto& [name, known] : known_controllers_) {
    const bool is_running = page_urls_.contains(name);
    v1::ControllerPage& page =
        *(is_running ? status.add_controllers() : status.add_missing_controllers());
    page.set_name(name);
    page.set_url(known.url);
    if (!is_running) missing_names.push_back(name);
  }
  if (!stopped_controller_.empty()) {
    AddProblem(status, "one_controller", Severity::kWarning,
               fmt::format("controller {} has stopped, and the only other one has no standby",
                           stopped_controller_));
  }
  if (missing_names.empty()) return;
  AddProblem(
      status, "controllers_down", Severity::kWarning,
      fmt::format("{} of {} controllers are down or cut off from etcd: {}; restart them or run "
                  "remove-node",
                  missing_names.size(), known_controllers_.size(), FormatNames(missing_names)));
}

bool DependencyMonitor::RemoveController(const std::string& name) {
  absl::ReleasableMutexLock lock(&mutex_);
  if (page_urls_.contains(name) || known_controllers_.erase(name) == 0) return false;
  lock.Release();
  AnnounceRemoval(name);
  return true;
}

void DependencyMonitor::AnnounceRemoval(const std::string& name) {
  const absl::StatusOr<int64_t> lease_id = etcd_.GrantLease(kPageLeaseTime);
  if (!lease_id.ok()) return;
  const std::vector<cluster::EtcdEntry> entries = {
      {.key = kPageKeyPrefix + name, .lease_id = *lease_id},
      {.key = kControllerKeyPrefix + name, .lease_id = *lease_id}};
  etcd_.PutAllIf({}, entries).IgnoreError();
}

void DependencyMonitor::SetLostVersions(std::vector<std::string> names) {
  const absl::MutexLock lock(&mutex_);
  lost_versions_ = std::move(names);
}

void DependencyMonitor::AddProblems(v1::ClusterStatus& status) const {
  const absl::MutexLock lock(&mutex_);
  const bool is_stalled =
      store_write_time_ && Clock::now() - *store_write_time_ > kStoreWriteTimeout;
  if (is_stalled || !store_status_.ok()) {
    AddProblem(
        status, "store_unwritable", Severity::kCritical,
        fmt::format("the store cannot be written, so writes, takedowns and commands fail: {}",
                    is_stalled ? "no response for " + FormatDuration(kStoreWriteTimeout)
                               : std::string(store_status_.message())));
  }
  if (!lost_versions_.empty()) {
    AddProblem(status, "version_lost", Severity::kWarning,
               fmt::format("the store lacks version {}, so only the nodes have it; repeat its "
                           "build with the same input, or roll out a full build under a new name",
                           FormatNames(lost_versions_)));
  }
  std::vector<std::string> faulty_members;
  bool is_out_of_space = false;
  for (const cluster::EtcdMemberStatus& member : members_) {
    if (absl::StrContains(member.error, "NOSPACE")) {
      is_out_of_space = true;
    } else if (!member.error.empty()) {
      faulty_members.push_back(fmt::format("{} ({})", member.address, member.error));
    }
  }
  if (is_out_of_space) {
    AddProblem(status, "etcd_out_of_space", Severity::kCritical,
               "etcd's NOSPACE alarm is raised (database space exceeded), so commands fail and no "
               "process can register");
  }
  if (faulty_members.empty()) return;
  AddProblem(status, "etcd_members_down",
             2 * faulty_members.size() < members_.size() ? Severity::kWarning : Severity::kCritical,
             fmt::format("{} of {} etcd members are unavailable: {}", faulty_members.size(),
                         members_.size(), fmt::join(faulty_members, ", ")));
}

void DependencyMonitor::CheckStore(const std::stop_token& stop_token) {
  SetThreadName("store-check");
  absl::Status status;
  do {
    {
      const absl::MutexLock lock(&mutex_);
      store_write_time_ = Clock::now();
    }
    status = ProbeStore();
    const absl::MutexLock lock(&mutex_);
    if (store_status_.ok() && !status.ok()) spdlog::error("cannot write the store: {}", status);
    if (!store_status_.ok() && status.ok()) spdlog::info("the store can be written again");
    store_status_ = status;
    store_write_time_.reset();
  } while (SleepFor(status.ok() ? store_check_interval_ : kFailedStoreCheckInterval, stop_token));
}

// Each directory that a takedown writes has its own permissions.
absl::Status DependencyMonitor::ProbeStore() {
  std::vector prefixes = {std::string(store::kBlobPrefix)};
  if (leader_.GetWriter().ok()) prefixes.push_back(log_prefix_);
  for (const std::string& prefix : prefixes) {
    const std::string key = prefix + std::string(store::kWriteProbeName);
    // A full disk still accepts an empty file.
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(key, "probe", store::PutMode::kReplace));
    store_.DeleteObject(key).IgnoreError();
  }
  return absl::OkStatus();
}

void DependencyMonitor::CheckEtcd(const std::stop_token& stop_token) {
  SetThreadName("etcd-check");
  do {
    std::vector<cluster::EtcdMemberStatus> members = etcd_.CheckMembers();
    if (stop_token.stop_requested()) break;
    absl::StatusOr<LeaderPage> leader_page = ExchangePages();
    const absl::MutexLock lock(&mutex_);
    members_ = std::move(members);
    leader_page_ = std::move(leader_page);
  } while (SleepFor(kEtcdCheckInterval, stop_token));
  // An unreachable etcd must not delay the shutdown.
  if (GetLeaderPage().ok()) AnnounceRemoval(name_);
}

absl::StatusOr<LeaderPage> DependencyMonitor::ExchangePages() {
  LOCKSTEP_ASSIGN_OR_RETURN(auto recent_urls, ListUrls(etcd_, kControllerKeyPrefix));
  LOCKSTEP_ASSIGN_OR_RETURN(auto urls, ListUrls(etcd_, kPageKeyPrefix));
  absl::ReleasableMutexLock lock(&mutex_);
  page_urls_ = urls;
  // This controller runs, even if etcd has just lost its key.
  if (!page_url_.empty()) page_urls_[name_] = page_url_;
  const TimePoint now = Clock::now();
  for (const auto& [name, url] : recent_urls) {
    if (!url.empty()) known_controllers_.try_emplace(name, url, now);
  }
  size_t running_count = 0;
  for (const auto& [name, url] : page_urls_) {
    if (!url.empty()) {
      ++running_count;
    } else if (name != name_ && known_controllers_.contains(name)) {
      stopped_controller_ = name;
      controller_stop_time_ = now;
    }
    known_controllers_[name] = {url, now};
  }
  if (running_count != 1 || now - controller_stop_time_ > kStoppedControllerRetention)
    stopped_controller_.clear();
  std::erase_if(known_controllers_, [&](const auto& entry) {
    return entry.second.url.empty() || now - entry.second.time > kMissingControllerRetention;
  });
  const std::string own_url = page_url_;
  lock.Release();
  if (!own_url.empty()) {
    page_entry_.value = controller_entry_.value = own_url;
    PublishUrl(etcd_, page_entry_, urls[name_], kPageLeaseTime);
    PublishUrl(etcd_, controller_entry_, recent_urls[name_], kMissingControllerRetention);
  }
  const absl::StatusOr<cluster::EtcdEntry> leader = etcd_.ReadKey(cluster::kLeaderKey);
  if (absl::IsNotFound(leader.status())) return absl::UnavailableError("no controller is elected");
  LOCKSTEP_RETURN_IF_ERROR(leader.status());
  return LeaderPage{leader->value, urls[leader->value]};
}

}  // namespace lockstep::controller
