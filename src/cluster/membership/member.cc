#include "cluster/membership/member.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "absl/synchronization/mutex.h"
#include "cluster/etcd/etcd_client.h"
#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "cluster/etcd/table_watcher.h"
#include "cluster/latest_value_worker.h"
#include "cluster/membership/report_key.h"
#include "cluster/membership/report_publisher.h"
#include "cluster/membership/table_file.h"
#include "cluster/membership/table_saver.h"
#include "common/file.h"
#include "common/metrics.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeerFetchInterval = 20ms;

EtcdPriority GetEtcdPriority(const MemberOptions& options) {
  if (!options.server.reserves_etcd_member) return EtcdPriority::kNone;
  return options.is_router ? EtcdPriority::kHigh : EtcdPriority::kLow;
}

// Returns the new conflicting_cluster_id of `own_table`.
std::string FindConflict(const internal::RoutingTable& etcd_table,
                         const internal::RoutingTable& own_table) {
  if (etcd_table.cluster_name().empty()) return own_table.conflicting_cluster_id();
  if (etcd_table.cluster_id() == own_table.cluster_id()) return "";
  return fmt::format("{} ({:?})", etcd_table.cluster_id(), etcd_table.cluster_name());
}

// The table in which a replica is routable again may not have reached the disk, and only a
// controller can publish it. A node refuses sub-queries for a replica that is not warm.
TablePointer MarkRepairsRoutable(internal::RoutingTable table) {
  for (internal::NodeEntry& node : *table.mutable_nodes()) {
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      if (assignment.repair() && !assignment.draining()) assignment.set_routable(true);
    }
  }
  return std::make_shared<const internal::RoutingTable>(std::move(table));
}

class CoordinatedMember final : public Member {
 public:
  CoordinatedMember(std::shared_ptr<Coordinator> coordinator, TableStorage storage,
                    MemberOptions options)
      : options_(std::move(options)),
        coordinator_(std::move(coordinator)),
        scheduler_(coordinator_->GetScheduler()),
        storage_(std::move(storage)),
        saver_(scheduler_, storage_.save_table),
        peer_fetcher_(
            [this](const std::string& address, const std::stop_token& stop_token) {
              if (!stop_token.stop_requested()) FetchFromPeer(address);
              scheduler_.SleepFor(kPeerFetchInterval, stop_token);
            },
            scheduler_),
        publisher_(*coordinator_, std::bind_front(&CoordinatedMember::PrepareRegistration, this)) {
    AdoptInitialTable();
    const TableCallbacks callbacks{
        .on_value = std::bind_front(&CoordinatedMember::AdoptValue, this), .on_listing = [this] {
          has_read_etcd_ = true;
          publisher_.RepublishReports();
        }};
    const auto watch_table =
        options_.is_router && !options_.is_server ? WatchTableKey : WatchTableCopy;
    watcher_ = scheduler_.StartTask(
        "table-watch", std::bind_front(watch_table, std::ref(*coordinator_), callbacks));
  }

  TablePointer GetTable() const override {
    const absl::MutexLock lock(&table_mutex_);
    return table_;
  }

  bool IsInitialized() const override { return has_read_etcd_ || GetTable()->number() > 0; }

  void PublishReport(const std::string& key_prefix, std::string report) override {
    publisher_.PublishReport(key_prefix + options_.server.name, std::move(report));
  }

  bool HasHeldLeaseSince(TimePoint time) const override {
    return publisher_.HasHeldLeaseSince(time);
  }

  bool IsRegistered() const override { return publisher_.IsRegistered(); }

  bool HasReadEtcd() const override { return has_read_etcd_; }

  absl::StatusOr<bool> HasController() const override {
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing pages, coordinator_->ListPrefix(kPageKeyPrefix));
    if (std::ranges::any_of(pages.entries,
                            [](const EtcdEntry& page) { return !page.value.empty(); })) {
      return true;
    }
    // The prefix also matches kTableCopyKey.
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing leader, coordinator_->ListPrefix(kLeaderKey));
    return std::ranges::count(leader.entries, kLeaderKey, &EtcdEntry::key) > 0;
  }

  void CatchUpFromPeer(const std::string& peer_address) override {
    peer_fetcher_.SubmitValue(peer_address);
  }

 private:
  // Prefers etcd's table to the saved one, so that a process with an old disk does not act on it.
  void AdoptInitialTable() {
    absl::StatusOr<internal::RoutingTable> saved = storage_.load_table();
    if (!saved.ok() && !absl::IsNotFound(saved.status())) {
      spdlog::warn("ignoring the saved routing table: {}", saved.status());
    }
    // A table without a cluster name precedes `migrate`, whose cluster replaces it.
    if (!saved.ok() || saved->cluster_name().empty()) saved = internal::RoutingTable();
    auto table = std::make_shared<const internal::RoutingTable>(*std::move(saved));
    const TaskMutexLock adoption_lock(&adoption_mutex_);
    if (const absl::StatusOr<EtcdListing> listing = coordinator_->ListPrefix(kTableKey);
        listing.ok()) {
      for (const EtcdEntry& entry : listing->entries) {
        table =
            ChooseTable(std::make_shared<const internal::RoutingTable>(ParseEntry(entry)), table);
      }
      has_read_etcd_ = true;
    } else {
      table = MarkRepairsRoutable(*table);
    }
    if (table->number() > 0 || !CheckClusterConflict(*table).ok()) InstallTable(table);
  }

  // Returns what a process that holds `current` holds after it has read `etcd_table`.
  TablePointer ChooseTable(const TablePointer& etcd_table, const TablePointer& current) const {
    if (MayAdopt(*etcd_table, *current)) return etcd_table;
    const std::string conflict = FindConflict(*etcd_table, *current);
    if (conflict == current->conflicting_cluster_id()) return current;
    auto marked = std::make_shared<internal::RoutingTable>(*current);
    marked->set_conflicting_cluster_id(conflict);
    return marked;
  }

  bool MayAdopt(const internal::RoutingTable& candidate,
                const internal::RoutingTable& current) const {
    return candidate.cluster_name() == options_.server.cluster_name &&
           SupersedesTable(candidate, current);
  }

  using Registration = ReportPublisher::Registration;

  absl::StatusOr<std::optional<Registration>> PrepareRegistration(const std::string& key,
                                                                  const std::string& report,
                                                                  int64_t lease_id) {
    // Without a cluster id, the report would pass for that of a new process of the other cluster.
    if (const TablePointer table = GetTable();
        table->number() == 0 && !CheckClusterConflict(*table).ok()) {
      return std::nullopt;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing holders, coordinator_->ListPrefix(key));
    const EtcdEntry entry = ChooseReportKey(key, report, lease_id, holders.entries);
    if (entry.key.empty()) {
      if (!std::exchange(has_name_conflict_, true)) {
        spdlog::error(
            "another node has the name {:?}; this one joins when that has stopped, or with another "
            "--name",
            options_.server.name);
      }
      return std::nullopt;
    }
    Registration registration{.key = {entry.key, entry.revision}};
    if (!key.starts_with(kRouterKeyPrefix)) return registration;

    // A stream of visible writes can change their key within each round trip. From the second
    // attempt on, they therefore wait for the router, and the key need not stay unchanged.
    const bool is_awaited = options_.adopt_visible_point && lease_id == attempted_lease_id_;
    if (is_awaited) {
      const std::string joining_key = fmt::format("{}{}", kJoiningRouterKeyPrefix, lease_id);
      LOCKSTEP_RETURN_IF_ERROR(
          coordinator_->PutIf({}, {.key = joining_key, .value = report, .lease_id = lease_id})
              .status());
    }

    // A router's key appears only while etcd's table is still the one that the router has loaded,
    // so an activation either precedes the registration and is applied, or sees the router.
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing listing, coordinator_->ListPrefix(kTableKey));
    AdoptListing(listing);
    const auto table = std::ranges::find(listing.entries, kTableKey, &EtcdEntry::key);
    registration.conditions.push_back(
        {kTableKey, table == listing.entries.end() ? 0 : table->revision});
    if (!options_.adopt_visible_point) return registration;

    // Likewise, the leader writes this key before it reports a write visible, so the write either
    // precedes the registration and is adopted, or waits for the router.
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing points, coordinator_->ListPrefix(kVisiblePointKey));
    const auto visible = std::ranges::find(points.entries, kVisiblePointKey, &EtcdEntry::key);
    const bool has_point = visible != points.entries.end();
    if (internal::LogPoint point; has_point && point.ParseFromString(visible->value) &&
                                  !options_.adopt_visible_point(point)) {
      return std::nullopt;
    }
    attempted_lease_id_ = lease_id;
    if (!is_awaited) {
      registration.conditions.push_back({kVisiblePointKey, has_point ? visible->revision : 0});
    }
    return registration;
  }

  void FetchFromPeer(const std::string& address) {
    absl::StatusOr<internal::RoutingTable> table = coordinator_->FetchPeerTable(address);
    if (!table.ok() || (options_.accepts_peer_table && !options_.accepts_peer_table(*table)))
      return;
    const TaskMutexLock adoption_lock(&adoption_mutex_);
    table->set_conflicting_cluster_id(GetTable()->conflicting_cluster_id());
    if (!MayAdopt(*table, *GetTable())) return;
    InstallTable(std::make_shared<const internal::RoutingTable>(*std::move(table)));
    GetCounter("lockstep_peer_tables_total", "Routing tables adopted from a peer.").Increment();
  }

  // Returns an empty table, which supersedes none, for a foreign or malformed entry.
  static internal::RoutingTable ParseEntry(const EtcdEntry& entry) {
    if (entry.key != kTableKey) return {};
    return DecodeTable(entry.value).value_or(internal::RoutingTable());
  }

  void AdoptValue(const std::string& value) {
    if (options_.decode_shared_table) {
      AdoptTable(options_.decode_shared_table(value));
    } else if (auto table = DecodeTable(value)) {
      AdoptTable(*std::move(table));
    }
  }

  void AdoptListing(const EtcdListing& listing) {
    for (const EtcdEntry& entry : listing.entries) AdoptTable(ParseEntry(entry));
    has_read_etcd_ = true;
  }

  void AdoptTable(internal::RoutingTable table) {
    AdoptTable(std::make_shared<const internal::RoutingTable>(std::move(table)));
  }

  // `table` comes from etcd.
  void AdoptTable(const TablePointer& table) ABSL_LOCKS_EXCLUDED(adoption_mutex_) {
    const TaskMutexLock adoption_lock(&adoption_mutex_);
    const TablePointer current = GetTable();
    if (const TablePointer chosen = ChooseTable(table, current); chosen != current)
      InstallTable(chosen);
  }

  void InstallTable(const TablePointer& table) ABSL_EXCLUSIVE_LOCKS_REQUIRED(adoption_mutex_) {
    const TablePointer current = GetTable();
    const absl::Status conflict = CheckClusterConflict(*table);
    if (!conflict.ok()) spdlog::error("{}", conflict);
    // An epoch reaches a working disk before it is used, so that a restart cannot undo it.
    if (table->epoch() != current->epoch() || !conflict.ok()) {
      saver_.SaveNow(table);
    } else {
      saver_.SaveLater(table, DrawDelay(scheduler_, GetSpreadPeriod(*table)));
    }
    {
      const absl::MutexLock lock(&table_mutex_);
      table_ = table;
    }
    coordinator_->SetSpreadPeriod(GetSpreadPeriod(*table));
    options_.on_table(table);
  }

  const MemberOptions options_;
  const std::shared_ptr<Coordinator> coordinator_;
  TaskScheduler& scheduler_;
  const TableStorage storage_;
  std::atomic<bool> has_read_etcd_ = false;
  // Used by `publisher_` only.
  bool has_name_conflict_ = false;
  int64_t attempted_lease_id_ = 0;

  // Orders the calls of `on_table`.
  TaskMutex adoption_mutex_{scheduler_};
  mutable absl::Mutex table_mutex_;
  TablePointer table_ ABSL_GUARDED_BY(table_mutex_) =
      std::make_shared<const internal::RoutingTable>();

  // Each task uses only the members declared before it.
  TableSaver saver_;
  LatestValueWorker<std::string> peer_fetcher_;
  ReportPublisher publisher_;
  std::unique_ptr<Task> watcher_;
};

}  // namespace

absl::Status CheckClusterConflict(const internal::RoutingTable& table) {
  if (table.conflicting_cluster_id().empty()) return absl::OkStatus();
  if (table.number() == 0) {
    return absl::UnavailableError(
        fmt::format("etcd holds cluster {}; correct --cluster-name or --etcd-endpoints",
                    table.conflicting_cluster_id()));
  }
  return absl::UnavailableError(
      fmt::format("the data directory belongs to cluster {}, but etcd holds cluster {}; correct "
                  "--etcd-endpoints, or stop the process and delete its data directory",
                  table.cluster_id(), table.conflicting_cluster_id()));
}

absl::StatusOr<std::unique_ptr<Member>> Member::Start(MemberOptions options) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(options.server.data_directory));
  RemoveTemporaryFiles(options.server.data_directory);
  const ServerOptions& server = options.server;
  auto etcd = std::make_shared<EtcdClient>(server.etcd_endpoints, server.security,
                                           GetEtcdPriority(options));
  TableStorage storage{.load_table = std::bind_front(LoadSavedTable, server.data_directory),
                       .save_table = std::bind_front(SaveTable, server.data_directory)};
  return StartOn(std::move(etcd), std::move(storage), std::move(options));
}

std::unique_ptr<Member> Member::StartOn(std::shared_ptr<Coordinator> coordinator,
                                        TableStorage storage, MemberOptions options) {
  return std::make_unique<CoordinatedMember>(std::move(coordinator), std::move(storage),
                                             std::move(options));
}

}  // namespace lockstep::cluster
