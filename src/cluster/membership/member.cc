#include "cluster/membership/member.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "absl/synchronization/mutex.h"
#include "cluster/blocklist/blocklist.h"
#include "cluster/blocklist/lost_takedowns.h"
#include "cluster/cluster_identity.h"
#include "cluster/etcd/etcd_client.h"
#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "cluster/etcd/table_watcher.h"
#include "cluster/latest_value_worker.h"
#include "cluster/lost_commands.h"
#include "cluster/membership/report_key.h"
#include "cluster/membership/report_publisher.h"
#include "cluster/membership/table_file.h"
#include "cluster/membership/table_saver.h"
#include "cluster/skipped_epochs.h"
#include "common/file.h"
#include "common/metrics.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeerFetchInterval = 20ms;
// More than the leader writes before it reads a report.
constexpr uint64_t kLostCommandNumberGap = 1000;

EtcdPriority GetEtcdPriority(const MemberOptions& options) {
  if (!options.server.reserves_etcd_member) return EtcdPriority::kNone;
  return options.is_router ? EtcdPriority::kHigh : EtcdPriority::kLow;
}

// Returns the new conflicting_cluster_id of `own_table`. Two clusters that both have an epoch never
// adopt each other's table.
std::string FindConflictingClusterId(const internal::RoutingTable& etcd_table,
                                     const internal::RoutingTable& own_table) {
  const std::string identity = GetClusterIdentity(etcd_table);
  if (identity == GetClusterIdentity(own_table) || own_table.epoch() == 0) return "";
  return etcd_table.epoch() > 0 ? identity : own_table.conflicting_cluster_id();
}

// Peers adopt `table`, and stop answering if its blocklist lacks a change of theirs. The
// BlocklistFollower of the process that has the replaced list keeps and reports its takedowns.
void CopyBlocklist(const internal::RoutingTable& source, internal::RoutingTable& table) {
  SetBlocklistRecord(GetBlocklistRecord(source), table);
  table.set_blocklist_content(source.blocklist_content());
}

bool LacksBlocklistChange(const internal::RoutingTable& table,
                          const internal::RoutingTable& other) {
  return GetClusterIdentity(table) == GetClusterIdentity(other) &&
         LacksLatestChange(table.controller().blocklist_history(),
                           other.controller().blocklist_history());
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
    auto table = std::make_shared<const internal::RoutingTable>(
        std::move(saved).value_or(internal::RoutingTable()));
    const TaskMutexLock adoption_lock(&adoption_mutex_);
    if (const absl::StatusOr<EtcdListing> listing = coordinator_->ListPrefix(kTableKey);
        listing.ok()) {
      for (const EtcdEntry& entry : listing->entries) {
        table =
            ChooseTable(std::make_shared<const internal::RoutingTable>(ParseEntry(entry)), table);
      }
      has_read_etcd_ = true;
    }
    if (table->number() > 0) InstallTable(table);
  }

  // Returns what a process that holds `current` holds after it has read `etcd_table`.
  TablePointer ChooseTable(const TablePointer& etcd_table, const TablePointer& current)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(adoption_mutex_) {
    if (SupersedesTable(*etcd_table, *current)) {
      // A restore can replace the content of an empty etcd that this process has already read.
      const bool is_first_table =
          !has_read_etcd_ || GetClusterIdentity(*etcd_table) != GetClusterIdentity(*current);
      const bool is_initial = is_first_table && etcd_table->epoch() > current->epoch();
      if (etcd_table->is_initial() == is_initial) return KeepLostCommands(etcd_table, current);
      auto marked = std::make_shared<internal::RoutingTable>(*etcd_table);
      marked->set_is_initial(is_initial);
      return KeepLostCommands(marked, current);
    }
    has_reported_commands_ |= MergeLostCommands(current, etcd_table) != nullptr;
    const std::string cluster_id = FindConflictingClusterId(*etcd_table, *current);
    if (cluster_id == current->conflicting_cluster_id()) return current;
    auto marked = std::make_shared<internal::RoutingTable>(*current);
    marked->set_conflicting_cluster_id(cluster_id);
    return marked;
  }

  // Returns `candidate`, which supersedes `current`, unless a restore has lost commands of
  // `current`. The merged table then gets a higher number, for which the leader recovers it.
  TablePointer KeepLostCommands(const TablePointer& candidate, const TablePointer& current)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(adoption_mutex_) {
    const TablePointer merged = MergeLostCommands(current, candidate);
    const bool is_discarded = has_reported_commands_ &&
                              candidate->controller().adoption_table_number() > current->number();
    has_reported_commands_ = merged != nullptr && !is_discarded;
    if (!has_reported_commands_) return candidate;
    spdlog::warn(
        "table {} lacks commands of the saved table {}; waiting for the leader to adopt it",
        candidate->number(), current->number());
    auto renumbered = std::make_shared<internal::RoutingTable>(*merged);
    renumbered->set_epoch(candidate->epoch());
    renumbered->set_number(candidate->number() + kLostCommandNumberGap);
    CopyBlocklist(*candidate, *renumbered);
    return renumbered;
  }

  using Registration = ReportPublisher::Registration;

  absl::StatusOr<std::optional<Registration>> PrepareRegistration(const std::string& key,
                                                                  const std::string& report,
                                                                  int64_t lease_id) {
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

    // A router's key appears only while etcd's table is still the one that the router has loaded,
    // so an activation or a takedown either precedes the registration and is applied, or sees the
    // router.
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdListing listing, coordinator_->ListPrefix(kTableKey));
    AdoptListing(listing);
    const TablePointer own_table = GetTable();
    const auto table = std::ranges::find(listing.entries, kTableKey, &EtcdEntry::key);
    // Such a router verifies no blocklist until the leader has seen its report.
    const auto awaits_leader = [&] {
      return !own_table->conflicting_cluster_id().empty() ||
             (table != listing.entries.end() &&
              IsSkippedEpoch(ParseEntry(*table), own_table->epoch()));
    };
    internal::RouterReport router;
    if (entry.lease_id != lease_id && router.ParseFromString(report) &&
        !AppliesBlocklist(router, *own_table) && !awaits_leader()) {
      return std::nullopt;
    }
    registration.conditions.push_back(
        {kTableKey, table == listing.entries.end() ? 0 : table->revision});
    return registration;
  }

  void FetchFromPeer(const std::string& address) {
    absl::StatusOr<internal::RoutingTable> table = coordinator_->FetchPeerTable(address);
    if (!table.ok()) return;
    if (SupersedesTable(*table, *GetTable()) && LacksBlocklistChange(*table, *GetTable())) {
      RepairBlocklist(*table);
    }
    const TaskMutexLock adoption_lock(&adoption_mutex_);
    table->set_conflicting_cluster_id(GetTable()->conflicting_cluster_id());
    if (!SupersedesTable(*table, *GetTable())) return;
    InstallTable(KeepLostCommands(std::make_shared<const internal::RoutingTable>(*std::move(table)),
                                  GetTable()));
    GetCounter("lockstep_peer_tables_total", "Routing tables adopted from a peer.").Increment();
  }

  // A restore has lost the blocklist of either the peer or this process. Only etcd tells which.
  void RepairBlocklist(internal::RoutingTable& peer_table) {
    const EtcdListing listing = coordinator_->ListPrefix(kTableKey).value_or(EtcdListing());
    for (const EtcdEntry& entry : listing.entries) {
      const internal::RoutingTable etcd_table = ParseEntry(entry);
      if (LacksBlocklistChange(peer_table, etcd_table)) CopyBlocklist(etcd_table, peer_table);
    }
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
    // An epoch or a blocklist reaches a working disk before it is used, so that a restart cannot
    // undo it.
    if (table->epoch() != current->epoch() || !conflict.ok() ||
        GetBlocklistDigest(*table) != GetBlocklistDigest(*current)) {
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

  // Orders the calls of `on_table`.
  TaskMutex adoption_mutex_{scheduler_};
  // The table has commands that etcd's lacks, and a higher number. A recovery that passes it has
  // thus discarded it at an operator's request.
  bool has_reported_commands_ ABSL_GUARDED_BY(adoption_mutex_) = false;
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
  return absl::UnavailableError(
      fmt::format("the data directory belongs to cluster {}, but etcd holds cluster {}; correct "
                  "--etcd-endpoints, or stop the process and delete its data directory",
                  GetClusterIdentity(table), table.conflicting_cluster_id()));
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
