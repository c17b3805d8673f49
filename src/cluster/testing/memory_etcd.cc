#include "cluster/testing/memory_etcd.h"

namespace lockstep::cluster {

EtcdListing MemoryEtcd::ListPrefix(const std::string& prefix) const {
  const absl::MutexLock lock(&mutex_);
  EtcdListing listing{.revision = state_.revision};
  for (auto entry = state_.entries.lower_bound(prefix);
       entry != state_.entries.end() && entry->first.starts_with(prefix); ++entry) {
    listing.entries.push_back(entry->second);
  }
  return listing;
}

absl::StatusOr<int64_t> MemoryEtcd::PutAllIf(const std::vector<EtcdCondition>& conditions,
                                             std::span<const EtcdEntry> entries) {
  const absl::MutexLock lock(&mutex_);
  for (const EtcdCondition& condition : conditions) {
    const auto entry = state_.entries.find(condition.key);
    if (condition.revision != (entry == state_.entries.end() ? 0 : entry->second.revision)) {
      return absl::FailedPreconditionError(fmt::format("key {} has changed", condition.key));
    }
  }
  for (const EtcdEntry& entry : entries) {
    if (entry.lease_id != 0 && !state_.leases.contains(entry.lease_id)) {
      return absl::NotFoundError("the lease has expired");
    }
  }
  ++state_.revision;
  for (const EtcdEntry& entry : entries) {
    EtcdEntry& stored = state_.entries[entry.key] = entry;
    stored.revision = state_.revision;
    NotifyListeners(stored);
  }
  return state_.revision;
}

int64_t MemoryEtcd::GrantLease(Duration time_to_live, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  state_.leases[++last_id_] = {time_to_live, now + time_to_live};
  return last_id_;
}

absl::Status MemoryEtcd::RenewLease(int64_t lease_id, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  const auto lease = state_.leases.find(lease_id);
  if (lease == state_.leases.end()) return absl::NotFoundError("the lease has expired");
  lease->second.deadline = now + lease->second.time_to_live;
  return absl::OkStatus();
}

void MemoryEtcd::RevokeLease(int64_t lease_id) {
  const absl::MutexLock lock(&mutex_);
  DeleteLease(lease_id);
}

void MemoryEtcd::ExpireLeases(TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [lease_id, lease] : std::map(state_.leases)) {
    if (lease.deadline < now) DeleteLease(lease_id);
  }
}

int64_t MemoryEtcd::AddListener(std::string prefix, Listener listener) {
  const absl::MutexLock lock(&mutex_);
  listeners_[++last_id_] = {std::move(prefix), std::move(listener)};
  return last_id_;
}

void MemoryEtcd::RemoveListener(int64_t listener_id) {
  const absl::MutexLock lock(&mutex_);
  listeners_.erase(listener_id);
}

void MemoryEtcd::BreakStreams() {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [listener_id, listener] : listeners_) listener.second(nullptr);
}

MemoryEtcd::State MemoryEtcd::SaveBackup() const {
  const absl::MutexLock lock(&mutex_);
  return state_;
}

void MemoryEtcd::RestoreBackup(State backup, TimePoint now) {
  for (auto& [lease_id, lease] : backup.leases) lease.deadline = now + lease.time_to_live;
  const absl::MutexLock lock(&mutex_);
  state_ = std::move(backup);
  for (const auto& [listener_id, listener] : listeners_) listener.second(nullptr);
}

void MemoryEtcd::NotifyListeners(const EtcdEntry& entry) const {
  for (const auto& [listener_id, listener] : listeners_) {
    if (entry.key.starts_with(listener.first)) listener.second(&entry);
  }
}

void MemoryEtcd::DeleteLease(int64_t lease_id) {
  if (state_.leases.erase(lease_id) == 0) return;
  const int64_t revision = state_.revision + 1;
  for (auto entry = state_.entries.begin(); entry != state_.entries.end();) {
    if (entry->second.lease_id != lease_id) {
      ++entry;
      continue;
    }
    state_.revision = revision;
    NotifyListeners({.key = entry->first, .revision = revision, .deleted = true});
    entry = state_.entries.erase(entry);
  }
}

}  // namespace lockstep::cluster
