// The real leader, and real members and log followers, on a real etcd without indexes or queries.
// run_stub_cluster.sh runs the nodes in some processes, and the leader and routers in another.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>

#include "absl/synchronization/mutex.h"
#include "change_log/follower/log_follower.h"
#include "change_log/follower/log_service.h"
#include "cluster/etcd/etcd_client.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/member.h"
#include "cluster/testing/default_alias.h"
#include "common/digest.h"
#include "common/process.h"
#include "controller/leader/leader.h"
#include "controller/testing/test_versions.h"
#include "net/grpc.h"
#include "store/directory_store.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

struct Flags {
  ServerOptions server;
  uint32_t first_node = 0;
  uint32_t node_count = 1000;
  uint32_t shard_count = 480;
  uint32_t router_count = 16;
  uint32_t rollback_count = 10;
  uint32_t entry_count = 50;
};

constexpr Duration kEntryInterval = 200ms;
constexpr uint32_t kChangesPerEntry = 100;

// run_stub_cluster.sh compares the times of all processes, which share the monotonic clock.
void PrintLogEvent(std::string_view event, uint64_t position, TimePoint time) {
  fmt::print("{} {} {:.4f}\n", event, position, ToSeconds(time.time_since_epoch()));
}

std::unique_ptr<store::Store> OpenSharedStore(const Flags& flags) {
  auto store = store::OpenStore(flags.server.data_directory / "store").value();
  LOCKSTEP_CHECK(store->CreateIfAbsent().ok());
  return store;
}

std::shared_ptr<change_log::LogSource> ConnectLogSource(const std::string& address) {
  return change_log::ConnectLogSource(address, {});
}

// Serves a log on a free loopback port.
class LogServer {
 public:
  explicit LogServer(change_log::LogService::SourceGetter get_source)
      : service_(std::move(get_source)),
        server_(StartGrpcServer(
                    {"127.0.0.1", 0}, {}, Audience::kCluster,
                    [&](grpc::ServerBuilder& builder) { builder.RegisterService(&service_); })
                    .value()) {}

  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", server_.port); }

 private:
  change_log::LogService service_;
  GrpcServer server_;
};

// Follows and serves the log as a node does, and prints when each entry arrives. Never stopped.
class StubFollower : public change_log::LogSubscriber {
 public:
  StubFollower(const ServerOptions& server, store::Store& store)
      : local_store_(store::OpenDirectoryStore(server.data_directory / "log")),
        follower_(
            change_log::LogFollower::Start({GetThreadScheduler(), store, *local_store_,
                                            server.cluster_name, server.name, ConnectLogSource},
                                           *this)),
        server_([this] { return follower_; }) {}

  void FollowTable(const cluster::TablePointer& table) { follower_->FollowTable(table); }
  std::string GetAddress() const { return server_.GetAddress(); }

  void ApplyEntry(const change_log::EntryPointer& entry) override {
    PrintLogEvent("received", entry->GetPosition(), Clock::now());
  }

 private:
  const std::unique_ptr<store::Store> local_store_;
  const std::shared_ptr<change_log::LogFollower> follower_;
  const LogServer server_;
};

internal::NodeReport MakeNodeReport(const internal::RoutingTable& table, const std::string& name,
                                    uint32_t index) {
  internal::NodeReport report;
  report.set_zone(fmt::format("zone-{}", index % 3));
  report.set_query_address("127.0.0.1:1");
  report.set_cluster_id(table.cluster_id());
  report.set_table_number(table.number());
  report.mutable_log()->set_is_caught_up(true);
  *report.mutable_log()->mutable_end() = table.log_point();
  report.set_index_memory_limit_bytes(uint64_t{1} << 40);
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    report.add_manifests()->set_manifest_digest(version->manifest().digest());
  }
  if (const internal::NodeEntry* entry = cluster::FindNode(table, name)) {
    for (const internal::Assignment& assignment : entry->assignments()) {
      internal::ReplicaReport& replica = *report.add_replicas();
      replica.set_segment_digest(assignment.segment_digest());
      replica.set_state(internal::REPLICA_STATE_WARM);
    }
  }
  return report;
}

internal::RouterReport MakeRouterReport(const internal::RoutingTable& table) {
  internal::RouterReport report;
  report.set_peer_address("127.0.0.1:1");
  report.set_cluster_id(table.cluster_id());
  report.set_table_number(table.number());
  report.mutable_log()->set_is_caught_up(true);
  *report.mutable_log()->mutable_end() = table.log_point();
  report.set_drained_table_number(table.number());
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    report.add_prepared_manifest_digests(version->manifest().digest());
  }
  return report;
}

// A member that reports each table as applied at once.
class StubMember {
 public:
  StubMember(const Flags& flags, store::Store& store, bool is_router, uint32_t index)
      : is_router_(is_router),
        index_(index),
        name_(fmt::format("{}-{}", is_router ? "router" : "node", index)) {
    ServerOptions server = flags.server;
    server.name = name_;
    server.data_directory /= name_;
    if (!is_router) follower_.emplace(server, store);
    const auto adopt_table = [this](const cluster::TablePointer& table) {
      if (follower_) follower_->FollowTable(table);
      PublishReport(*table);
    };
    auto member = cluster::Member::Start({server, is_router, adopt_table});
    LOCKSTEP_CHECK(member.ok());
    {
      const absl::MutexLock lock(&mutex_);
      member_ = *std::move(member);
    }
    RefreshReport();
  }

  // Real members report their load and memory once per second.
  void RefreshReport() { PublishReport(*member_->GetTable()); }

  TimePoint GetEpochTime() const {
    const absl::MutexLock lock(&mutex_);
    return epoch_time_;
  }

 private:
  void PublishReport(const internal::RoutingTable& table) {
    const absl::MutexLock lock(&mutex_);
    if (member_ == nullptr || table.number() < table_number_) return;
    table_number_ = table.number();
    if (std::exchange(epoch_, table.epoch()) != table.epoch()) epoch_time_ = Clock::now();
    if (is_router_)
      return member_->PublishReport(cluster::kRouterKeyPrefix,
                                    MakeRouterReport(table).SerializeAsString());
    internal::NodeReport report = MakeNodeReport(table, name_, index_);
    report.set_grpc_address(follower_->GetAddress());
    report.set_resident_set_bytes(++report_count_);
    member_->PublishReport(cluster::kNodeKeyPrefix, report.SerializeAsString());
  }

  const bool is_router_;
  const uint32_t index_;
  const std::string name_;
  std::optional<StubFollower> follower_;
  mutable absl::Mutex mutex_;
  uint64_t table_number_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t epoch_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t report_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint epoch_time_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<cluster::Member> member_;
};

void RunNodes(const Flags& flags) {
  const auto store = OpenSharedStore(flags);
  std::deque<StubMember> nodes;
  for (uint32_t index = 0; index < flags.node_count; ++index) {
    nodes.emplace_back(flags, *store, false, flags.first_node + index);
  }
  for (size_t index = 0;; ++index) {
    std::this_thread::sleep_for(Duration(1s) / nodes.size());
    nodes[index % nodes.size()].RefreshReport();
  }
}

controller::Candidate MakeVersion(const std::string& name, uint32_t shard_count) {
  controller::Candidate candidate =
      controller::MakeCandidate(name, name, controller::MakeEvenSizes(shard_count));
  for (internal::SegmentEntry& segment : *candidate.version.mutable_segments()) {
    segment.set_digest(ComputeDigest(segment.digest()));
  }
  return candidate;
}

void WaitForState(const controller::Leader& leader,
                  const std::function<bool(const controller::Snapshot&)>& condition) {
  const auto predicate = [&](const controller::LeaderState& state) {
    return condition(state.snapshot);
  };
  for (auto state = leader.GetState(); !state.ok() || !predicate(**state);
       state = leader.WaitForState(1s, predicate)) {
    if (!state.ok()) std::this_thread::sleep_for(10ms);
  }
}

// Returns when the command's rollout is active.
void RunCommand(controller::Leader& leader, const controller::CommandFunction& command) {
  v1::CommandHeader header;
  header.set_request_id(std::to_string(Clock::now().time_since_epoch().count()));
  absl::Status status;
  while (absl::IsUnavailable(status = leader.RunCommand(header, command).status())) {
    std::this_thread::sleep_for(10ms);
  }
  LOCKSTEP_CHECK(status.ok());
  WaitForState(leader, [](const controller::Snapshot& snapshot) {
    return snapshot.table->controller().rollouts().rbegin()->phase() >= v1::ROLLOUT_PHASE_ACTIVE;
  });
}

void PrintTimes(std::string_view label, std::vector<Duration> times) {
  std::ranges::sort(times);
  fmt::print("{}: median {:.1f} ms, worst {:.1f} ms\n", label,
             ToSeconds(times[times.size() / 2]) * 1e3, ToSeconds(times.back()) * 1e3);
}

// Appends entries of deletions, and prints when each append began.
void AppendEntries(change_log::LogWriter& writer, uint32_t entry_count) {
  for (uint32_t entry = 0; entry < entry_count; ++entry) {
    std::vector<v1::Change> changes(kChangesPerEntry);
    for (uint32_t index = 0; index < kChangesPerEntry; ++index) {
      changes[index].mutable_delete_()->set_id(std::to_string(entry * kChangesPerEntry + index));
    }
    const TimePoint start_time = Clock::now();
    PrintLogEvent("appended", writer.AppendChanges(std::move(changes), {}).value().position(),
                  start_time);
    std::this_thread::sleep_until(start_time + kEntryInterval);
  }
}

[[noreturn]] void RunLeader(Flags flags) {
  flags.server.name = "controller";
  // With a leader, each join would send a table to every node, which takes minutes on a few cores.
  cluster::EtcdClient etcd(flags.server.etcd_endpoints, flags.server.security,
                           flags.server.reserves_etcd_member ? cluster::EtcdPriority::kHigh
                                                             : cluster::EtcdPriority::kNone);
  while (etcd.ListPrefix(cluster::kNodeKeyPrefix).value_or(cluster::EtcdListing()).entries.size() <
         flags.node_count) {
    std::this_thread::sleep_for(200ms);
  }
  const auto store = OpenSharedStore(flags);
  std::atomic<controller::Leader*> started_leader = nullptr;
  const LogServer log_server([&]() -> absl::StatusOr<std::shared_ptr<change_log::LogSource>> {
    if (started_leader == nullptr) return absl::UnavailableError("the leader is starting");
    return started_leader.load()->GetWriter();
  });
  controller::Leader leader(etcd, *store,
                            {.name = flags.server.name,
                             .log_address = log_server.GetAddress(),
                             .log = {flags.server.cluster_name, ConnectLogSource}});
  started_leader = &leader;
  std::deque<StubMember> routers;
  for (uint32_t index = 0; index < flags.router_count; ++index)
    routers.emplace_back(flags, *store, true, index);
  WaitForState(leader, [&](const controller::Snapshot& snapshot) {
    return snapshot.reports.nodes.size() == flags.node_count &&
           snapshot.reports.routers.size() == flags.router_count;
  });
  for (const std::string name : {"v1", "v2"}) {
    std::this_thread::sleep_for(3s);
    const TimePoint start_time = Clock::now();
    RunCommand(leader, [&](controller::TableUpdate& update) {
      controller::Candidate candidate = MakeVersion(name, flags.shard_count);
      candidate.checked_epoch = update.table.epoch();
      return controller::StartRollout(update, candidate, {});
    });
    fmt::print("rollout of {}: {:.2f} s\n", name, ToSeconds(Clock::now() - start_time));
  }
  std::vector<Duration> start_times;
  std::vector<Duration> first_switch_times;
  std::vector<Duration> switch_times;
  std::vector<Duration> command_times;
  for (uint32_t round = 0; round < flags.rollback_count; ++round) {
    std::this_thread::sleep_for(3s);
    const TimePoint start_time = Clock::now();
    RunCommand(leader, [&](controller::TableUpdate& update) {
      start_times.push_back(Clock::now() - start_time);
      return controller::StartRollbackFrom(update, {}, std::string(GetActive(update.table).name()),
                                           {});
    });
    command_times.push_back(Clock::now() - start_time);
    first_switch_times.push_back(
        std::ranges::min_element(routers, {}, &StubMember::GetEpochTime)->GetEpochTime() -
        start_time);
    switch_times.push_back(
        std::ranges::max_element(routers, {}, &StubMember::GetEpochTime)->GetEpochTime() -
        start_time);
  }
  WaitForState(leader, [](const controller::Snapshot& snapshot) {
    fmt::print("{} nodes, table of {} kB\n", snapshot.reports.nodes.size(),
               snapshot.table->ByteSizeLong() / 1000);
    return true;
  });
  PrintTimes("command to its update", start_times);
  PrintTimes("command to the first router", first_switch_times);
  PrintTimes("command to the last router", switch_times);
  PrintTimes("command to active", command_times);
  AppendEntries(*leader.GetWriter().value(), flags.entry_count);
  std::this_thread::sleep_for(3s);
  // The nodes' calls to log_server would outlive the leader.
  std::quick_exit(0);
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) {
  lockstep::Flags flags;
  CLI::App command(
      "Measures activations and log delivery on a real etcd with stub nodes and routers");
  command.add_option("--etcd-endpoints", flags.server.etcd_endpoints)->required()->delimiter(',');
  command.add_option("--data-directory", flags.server.data_directory)->required();
  command.add_flag("--reserve-etcd-member", flags.server.reserves_etcd_member);
  command.add_option("--nodes", flags.node_count);
  command.add_option("--shards", flags.shard_count);
  command.add_option("--routers", flags.router_count);
  command.add_option("--rollbacks", flags.rollback_count);
  command.add_option("--entries", flags.entry_count);
  const CLI::Option* first_node = command.add_option(
      "--first-node", flags.first_node, "Run nodes from this index on, and nothing else");
  CLI11_PARSE(command, argc, argv);
  setlinebuf(stdout);
  spdlog::set_level(spdlog::level::warn);
  first_node->empty() ? lockstep::RunLeader(flags) : lockstep::RunNodes(flags);
}
