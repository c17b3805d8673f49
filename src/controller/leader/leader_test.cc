// Runs the real threads of controllers and members on an etcd in memory, also under
// ThreadSanitizer.

#include <atomic>
#include <deque>
#include <thread>

#include "absl/synchronization/notification.h"
#include "change_log/storage/log_garbage.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/member.h"
#include "cluster/testing/default_alias.h"
#include "cluster/testing/memory_coordinator.h"
#include "common/testing/assertions.h"
#include "controller/admin/blocklist_confirmation.h"
#include "controller/core/commands.h"
#include "controller/leader/takedown_log.h"
#include "controller/testing/test_versions.h"
#include "store/testing/test_store.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// A node and a router that report every table, and the store's log, as applied at once.
class StubServer {
 public:
  StubServer(cluster::MemoryEtcd& etcd, store::Store& store, std::string name)
      : name_(std::move(name)),
        store_(store),
        member_(cluster::Member::StartOn(
            std::make_shared<cluster::MemoryCoordinator>(etcd, GetThreadScheduler()),
            {.load_table = [] { return absl::NotFoundError("no disk"); },
             .save_table = [](const auto&) { return absl::OkStatus(); }},
            {.server = {.name = name_}, .on_table = [](const auto& /*table*/) {}})),
        reporter_([this](const std::stop_token& stop_token) {
          while (GetThreadScheduler().SleepFor(5ms, stop_token))
            PublishReports(*member_->GetTable());
        }) {}

  uint64_t GetTakedownPosition() const { return takedown_position_; }
  // While this is true, the node's reports have no log, and a count of them as its size.
  void SetIsLoadingLog(bool is_loading) { is_loading_log_ = is_loading; }

 private:
  void PublishReports(const internal::RoutingTable& table) {
    internal::NodeReport node;
    internal::RouterReport router;
    node.set_zone(name_);
    node.set_index_memory_limit_bytes(uint64_t{1} << 40);
    node.set_table_number(table.number());
    const absl::StatusOr<internal::LogState> log = change_log::ReadLogState(store_, "default");
    if (!log.ok()) return;
    takedown_position_ = log->history().takedown_position();
    *node.mutable_log()->mutable_end() = log->history().end();
    node.mutable_log()->set_takedown_position(takedown_position_);
    node.mutable_log()->set_is_caught_up(true);
    node.set_cluster_id(table.cluster_id());
    router.set_table_number(table.number());
    router.set_drained_table_number(table.number());
    *router.mutable_log() = node.log();
    for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
      node.add_manifests()->set_manifest_digest(version->manifest().digest());
      router.add_prepared_manifest_digests(version->manifest().digest());
    }
    if (const internal::NodeEntry* entry = cluster::FindNode(table, name_)) {
      for (const internal::Assignment& assignment : entry->assignments()) {
        internal::ReplicaReport& replica = *node.add_replicas();
        replica.set_segment_digest(assignment.segment_digest());
        replica.set_state(internal::REPLICA_STATE_WARM);
      }
    }
    if (is_loading_log_) {
      node.clear_log();
      node.mutable_log()->set_disk_bytes(++loading_report_count_);
    }
    member_->PublishReport(cluster::kNodeKeyPrefix, node.SerializeAsString());
    member_->PublishReport(cluster::kRouterKeyPrefix, router.SerializeAsString());
  }

  const std::string name_;
  store::Store& store_;
  std::atomic<uint64_t> takedown_position_ = 0;
  std::atomic<bool> is_loading_log_ = false;
  uint64_t loading_report_count_ = 0;
  const std::unique_ptr<cluster::Member> member_;
  std::jthread reporter_;
};

class UnreachableSource final : public change_log::LogSource {
 public:
  absl::StatusOr<internal::ReadLogResponse> ReadLog(
      const internal::ReadLogRequest& /*request*/, const std::stop_token& /*stop_token*/) override {
    return absl::UnavailableError("no peer");
  }
};

struct TestController {
  TestController(cluster::MemoryEtcd& etcd, store::Store& store, const std::string& name,
                 Duration step_timeout = LeaderOptions().step_timeout)
      : coordinator(etcd, GetThreadScheduler()),
        leader(
            coordinator, store,
            {.name = name,
             .log_address = name,
             .log = {.connect = [](const auto&) { return std::make_shared<UnreachableSource>(); }},
             .step_timeout = step_timeout}) {}

  cluster::MemoryCoordinator coordinator;
  Leader leader;
  TakedownLog takedowns{leader};
};

class LeaderThreadsTest : public ::testing::Test {
 protected:
  LeaderThreadsTest() {
    for (const char* name : {"a", "b", "c"}) servers_.emplace_back(etcd_, *store_, name);
  }

  // Repeats `call` on each controller in turn, like the admin client.
  absl::Status CallLeader(const std::function<absl::Status(TestController&)>& call) {
    absl::Status status;
    for (const TimePoint deadline = Clock::now() + 60s; Clock::now() < deadline;) {
      for (TestController& controller : controllers_) {
        status = call(controller);
        if (!absl::IsUnavailable(status) && !absl::IsAborted(status)) return status;
      }
      std::this_thread::sleep_for(5ms);
    }
    return status;
  }

  absl::Status WaitForState(const std::function<bool(const Snapshot&)>& condition) {
    return CallLeader([&](TestController& controller) {
      const auto predicate = [&](const LeaderState& state) { return condition(state.snapshot); };
      const absl::StatusOr<LeaderStatePointer> state =
          controller.leader.WaitForState(1s, predicate);
      return state.ok() && predicate(**state) ? absl::OkStatus()
                                              : absl::UnavailableError("timeout");
    });
  }

  void RollOutVersion(const std::string& name) {
    v1::CommandHeader header;
    header.set_request_id(name);
    EXPECT_OK(CallLeader([&](TestController& controller) {
      const auto command = [&](TableUpdate& update) {
        Candidate candidate = MakeCandidate(name, "space", MakeEvenSizes(6));
        candidate.checked_epoch = update.table.epoch();
        return StartRollout(update, candidate, {});
      };
      return controller.leader.RunCommand(header, command).status();
    }));
    EXPECT_OK(WaitForState(
        [&](const Snapshot& snapshot) { return GetActive(*snapshot.table).name() == name; }));
  }

  void BlockId(uint64_t id) {
    v1::UpdateBlocklistRequest request;
    request.mutable_header()->set_request_id(std::to_string(id));
    request.add_added_ids(id);
    uint64_t position = 0;
    EXPECT_OK(CallLeader([&](TestController& controller) {
      LOCKSTEP_ASSIGN_OR_RETURN(position, controller.takedowns.UpdateBlocklist(request));
      return WaitForTakedown(controller.leader, position, 15s);
    }));
    EXPECT_GT(position, 0U);
    for (const StubServer& server : servers_) EXPECT_GE(server.GetTakedownPosition(), position);
  }

  cluster::MemoryEtcd etcd_;
  store::TestStore store_;
  std::deque<StubServer> servers_;
  std::deque<TestController> controllers_;
};

TEST_F(LeaderThreadsTest, ConcurrentCommandsSurviveChangesOfLeader) {
  constexpr uint64_t kRoundCount = 3;
  constexpr uint64_t kIdsPerRound = 8;
  controllers_.emplace_back(etcd_, *store_, "controller");
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    ASSERT_OK(WaitForState([](const Snapshot& snapshot) {
      return snapshot.reports.nodes.size() == 3 && snapshot.reports.routers.size() == 3;
    }));
    controllers_.emplace_back(etcd_, *store_, fmt::format("controller-{}", round));
    {
      std::vector<std::jthread> clients;
      clients.emplace_back([&] { RollOutVersion(fmt::format("v{}", round)); });
      clients.emplace_back([&] { etcd_.BreakStreams(); });
      for (uint64_t index = 0; index < kIdsPerRound; ++index) {
        clients.emplace_back([&, index] { BlockId((round * kIdsPerRound) + index); });
      }
    }
    controllers_.pop_front();
  }
  EXPECT_OK(WaitForState(
      [&](const Snapshot& snapshot) { return snapshot.table->epoch() == kRoundCount; }));
  EXPECT_OK(CallLeader([&](TestController& controller) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blocklist, controller.takedowns.ReadBlocklist());
    EXPECT_EQ(blocklist->CountEntries(), kRoundCount * kIdsPerRound);
    return absl::OkStatus();
  }));
}

TEST_F(LeaderThreadsTest, VisiblePointOnlyRisesWithinTheLogAndListsEveryEarlierRouter) {
  TestController& controller = controllers_.emplace_back(etcd_, *store_, "controller");
  RollOutVersion("v1");
  internal::LogPoint end;
  ASSERT_OK(WaitForState([&](const Snapshot& snapshot) {
    end = snapshot.log->history().end();
    return end.position() > 1;
  }));
  internal::LogPoint lost_point;
  lost_point.set_position(end.position() + 100);
  ASSERT_OK(controller.coordinator.PutIf(
      {}, {cluster::kVisiblePointKey, lost_point.SerializeAsString()}));
  ASSERT_OK(controller.coordinator.PutIf({}, {std::string(cluster::kRouterKeyPrefix) + "new", ""}));
  const std::string joining_key = std::string(cluster::kJoiningRouterKeyPrefix) + "1";
  const int64_t lease_id = *controller.coordinator.GrantLease(3600s);
  ASSERT_OK(controller.coordinator.PutIf({}, {.key = joining_key, .lease_id = lease_id}));
  for (const uint64_t position : {end.position(), end.position() - 1}) {
    ASSERT_OK(CallLeader([&](TestController& candidate) -> absl::Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const Reports reports,
                                candidate.leader.RecordVisiblePosition(position));
      EXPECT_TRUE(reports.routers.contains("new"));
      EXPECT_TRUE(reports.routers.contains(joining_key));
      return absl::OkStatus();
    }));
    EXPECT_EQ(controller.coordinator.ListPrefix(cluster::kVisiblePointKey)->entries.at(0).value,
              end.SerializeAsString());
  }
}

TEST_F(LeaderThreadsTest, FirstEntryWaitsForANodeThatHasReadItsLog) {
  // Returns the lowest count among the three nodes, once it exceeds `count`.
  const auto wait_for_loading_reports = [&](uint64_t count) {
    uint64_t lowest_count = 0;
    EXPECT_OK(WaitForState([&](const Snapshot& snapshot) {
      lowest_count = snapshot.reports.nodes.size() == 3 ? UINT64_MAX : 0;
      for (const auto& [name, report] : snapshot.reports.nodes) {
        lowest_count = std::min(lowest_count, report->log().disk_bytes());
      }
      return lowest_count > count && snapshot.log_health.ok();
    }));
    return lowest_count;
  };
  const auto read_position = [&] {
    return change_log::ReadLogState(*store_, "default").value().history().end().position();
  };
  controllers_.emplace_back(etcd_, *store_, "first");
  ASSERT_OK(
      WaitForState([](const Snapshot& snapshot) { return snapshot.table->nodes_size() == 3; }));
  for (StubServer& server : servers_) server.SetIsLoadingLog(true);
  wait_for_loading_reports(0);
  controllers_.clear();
  const uint64_t position = read_position();
  controllers_.emplace_back(etcd_, *store_, "second");
  wait_for_loading_reports(wait_for_loading_reports(0) + 20);
  EXPECT_EQ(read_position(), position);
  for (StubServer& server : servers_) server.SetIsLoadingLog(false);
  EXPECT_TRUE(WaitUntil([&] { return read_position() > position; }));
}

TEST_F(LeaderThreadsTest, CommandThatReachesARestoredEtcdIsNotAcknowledged) {
  controllers_.emplace_back(etcd_, *store_, "controller");
  ASSERT_OK(WaitForState([](const Snapshot& snapshot) {
    return snapshot.reports.nodes.size() == 3 && snapshot.reports.routers.size() == 3;
  }));
  RollOutVersion("v1");
  const auto restore_at_revision = [&](int64_t revision) {
    cluster::MemoryEtcd::State backup = etcd_.SaveBackup();
    backup.revision = revision;
    etcd_.RestoreBackup(std::move(backup), Clock::now());
  };
  restore_at_revision(2'000'000);
  BlockId(1);
  v1::CommandHeader header;
  header.set_request_id("during the restore");
  bool has_restored = false;
  absl::Status status;
  const auto command = [&](TableUpdate&) -> CommandResult {
    has_restored = true;
    restore_at_revision(1'000'000);
    return MakeResponse(0);
  };
  EXPECT_OK(CallLeader([&](TestController& controller) {
    status = controller.leader.RunCommand(header, command).status();
    return has_restored ? absl::OkStatus() : status;
  }));
  EXPECT_EQ(status.code(), absl::StatusCode::kUnavailable);
  BlockId(2);
}

TEST_F(LeaderThreadsTest, AStandbyReplacesALeaderThatHangsUntilItRecovers) {
  Leader& first = controllers_.emplace_back(etcd_, *store_, "first", /*step_timeout=*/1s).leader;
  absl::Notification has_entered_step;
  absl::Notification may_leave_step;
  std::jthread client([&] {
    const auto hang = [&](TableUpdate&) {
      has_entered_step.Notify();
      may_leave_step.WaitForNotification();
      return absl::OkStatus();
    };
    while (!first.InspectUpdate(hang).ok()) std::this_thread::sleep_for(5ms);
  });
  has_entered_step.WaitForNotification();
  {
    const TestController second(etcd_, *store_, "second");
    const auto has_taken_over = [&] {
      etcd_.ExpireLeases(Clock::now());
      return second.leader.GetState().ok();
    };
    EXPECT_TRUE(WaitUntil(has_taken_over, 60s));
    EXPECT_THAT(first.GetState(), HasError(absl::StatusCode::kUnavailable, "first hangs"));
    may_leave_step.Notify();
  }
  EXPECT_TRUE(WaitUntil([&] { return first.RunStep().ok(); }, 60s));
}

}  // namespace
}  // namespace lockstep::controller
