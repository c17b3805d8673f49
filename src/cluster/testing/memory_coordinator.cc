#include "cluster/testing/memory_coordinator.h"

#include <optional>

#include "absl/cleanup/cleanup.h"

namespace lockstep::cluster {
namespace {

struct WatchEvent {
  TimePoint time;
  // Unset if the stream broke.
  std::optional<EtcdEntry> entry;
};

}  // namespace

absl::StatusOr<EtcdListing> MemoryCoordinator::ListPrefix(const std::string& prefix) {
  EtcdListing listing;
  LOCKSTEP_RETURN_IF_ERROR(SendRequest([&] { listing = etcd_.ListPrefix(prefix); }, false));
  return listing;
}

absl::StatusOr<int64_t> MemoryCoordinator::PutAllIf(const std::vector<EtcdCondition>& conditions,
                                                    std::span<const EtcdEntry> entries) {
  const auto result = std::make_shared<absl::StatusOr<int64_t>>();
  const auto apply = [&etcd = etcd_, result, conditions,
                      copies = std::vector(entries.begin(), entries.end())] {
    *result = etcd.PutAllIf(conditions, copies);
  };
  LOCKSTEP_RETURN_IF_ERROR(SendRequest(apply, true));
  return *result;
}

absl::StatusOr<int64_t> MemoryCoordinator::GrantLease(std::chrono::seconds time_to_live) {
  int64_t lease_id = 0;
  LOCKSTEP_RETURN_IF_ERROR(
      SendRequest([&] { lease_id = etcd_.GrantLease(time_to_live, scheduler_.GetTime()); }, false));
  return lease_id;
}

absl::Status MemoryCoordinator::RenewLease(int64_t lease_id) {
  absl::Status status;
  LOCKSTEP_RETURN_IF_ERROR(
      SendRequest([&] { status = etcd_.RenewLease(lease_id, scheduler_.GetTime()); }, false));
  return status;
}

absl::Status MemoryCoordinator::RevokeLease(int64_t lease_id) {
  return SendRequest([&etcd = etcd_, lease_id] { etcd.RevokeLease(lease_id); }, true);
}

void MemoryCoordinator::WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                                    const std::function<void(EtcdListing)>& on_listing,
                                    const std::function<void(EtcdEntry)>& on_change) {
  Backoff backoff = MakeBackoff();
  do {
    FollowPrefix(prefix, stop_token, on_listing, on_change);
  } while (scheduler_.SleepFor(ChooseRetryDelay(backoff), stop_token));
}

absl::StatusOr<internal::RoutingTable> MemoryCoordinator::FetchPeerTable(
    const std::string& peer_address) {
  return absl::UnavailableError("no peer has the address " + peer_address);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep `apply`.
absl::Status MemoryCoordinator::SendRequest(const std::function<void()>& apply, bool /*is_write*/) {
  apply();
  return absl::OkStatus();
}

bool MemoryCoordinator::ReceiveEvent(TimePoint /*event_time*/,
                                     const std::stop_token& /*stop_token*/) {
  return true;
}

void MemoryCoordinator::FollowPrefix(const std::string& prefix, const std::stop_token& stop_token,
                                     const std::function<void(EtcdListing)>& on_listing,
                                     const std::function<void(EtcdEntry)>& on_change) {
  struct {
    absl::Mutex mutex;
    std::vector<WatchEvent> events ABSL_GUARDED_BY(mutex);
  } pending;
  const std::unique_ptr<TaskCondition> arrived = scheduler_.CreateCondition();
  const absl::Cleanup remove_listener =
      [&, id = etcd_.AddListener(prefix, [&](const EtcdEntry* entry) {
        const absl::MutexLock lock(&pending.mutex);
        pending.events.push_back(
            {scheduler_.GetTime(), entry == nullptr ? std::nullopt : std::optional(*entry)});
        arrived->NotifyAll();
      })] { etcd_.RemoveListener(id); };

  absl::StatusOr<EtcdListing> listing = ListPrefix(prefix);
  if (!listing.ok()) return;
  const int64_t listed_revision = listing->revision;
  on_listing(*std::move(listing));
  while (!stop_token.stop_requested()) {
    std::vector<WatchEvent> events;
    {
      const absl::MutexLock lock(&pending.mutex);
      arrived->WaitUntil(
          pending.mutex, TimePoint::max(), stop_token,
          [&]() ABSL_SHARED_LOCKS_REQUIRED(pending.mutex) { return !pending.events.empty(); });
      events.swap(pending.events);
    }
    for (WatchEvent& event : events) {
      if (!event.entry || !ReceiveEvent(event.time, stop_token)) return;
      if (event.entry->revision > listed_revision) on_change(*std::move(event.entry));
    }
  }
}

}  // namespace lockstep::cluster
