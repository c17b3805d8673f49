#include "node/core/reconciler.h"

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class ReconcilerTest : public testing::Test {
 protected:
  ReconcilerTest() {
    EditActive(table_) = MakeVersionEntry("a", {100, 100, 100});
    EditStaged(table_) = MakeVersionEntry("b", {100, 100, 100});
  }

  std::vector<std::string> StartLoads() {
    const ReconcileActions actions = reconciler_.ReconcileReplicas(table_, now_);
    unloaded_digests_ = actions.unloaded_digests;
    std::vector<std::string> digests;
    digests.reserve(actions.loads.size());
    for (const LoadAction& load : actions.loads) digests.push_back(load.segment.digest());
    return digests;
  }

  void LoadAll(const std::vector<std::string>& digests) {
    AssignSegments(table_, digests);
    for (auto loads = StartLoads(); !loads.empty(); loads = StartLoads()) {
      for (const auto& digest : loads) reconciler_.SetState(digest, internal::REPLICA_STATE_WARM);
    }
  }

  internal::NodeReport GetReport() const {
    internal::NodeReport report;
    reconciler_.FillReport(report);
    return report;
  }

  internal::RoutingTable table_;
  Reconciler reconciler_{kTestNodeName, 300};
  TimePoint now_ = TimePoint() + 1h;
  std::vector<std::string> unloaded_digests_;
};

TEST_F(ReconcilerTest, ActiveVersionLoadsFirstAndFetchesAreLimited) {
  AssignSegments(table_, {"b0", "a2", "a1"});
  EXPECT_THAT(StartLoads(), ElementsAre("a1", "a2"));
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_EQ(GetReport().index_bytes(), 200);
  EXPECT_EQ(GetReport().replicas_size(), 3);
  reconciler_.SetState("a1", internal::REPLICA_STATE_LOADING);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
}

TEST_F(ReconcilerTest, StepsDoNotGrowWithTheNumberOfSmallReplicas) {
  constexpr size_t kShardCount = 1024;
  std::vector<std::string> digests(kShardCount);
  for (size_t shard = 0; shard < kShardCount; ++shard) digests[shard] = fmt::format("a{}", shard);
  const auto count_first_loads = [&](uint64_t segment_bytes) {
    EditActive(table_) = MakeVersionEntry("a", std::vector(kShardCount, segment_bytes));
    AssignSegments(table_, digests);
    return Reconciler(kTestNodeName, uint64_t{1} << 40)
        .ReconcileReplicas(table_, now_)
        .loads.size();
  };
  EXPECT_EQ(count_first_loads(100), kShardCount / 64);
  EXPECT_EQ(count_first_loads(4 << 20), 2);
}

TEST_F(ReconcilerTest, LoadWaitsUntilUnloadedBytesAreFree) {
  LoadAll({"a0", "a1", "a2"});
  AssignSegments(table_, {"a0", "a1", "b0"});
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_THAT(unloaded_digests_, ElementsAre("a2"));
  EXPECT_EQ(reconciler_.GetState("a2"), internal::REPLICA_STATE_UNLOADING);
  EXPECT_THAT(GetReport().replicas(3).error(), testing::HasSubstr("limit of 300 bytes"));
  reconciler_.ReleaseReplica("a2", absl::OkStatus(), now_);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
  EXPECT_EQ(GetReport().peak_index_bytes(), 300);
}

TEST_F(ReconcilerTest, LoadThatDoesNotFitBesideTheChangesIsReported) {
  LoadAll({"a0"});
  reconciler_.SetLiveUsage({.size_bytes = 110}, now_);
  EXPECT_FALSE(GetReport().is_memory_full());
  EXPECT_EQ(GetReport().required_live_bytes(), 0);
  AssignSegments(table_, {"a0", "b0"});
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_EQ(GetReport().required_live_bytes(), 123);
  reconciler_.SetLiveUsage({.size_bytes = 89}, now_);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
  EXPECT_TRUE(GetReport().is_memory_full());
  EXPECT_EQ(GetReport().peak_index_bytes(), 289);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 300);
}

TEST_F(ReconcilerTest, RefusedReplayIsReportedUntilTheRetryDelayEnds) {
  reconciler_.SetLiveUsage({.size_bytes = 10, .refused_bytes = 50}, now_);
  reconciler_.SetLiveUsage({.size_bytes = 30, .replaying_bytes = 20}, now_);
  EXPECT_EQ(GetReport().required_live_bytes(), 60);
  reconciler_.SetLiveUsage({.size_bytes = 10}, now_ + Reconciler::kFailedRetryDelay);
  EXPECT_EQ(GetReport().required_live_bytes(), 0);
}

TEST_F(ReconcilerTest, OnlyAShortageRaisesTheRequiredBytes) {
  reconciler_.SetLiveUsage({.size_bytes = 30, .refused_bytes = 50}, now_);
  reconciler_.SetLiveUsage({.size_bytes = 10}, now_);
  EXPECT_EQ(GetReport().required_live_bytes(), 60);
  // The repeated replay succeeds.
  reconciler_.SetLiveUsage({.size_bytes = 55}, now_);
  EXPECT_EQ(GetReport().required_live_bytes(), 60);
  reconciler_.SetLiveUsage({.size_bytes = 55, .refused_bytes = 50}, now_);
  EXPECT_EQ(GetReport().required_live_bytes(), 105);
}

TEST_F(ReconcilerTest, LoadWaitsForTheMemoryOfChangesWhileAReplicaUnloads) {
  LoadAll({"a0", "a1"});
  reconciler_.SetLiveUsage({.size_bytes = 10}, now_);
  AssignSegments(table_, {"a0", "b0"});
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_FALSE(GetReport().is_memory_full());
  reconciler_.ReleaseReplica("a1", absl::OkStatus(), now_);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
  EXPECT_EQ(GetReport().peak_index_bytes(), 210);
}

TEST_F(ReconcilerTest, SurplusMergedListsYieldToALoadBesideChanges) {
  LoadAll({"a0"});
  ASSERT_TRUE(reconciler_.ReserveMergedBytes(90));
  reconciler_.SetLiveUsage({.size_bytes = 20}, now_);
  AssignSegments(table_, {"a0", "b0"});
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_TRUE(reconciler_.IsBlockedByMergedLists());
  reconciler_.ReleaseMergedBytes(90);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
}

TEST_F(ReconcilerTest, LoadedSegmentCountsTheIdOverridesOfItsCurrentVersion) {
  LoadAll({"a0"});
  EditActive(table_).mutable_segments(0)->set_id_overrides_size_bytes(8);
  EXPECT_THAT(StartLoads(), ElementsAre());
  EXPECT_EQ(GetReport().index_bytes(), 108);
  reconciler_.ReleaseReplica("a0", absl::UnavailableError(""), now_);
  EXPECT_EQ(GetReport().index_bytes(), 0);
}

TEST_F(ReconcilerTest, OptionalMergedListsLeaveMemoryForChanges) {
  LoadAll({"a0", "a1"});
  reconciler_.SetLiveUsage({.size_bytes = 30}, now_);
  EXPECT_FALSE(reconciler_.ReserveMergedBytes(35));
  EXPECT_TRUE(reconciler_.ReserveMergedBytes(34));
  EXPECT_FALSE(GetReport().is_memory_full());
}

TEST_F(ReconcilerTest, MemoryIsFullBeforeTheChangesReachTheLimit) {
  LoadAll({"a0", "a1"});
  reconciler_.SetLiveUsage({.size_bytes = 90}, now_);
  EXPECT_TRUE(GetReport().is_memory_full());
  reconciler_.SetLiveUsage({.size_bytes = 10}, now_);
  EXPECT_FALSE(GetReport().is_memory_full());
}

TEST_F(ReconcilerTest, ReplicasWithoutAKnownAssignmentAreKept) {
  LoadAll({"a0"});
  table_.clear_active_versions();
  StartLoads();
  EXPECT_THAT(unloaded_digests_, IsEmpty());
  table_.clear_nodes();
  StartLoads();
  EXPECT_EQ(reconciler_.GetState("a0"), internal::REPLICA_STATE_WARM);
}

TEST_F(ReconcilerTest, DrainingAssignmentIsNotLoaded) {
  AssignSegments(table_, {"a0"}).mutable_assignments(0)->set_draining(true);
  EXPECT_THAT(StartLoads(), IsEmpty());
}

TEST_F(ReconcilerTest, ReassignedReplicaFinishesUnloadingAndLoadsAgain) {
  AssignSegments(table_, {"a0"});
  StartLoads();
  AssignSegments(table_, {});
  StartLoads();
  AssignSegments(table_, {"a0"});
  reconciler_.SetState("a0", internal::REPLICA_STATE_WARM);
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_EQ(reconciler_.GetState("a0"), internal::REPLICA_STATE_UNLOADING);
  reconciler_.ReleaseReplica("a0", absl::CancelledError(), now_);
  EXPECT_THAT(StartLoads(), ElementsAre("a0"));
}

TEST_F(ReconcilerTest, TransientErrorsBackOffAndDoNotStarveOtherSegments) {
  AssignSegments(table_, {"a0", "a1", "a2"});
  for (const auto& digest : StartLoads()) {
    reconciler_.ReleaseReplica(digest, absl::UnavailableError("store down"), now_);
  }
  EXPECT_EQ(GetReport().index_bytes(), 0);
  EXPECT_EQ(GetReport().replicas(0).error(), "store down");
  EXPECT_EQ(reconciler_.GetNextRetryTime(now_), now_ + 100ms);
  now_ += 100ms;
  EXPECT_THAT(StartLoads(), ElementsAre("a2", "a0"));
  reconciler_.ReleaseReplica("a0", absl::UnavailableError("store down"), now_);
  EXPECT_EQ(reconciler_.GetNextRetryTime(now_), now_ + 200ms);
}

TEST_F(ReconcilerTest, SegmentsThatNoPeerReadsFromTheStoreComeFirst) {
  AssignSegments(table_, {"b0", "b1", "b2"});
  AssignSegments(table_, {"b0", "b1", "b2"}, "peer");
  EXPECT_THAT(StartLoads(), ElementsAre("b0", "b2"));
}

TEST_F(ReconcilerTest, FailedAllocationLowersTheLimitUntilMemoryIsFree) {
  LoadAll({"a0"});
  AssignSegments(table_, {"a0", "b0"});
  StartLoads();
  EXPECT_FALSE(reconciler_.NeedsMemoryHeadroom(now_));
  reconciler_.ReleaseReplica("b0", absl::ResourceExhaustedError("out of memory"), now_);
  ASSERT_TRUE(reconciler_.NeedsMemoryHeadroom(now_));
  reconciler_.SetMemoryHeadroom(40, now_);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 140);

  now_ += Reconciler::kHeadroomInterval;
  ASSERT_TRUE(reconciler_.NeedsMemoryHeadroom(now_));
  reconciler_.SetMemoryHeadroom(0, now_);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 140);
  EXPECT_THAT(StartLoads(), IsEmpty());
  reconciler_.SetMemoryHeadroom(1000, now_);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 300);
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
  EXPECT_FALSE(reconciler_.NeedsMemoryHeadroom(now_ + 1h));
}

TEST_F(ReconcilerTest, LoweredLimitCoversRunningFetchesAndMergedLists) {
  LoadAll({"a0"});
  ASSERT_TRUE(reconciler_.ReserveMergedBytes(10));
  EditStaged(table_) = MakeVersionEntry("c", {60, 60});
  AssignSegments(table_, {"a0", "c0", "c1"});
  ASSERT_THAT(StartLoads(), ElementsAre("c0", "c1"));
  reconciler_.ReleaseReplica("c0", absl::ResourceExhaustedError("out of memory"), now_);
  reconciler_.SetMemoryHeadroom(5, now_);
  EXPECT_EQ(GetReport().index_bytes(), 170);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 170);

  reconciler_.ReleaseReplica("c1", absl::ResourceExhaustedError("out of memory"), now_);
  now_ += 1s;
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_EQ(GetReport().index_bytes(), 110);
  EXPECT_EQ(GetReport().index_memory_limit_bytes(), 115);
}

TEST_F(ReconcilerTest, FailureUnderOneManifestDoesNotCountForAnother) {
  AssignSegments(table_, {"a0"});
  StartLoads();
  reconciler_.ReleaseReplica("a0", absl::DataLossError("the manifest is missing"), now_);
  EditActive(table_).mutable_manifest()->set_digest("refresh");
  EXPECT_THAT(StartLoads(), ElementsAre("a0"));
}

TEST_F(ReconcilerTest, ContentErrorFailsUntilReassignmentOrRetry) {
  AssignSegments(table_, {"b0"});
  StartLoads();
  reconciler_.ReleaseReplica("b0", absl::DataLossError("checksum"), now_);
  EXPECT_THAT(StartLoads(), IsEmpty());
  EXPECT_EQ(reconciler_.GetState("b0"), internal::REPLICA_STATE_FAILED);
  EXPECT_EQ(GetReport().index_bytes(), 0);

  AssignSegments(table_, {});
  StartLoads();
  EXPECT_THAT(GetReport().replicas(), IsEmpty());
  AssignSegments(table_, {"b0"});
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));

  reconciler_.ReleaseReplica("b0", absl::DataLossError("checksum"), now_);
  now_ += Reconciler::kFailedRetryDelay;
  EXPECT_THAT(StartLoads(), ElementsAre("b0"));
}

TEST_F(ReconcilerTest, LoadingCoversThePreviousVersionAndTransientErrors) {
  EditPrevious(table_) = MakeVersionEntry("p", {100, 400});
  LoadAll({"a0"});
  AssignSegments(table_, {"a0", "p0", "p1", "b0"});
  EXPECT_THAT(StartLoads(), ElementsAre("p0", "b0"));
  EXPECT_TRUE(reconciler_.IsLoadingVersionInUse(table_));
  reconciler_.ReleaseReplica("p0", absl::UnavailableError("store down"), now_);
  EXPECT_TRUE(reconciler_.IsLoadingVersionInUse(table_));
  now_ += 1s;
  EXPECT_THAT(StartLoads(), ElementsAre("p0"));
  reconciler_.SetState("p0", internal::REPLICA_STATE_WARM);
  EXPECT_FALSE(reconciler_.IsLoadingVersionInUse(table_));
}

TEST_F(ReconcilerTest, FailedReplicaCountsAsLoadingWhileAnotherNodeServesIt) {
  AssignSegments(table_, {"a0"});
  AssignSegments(table_, {"a0"}, "peer").mutable_assignments(0)->set_routable(true);
  EXPECT_THAT(StartLoads(), ElementsAre("a0"));
  reconciler_.ReleaseReplica("a0", absl::DataLossError("wrong answers"), now_);
  EXPECT_TRUE(reconciler_.IsLoadingVersionInUse(table_));
  AssignSegments(table_, {}, "peer");
  EXPECT_FALSE(reconciler_.IsLoadingVersionInUse(table_));
}

class RestorationTest : public ReconcilerTest {
 protected:
  // Activates version b with two serving replicas of b0, and assigns the third to this node.
  RestorationTest() {
    LoadAll({"b1"});
    EditActive(table_) = GetStaged(table_);
    table_.clear_staged_versions();
    AssignSegments(table_, {"b0", "b1"}).mutable_assignments(0)->set_repair(true);
    for (const char* name : {"peer-1", "peer-2"}) {
      AssignSegments(table_, {"b0"}, name).mutable_assignments(0)->set_routable(true);
    }
  }

  bool IsLoadedAsRepair(Reconciler& reconciler) {
    return reconciler.ReconcileReplicas(table_, now_).loads.at(0).repair;
  }
};

TEST_F(RestorationTest, ThirdReplicaAfterARolloutIsNoRepair) {
  EXPECT_FALSE(IsLoadedAsRepair(reconciler_));
}

TEST_F(RestorationTest, SecondReplicaIsARepair) {
  AssignSegments(table_, {}, "peer-2");
  EXPECT_TRUE(IsLoadedAsRepair(reconciler_));
}

TEST_F(RestorationTest, LoadWithASuspectNodeIsARepair) {
  AssignSegments(table_, {}, "peer-3").set_suspect(true);
  EXPECT_TRUE(IsLoadedAsRepair(reconciler_));
}

TEST_F(RestorationTest, LoadAfterARestartIsARepair) {
  Reconciler restarted(kTestNodeName, 300);
  EXPECT_TRUE(IsLoadedAsRepair(restarted));
}

TEST_F(ReconcilerTest, OnlyAnUnservedActiveSegmentIsSole) {
  AssignSegments(table_, {"a0", "b0"}).mutable_assignments(0)->set_routable(true);
  EXPECT_TRUE(IsSoleReplica(table_, kTestNodeName, "a0"));
  EXPECT_FALSE(IsSoleReplica(table_, kTestNodeName, "b0"));
  internal::NodeEntry& other = AssignSegments(table_, {"a0"}, "other");
  EXPECT_TRUE(IsSoleReplica(table_, kTestNodeName, "a0"));
  other.mutable_assignments(0)->set_routable(true);
  EXPECT_FALSE(IsSoleReplica(table_, kTestNodeName, "a0"));
  other.set_suspect(true);
  EXPECT_TRUE(IsSoleReplica(table_, kTestNodeName, "a0"));
}

}  // namespace
}  // namespace lockstep::node
