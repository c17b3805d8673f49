#include "controller/leader/etcd_mirror.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"

namespace lockstep::controller {
namespace {

// Returns null for a deleted or malformed entry.
template <typename Message>
std::shared_ptr<const Message> ParseEntry(const cluster::EtcdEntry& entry) {
  if (entry.deleted) return nullptr;
  auto message = std::make_shared<Message>();
  if (message->ParseFromString(entry.value)) return message;
  spdlog::error("ignoring the malformed value of etcd key {:?}", entry.key);
  return nullptr;
}

template <typename Report>
void ApplyReport(const cluster::EtcdEntry& entry, const std::string& name,
                 std::map<std::string, std::shared_ptr<const Report>>& reports) {
  if (auto report = ParseEntry<Report>(entry)) {
    reports[name] = std::move(report);
  } else {
    reports.erase(name);
  }
}

void ApplyEntry(const cluster::EtcdEntry& entry, EtcdView& view) {
  const std::string_view node_prefix = cluster::kNodeKeyPrefix;
  const std::string_view router_prefix = cluster::kRouterKeyPrefix;
  if (entry.key == cluster::kTableKey) {
    std::optional<internal::RoutingTable> table = cluster::DecodeTable(entry.value);
    if (!table) spdlog::error("ignoring the malformed routing table in etcd");
    view.table = std::make_shared<const internal::RoutingTable>(
        std::move(table).value_or(internal::RoutingTable()));
    view.table_revision = entry.deleted ? 0 : entry.revision;
  } else if (entry.key == cluster::kLeaderKey) {
    view.leader = entry.deleted ? cluster::EtcdEntry() : entry;
  } else if (entry.key == cluster::kVisiblePointKey) {
    const auto point = ParseEntry<internal::LogPoint>(entry);
    view.visible_point = point != nullptr ? *point : internal::LogPoint();
    view.visible_point_revision = entry.deleted ? 0 : entry.revision;
  } else if (entry.key.starts_with(cluster::kJoiningRouterKeyPrefix)) {
    view.joining_routers.erase(entry.key);
    if (auto report = ParseEntry<internal::RouterReport>(entry)) {
      view.joining_routers[entry.key] = {entry.lease_id, std::move(report)};
    }
  } else if (entry.key.starts_with(node_prefix)) {
    ApplyReport(entry, entry.key.substr(node_prefix.size()), view.reports.nodes);
  } else if (entry.key.starts_with(router_prefix)) {
    const std::string name = entry.key.substr(router_prefix.size());
    ApplyReport(entry, name, view.reports.routers);
    view.router_lease_ids[name] = entry.lease_id;
    if (entry.deleted) view.router_lease_ids.erase(name);
  }
}

}  // namespace

EtcdMirror::EtcdMirror(cluster::Coordinator& coordinator)
    : scheduler_(coordinator.GetScheduler()),
      task_(scheduler_.StartTask(
          "etcd-mirror", [this, &coordinator](const std::stop_token& stop_token) {
            const auto on_listing = [this](const cluster::EtcdListing& listing) {
              EtcdView view{.revision = listing.revision};
              for (const cluster::EtcdEntry& entry : listing.entries) ApplyEntry(entry, view);
              const absl::MutexLock lock(&mutex_);
              view_ = std::move(view);
              changed_->NotifyAll();
            };
            const auto on_change = [this](const cluster::EtcdEntry& entry) {
              const absl::MutexLock lock(&mutex_);
              ApplyEntry(entry, view_);
              view_.revision = entry.revision;
              changed_->NotifyAll();
            };
            coordinator.WatchPrefix(cluster::kKeyPrefix, stop_token, on_listing, on_change);
          })) {}

EtcdView EtcdMirror::GetView() const {
  const absl::MutexLock lock(&mutex_);
  return view_;
}

cluster::EtcdEntry EtcdMirror::GetLeader() const {
  const absl::MutexLock lock(&mutex_);
  return view_.leader;
}

int64_t EtcdMirror::GetRevision() const {
  const absl::MutexLock lock(&mutex_);
  return view_.revision;
}

bool EtcdMirror::WaitForRevision(int64_t revision, Duration timeout,
                                 const std::stop_token& stop_token) const {
  const absl::MutexLock lock(&mutex_);
  return changed_->WaitUntil(
      mutex_, scheduler_.GetTime() + timeout, stop_token,
      [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return view_.revision >= revision; });
}

bool EtcdMirror::WaitForLeaderChange(int64_t leader_revision, Duration timeout,
                                     const std::stop_token& stop_token) const {
  const absl::MutexLock lock(&mutex_);
  return changed_->WaitUntil(mutex_, scheduler_.GetTime() + timeout, stop_token,
                             [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
                               return view_.leader.revision != leader_revision;
                             });
}

}  // namespace lockstep::controller
