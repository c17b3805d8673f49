// Runs the real threads of controllers and members on an etcd in memory, also under
// ThreadSanitizer.

#include <deque>
#include <thread>

#include "absl/synchronization/notification.h"
#include "cluster/blocklist/blocklist_follower.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/member.h"
#include "cluster/testing/memory_coordinator.h"
#include "common/testing/assertions.h"
#include "controller/admin/blocklist_confirmation.h"
#include "controller/leader/archive.h"
#include "controller/testing/test_versions.h"
#include "manifest/format_version.h"
#include "store/testing/test_store.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// A node and a router that report every table as applied at once.
class StubServer {
 public:
  StubServer(cluster::MemoryEtcd& etcd, store::Store& store, std::string name)
      : name_(std::move(name)),
        follower_({GetThreadScheduler(), store,
                   [&](const auto& blob, const auto&) { return store::ReadBlob(store, blob); },
                   [](const auto&) { return absl::UnavailableError("no peer"); }},
                  [this](cluster::BlocklistPointer blocklist, bool /*is_verified*/) {
                    const absl::MutexLock lock(&mutex_);
                    blocklist_ = std::move(blocklist);
                  }),
        member_(cluster::Member::StartOn(
            std::make_shared<cluster::MemoryCoordinator>(etcd, GetThreadScheduler()),
            {.load_table = [] { return absl::NotFoundError("no disk"); },
             .save_table = [](const auto&) { return absl::OkStatus(); }},
            {.server = {.name = name_},
             .on_table = [this](const auto& table) { follower_.FollowTable(table); }})),
        reporter_([this](const std::stop_token& stop_token) {
          while (GetThreadScheduler().SleepFor(5ms, stop_token))
            PublishReports(*member_->GetTable());
        }) {}

  std::shared_ptr<const cluster::Blocklist> GetBlocklist() const {
    const absl::MutexLock lock(&mutex_);
    return blocklist_;
  }

 private:
  void PublishReports(const internal::RoutingTable& table) {
    internal::NodeReport node;
    internal::RouterReport router;
    node.set_zone(name_);
    node.set_index_memory_limit_bytes(uint64_t{1} << 40);
    node.set_table_number(table.number());
    node.set_max_format_version(manifest::kMaxFormatVersion);
    router.set_table_number(table.number());
    router.set_drained_table_number(table.number());
    router.set_max_format_version(manifest::kMaxFormatVersion);
    router.set_blocklist_digest(GetBlocklist()->GetDigest());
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
    member_->PublishReport(cluster::kNodeKeyPrefix, node.SerializeAsString());
    member_->PublishReport(cluster::kRouterKeyPrefix, router.SerializeAsString());
  }

  const std::string name_;
  mutable absl::Mutex mutex_;
  std::shared_ptr<const cluster::Blocklist> blocklist_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<cluster::Blocklist>();
  cluster::BlocklistFollower follower_;
  const std::unique_ptr<cluster::Member> member_;
  std::jthread reporter_;
};

struct TestController {
  TestController(cluster::MemoryEtcd& etcd, store::Store& store, const std::string& name,
                 Duration step_timeout = Leader::kStepTimeout)
      : coordinator(etcd, GetThreadScheduler()),
        leader(coordinator, name, {}, step_timeout),
        archive(leader, store, {.max_inline_blocklist_bytes = 40}) {}

  cluster::MemoryCoordinator coordinator;
  Leader leader;
  Archive archive;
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
        [&](const Snapshot& snapshot) { return snapshot.table->active().name() == name; }));
  }

  void BlockId(uint64_t id) {
    v1::UpdateBlocklistRequest request;
    request.mutable_header()->set_request_id(std::to_string(id));
    request.add_added_ids(id);
    EXPECT_OK(CallLeader([&](TestController& controller) {
      LOCKSTEP_RETURN_IF_ERROR(controller.archive.UpdateBlocklist(request));
      return WaitForBlocklistConfirmation(controller.leader, request).status();
    }));
    for (const StubServer& server : servers_) {
      EXPECT_THAT(server.GetBlocklist()->GetIds(), testing::Contains(id));
    }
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
      clients.emplace_back([&] {
        EXPECT_OK(CallLeader([](TestController& controller) {
          return controller.archive.ListReferences().status();
        }));
        etcd_.BreakStreams();
      });
      for (uint64_t index = 0; index < kIdsPerRound; ++index) {
        clients.emplace_back([&, index] { BlockId((round * kIdsPerRound) + index); });
      }
    }
    controllers_.pop_front();
  }
  EXPECT_OK(WaitForState([&](const Snapshot& snapshot) {
    return snapshot.table->epoch() == kRoundCount &&
           cluster::CountBlockedItems(*snapshot.table) == kRoundCount * kIdsPerRound;
  }));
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
  const auto command = [&](TableUpdate&) -> absl::StatusOr<uint64_t> {
    has_restored = true;
    restore_at_revision(1'000'000);
    return 0;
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
