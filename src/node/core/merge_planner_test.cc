#include "node/core/merge_planner.h"

#include <gtest/gtest-spi.h>

#include "change_log/writer/memory_admission.h"
#include "cluster/shard_order.h"
#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::SizeIs;

// Each segment takes 100 index bytes.
internal::VersionEntry MakeMergeableVersion(const std::string& name, size_t shard_count,
                                            uint64_t merged_bytes = 10) {
  internal::VersionEntry version =
      MakeVersionEntry(name, std::vector<uint64_t>(shard_count, 100 - merged_bytes));
  for (internal::SegmentEntry& segment : *version.mutable_segments()) {
    segment.set_merged_size_bytes(merged_bytes);
  }
  return version;
}

// Of another node, which serves all of `digests`.
void ServeSegments(internal::RoutingTable& table, const std::vector<std::string>& digests,
                   const std::string& node_name) {
  internal::NodeEntry& node = AssignSegments(table, digests, node_name);
  for (auto& assignment : *node.mutable_assignments()) assignment.set_routable(true);
}

TEST(MergeGroupsTest, LargeVersionsAreDividedAtTheBoundariesOfShardGroups) {
  internal::RoutingTable table;
  EditActive(table) = MakeMergeableVersion("a", 48);
  EditActive(table).set_item_count(90'000'000);
  const auto list_groups = [&](const auto& is_assigned) {
    std::vector<std::string> digests;
    for (int shard = 0; shard < 48; ++shard) {
      if (is_assigned(cluster::GetShardPosition(shard, 48)))
        digests.push_back(fmt::format("a{}", shard));
    }
    AssignSegments(table, digests);
    return ListMergeGroups(table, kTestNodeName);
  };
  const std::vector<MergeGroup> half = list_groups([](int position) { return position < 24; });
  ASSERT_THAT(half, ElementsAre(SizeIs(8), SizeIs(8), SizeIs(8)));
  EXPECT_THAT(list_groups([](int position) { return position < 16; }),
              ElementsAre(half[0], half[1]));
  EXPECT_THAT(list_groups([](int position) { return position % 8 == 0; }), ElementsAre(SizeIs(6)));
}

TEST(MergeGroupsTest, ARefreshAddsAGroupOfItsOwnSegments) {
  internal::RoutingTable table;
  EditActive(table) = MakeMergeableVersion("a", 4);
  EditStaged(table) = GetActive(table);
  EditStaged(table).mutable_segments(0)->set_digest("r0");
  EditStaged(table).mutable_segments(1)->set_digest("r1");
  AssignSegments(table, {"a0", "a1", "a2", "r0", "r1"});
  EXPECT_THAT(ListMergeGroups(table, kTestNodeName),
              ElementsAre(SizeIs(3), ElementsAre(Key("r0"), Key("r1"))));
}

TEST(MergeGroupsTest, AuxiliaryReplicasAreAGroupOfTheirOwnAndDivideNoOther) {
  internal::RoutingTable table;
  EditActive(table) = MakeMergeableVersion("a", 6);
  AssignSegments(table, {"a0", "a1", "a2", "a3"}).mutable_assignments(3)->set_is_auxiliary(true);
  ServeSegments(table, {"a0"}, "other");
  table.mutable_nodes()->rbegin()->mutable_assignments(0)->set_is_auxiliary(true);
  EXPECT_THAT(ListMergeGroups(table, kTestNodeName),
              ElementsAre(SizeIs(3), ElementsAre(Key("a3"))));
}

TEST(MergeGroupsTest, ARepairedReplicaOfOtherMirrorsIsAGroupOfItsOwnAndDividesNoneOfTheirs) {
  internal::RoutingTable table;
  EditActive(table) = MakeMergeableVersion("a", 6);
  AssignSegments(table, {"a0", "a1", "a2", "a3"});
  ServeSegments(table, {"a0", "a1", "a2"}, "mirror");
  ServeSegments(table, {"a3", "a4", "a5"}, "other");
  EXPECT_THAT(ListMergeGroups(table, kTestNodeName),
              testing::UnorderedElementsAre(SizeIs(3), ElementsAre(Key("a3"))));
  EXPECT_THAT(ListMergeGroups(table, "other"), ElementsAre(SizeIs(3)));
}

class MergePlannerTest : public testing::Test {
 protected:
  MergePlannerTest() {
    EditActive(table_) = MakeMergeableVersion("a", 4);
    EditStaged(table_) = MakeMergeableVersion("b", 4);
  }

  MergePlanner::Actions RunStep() {
    const ReconcileActions actions = reconciler_.ReconcileReplicas(table_, now_);
    for (const std::string& digest : actions.unloaded_digests) {
      reconciler_.ReleaseReplica(digest, absl::OkStatus(), now_);
    }
    internal::NodeReport report;
    reconciler_.FillReport(report);
    EXPECT_LE(report.peak_index_bytes(), 400);
    return planner_.PlanMerges(table_, kTestNodeName, reconciler_, now_);
  }

  MergePlanner::Actions RunStepWithoutRelease() {
    reconciler_.ReconcileReplicas(table_, now_);
    return planner_.PlanMerges(table_, kTestNodeName, reconciler_, now_);
  }

  void SetWarm(const std::vector<std::string>& digests) {
    for (const auto& digest : digests) reconciler_.SetState(digest, internal::REPLICA_STATE_WARM);
  }

  void LoadAndMerge(const std::vector<std::string>& digests) {
    AssignSegments(table_, digests);
    RunStep();
    SetWarm(digests);
    ASSERT_TRUE(RunStep().merge);
    planner_.FinishMerge(true, now_);
  }

  internal::RoutingTable table_;
  Reconciler reconciler_{kTestNodeName, 400, /*fetch_concurrency=*/4};
  MergePlanner planner_;
  TimePoint now_;
};

TEST_F(MergePlannerTest, MergesOnceWhenNoSegmentIsStillLoading) {
  AssignSegments(table_, {"a0", "a1", "a2", "a3"});
  RunStep();
  SetWarm({"a0", "a1", "a2"});
  EXPECT_FALSE(RunStep().merge);
  EXPECT_TRUE(planner_.IsAwaitingMerge("a0"));
  EXPECT_TRUE(planner_.IsAwaitingLoads("a0"));
  reconciler_.ReleaseReplica("a3", absl::UnavailableError("store down"), now_);
  EXPECT_EQ(RunStep().merge.value().size_bytes, 30);
  EXPECT_FALSE(planner_.IsAwaitingLoads("a0"));
  EXPECT_FALSE(RunStep().merge);
  planner_.FinishMerge(true, now_);
  EXPECT_FALSE(RunStep().merge);
  EXPECT_FALSE(planner_.IsAwaitingMerge("a0"));
}

TEST_F(MergePlannerTest, TheOnlyReplicaOfAShardDoesNotWaitForTheLoadsOfOthers) {
  AssignSegments(table_, {"a0", "a1"});
  AssignSegments(table_, {"a1", "a2"}, "other").mutable_assignments(0)->set_routable(true);
  RunStep();
  SetWarm({"a0"});
  EXPECT_THAT(RunStep().merge.value().segments, ElementsAre(Key("a0")));
}

TEST_F(MergePlannerTest, KeepsTheOldListsUntilTheNewOnesExist) {
  LoadAndMerge({"a0", "a1", "a2", "a3"});
  AssignSegments(table_, {"a0", "a1", "a2"});
  const MergePlanner::Actions actions = RunStep();
  EXPECT_THAT(actions.merge.value().segments, SizeIs(3));
  EXPECT_THAT(actions.dropped_ids, IsEmpty());
  planner_.FinishMerge(true, now_);
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
}

TEST_F(MergePlannerTest, ALoadThatNeedsTheMemoryOfTheOldListsWaitsForTheNewOnes) {
  LoadAndMerge({"a0", "a1", "a2", "a3"});
  AssignSegments(table_, {"a0", "a1", "a2", "b0"});
  EXPECT_THAT(RunStep().merge.value().segments, SizeIs(3));
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  planner_.FinishMerge(true, now_);
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
  EXPECT_FALSE(reconciler_.IsExpectedWarm("b0"));
  reconciler_.ReleaseMergedBytes(40);
  RunStep();
  EXPECT_TRUE(reconciler_.IsExpectedWarm("b0"));
}

TEST_F(MergePlannerTest, TheMergeOfATrimmedGroupGetsTheReleasedMemoryBeforeLoads) {
  LoadAndMerge({"a0", "a1", "a2", "a3"});
  AssignSegments(table_, {"a0", "a1", "b0", "b1"});
  EXPECT_THAT(RunStepWithoutRelease().dropped_ids, IsEmpty());
  reconciler_.ReleaseReplica("a2", absl::OkStatus(), now_);
  EXPECT_THAT(RunStepWithoutRelease().merge.value().segments, SizeIs(2));
}

TEST_F(MergePlannerTest, AFullNodeMergesAddedSegmentsApartUntilTheWholeGroupFits) {
  LoadAndMerge({"a0", "a1"});
  AssignSegments(table_, {"a0", "a1", "a2", "b0"});
  RunStep();
  SetWarm({"a2"});
  const MergePlanner::Actions actions = RunStep();
  EXPECT_THAT(actions.dropped_ids, IsEmpty());
  EXPECT_THAT(actions.merge.value().segments, ElementsAre(Key("a2")));
  planner_.FinishMerge(true, now_);
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  EXPECT_FALSE(planner_.IsAwaitingMerge("a2"));

  AssignSegments(table_, {"a0", "a1", "a2"});
  EXPECT_THAT(RunStep().merge.value().segments, SizeIs(3));
  planner_.FinishMerge(true, now_);
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(2, 1));
}

TEST_F(MergePlannerTest, AFullNodeDropsListsOfTheStagedVersionToMergeItWhole) {
  LoadAndMerge({"b0", "b1"});
  AssignSegments(table_, {"b0", "b1", "b2", "b3"});
  RunStep();
  SetWarm({"b2", "b3"});
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
  reconciler_.ReleaseMergedBytes(20);
  EXPECT_THAT(RunStep().merge.value().segments, SizeIs(4));
}

TEST_F(MergePlannerTest, ASegmentThatIsLoadedAgainIsMergedAgain) {
  LoadAndMerge({"a0", "a1"});
  AssignSegments(table_, {"a0"});
  EXPECT_THAT(RunStep().merge.value().segments, ElementsAre(Key("a0")));
  planner_.FinishMerge(true, now_);
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
  AssignSegments(table_, {"a0", "a1"});
  RunStep();
  SetWarm({"a1"});
  EXPECT_TRUE(RunStep().merge);
}

TEST_F(MergePlannerTest, DropsListsInUseOnlyIfASegmentCannotBeMergedOtherwise) {
  // The 40 bytes that unloading a segment frees are too few for the lists of the other three.
  EditActive(table_) = MakeMergeableVersion("a", 4, /*merged_bytes=*/60);
  EditStaged(table_) = MakeMergeableVersion("b", 4, /*merged_bytes=*/60);
  LoadAndMerge({"a0", "a1", "a2", "a3"});
  AssignSegments(table_, {"a0", "a1", "a2", "b0"});
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  SetWarm({"b0"});
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
  reconciler_.ReleaseMergedBytes(240);
  EXPECT_THAT(RunStep().merge.value().segments, SizeIs(3));
}

TEST_F(MergePlannerTest, AFullNodeDropsTheListsOfOneGroupAtATime) {
  EditActive(table_) = MakeMergeableVersion("a", 2, /*merged_bytes=*/80);
  EditPrevious(table_) = MakeMergeableVersion("c", 2, /*merged_bytes=*/80);
  EditStaged(table_) = MakeMergeableVersion("b", 2, /*merged_bytes=*/80);
  LoadAndMerge({"a0", "a1"});
  LoadAndMerge({"a0", "a1", "c0", "c1"});
  AssignSegments(table_, {"a0", "c0", "b0", "b1"});
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  SetWarm({"b0", "b1"});
  EXPECT_THAT(RunStep().dropped_ids, ElementsAre(1));
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
  reconciler_.ReleaseMergedBytes(160);
  const MergePlanner::Actions actions = RunStep();
  EXPECT_THAT(actions.merge.value().segments, ElementsAre(Key("a0")));
  EXPECT_THAT(actions.dropped_ids, IsEmpty());
  EXPECT_THAT(RunStep().dropped_ids, IsEmpty());
}

// A node in a rollout with 1.4 times the steady memory. It has six active and two staged shards.
class MergePlannerRolloutTest : public testing::Test {
 protected:
  static constexpr uint64_t kMiB = 1 << 20;
  // The leader's estimate for the writes of one second.
  static constexpr uint64_t kWriteBytes = 10 * kMiB;

  MergePlannerRolloutTest() {
    for (const auto& [name, version] :
         {std::pair{"a", &EditActive(table_)}, {"b", &EditStaged(table_)}}) {
      *version = MakeVersionEntry(name, std::vector<uint64_t>(18, 248 * kMiB));
      for (auto& segment : *version->mutable_segments()) segment.set_merged_size_bytes(86 * kMiB);
    }
    AssignSegments(table_, {"a0", "a1", "a2", "a3", "a4", "a5", "b0", "b1"});
    RunSteps({});
  }

  bool HasLists(const std::string& digest) const {
    return std::ranges::any_of(
        lists_, [&](const auto& entry) { return entry.second.segments.contains(digest); });
  }

  void PlanMerges() {
    const MergePlanner::Actions merges =
        planner_.PlanMerges(table_, kTestNodeName, reconciler_, {});
    for (const uint64_t id : merges.dropped_ids) {
      reconciler_.ReleaseMergedBytes(lists_.extract(id).mapped().size_bytes);
    }
    if (merges.merge) running_merge_ = merges.merge;
  }

  std::vector<size_t> ListGroupSizes() const {
    std::vector<size_t> sizes;
    sizes.reserve(lists_.size());
    for (const auto& [id, merge] : lists_) sizes.push_back(merge.segments.size());
    return sizes;
  }

  // Each step releases one replica, and a merge takes four steps. Returns those of
  // `serving_digests` that had no lists in some step.
  std::set<std::string> RunSteps(const std::vector<std::string>& serving_digests) {
    std::set<std::string> unmerged_digests;
    for (int step = 1; step <= 40; ++step) {
      PlanMerges();
      const ReconcileActions actions = reconciler_.ReconcileReplicas(table_, {});
      std::ranges::copy(actions.unloaded_digests, std::back_inserter(unloading_digests_));
      PlanMerges();
      internal::NodeReport report;
      reconciler_.FillReport(report);
      const uint64_t margin_bytes = change_log::GetLiveMarginBytes(report.live_bytes());
      EXPECT_LE(report.index_bytes() + margin_bytes + kWriteBytes,
                report.index_memory_limit_bytes())
          << "writes are refused in step " << step;
      for (const std::string& digest : serving_digests) {
        if (!HasLists(digest)) unmerged_digests.insert(digest);
      }
      if (running_merge_ && step % 4 == 0) {
        planner_.FinishMerge(true, {});
        lists_[running_merge_->id] = *running_merge_;
        running_merge_.reset();
      }
      for (const LoadAction& load : actions.loads) {
        reconciler_.SetState(load.segment.digest(), internal::REPLICA_STATE_WARM);
      }
      if (unloading_digests_.empty()) continue;
      reconciler_.ReleaseReplica(unloading_digests_.back(), absl::OkStatus(), {});
      unloading_digests_.pop_back();
    }
    return unmerged_digests;
  }

  internal::RoutingTable table_;
  Reconciler reconciler_{kTestNodeName, 2812 * kMiB, /*fetch_concurrency=*/4};
  MergePlanner planner_;
  std::map<uint64_t, MergePlanner::Merge> lists_;
  std::optional<MergePlanner::Merge> running_merge_;
  std::vector<std::string> unloading_digests_;
};

TEST_F(MergePlannerRolloutTest, ActiveSegmentsKeepTheirListsWhenOneShardIsEvicted) {
  const std::vector<std::string> serving_digests = {"a0", "a1", "a2", "a3", "a4"};
  // The eviction then leaves 308 MiB free. The load of b2 needs 334 MiB, and the new lists 430 MiB.
  reconciler_.SetLiveUsage({.size_bytes = 80 * kMiB}, {});
  ASSERT_THAT(RunSteps(serving_digests), IsEmpty());
  AssignSegments(table_, {"a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2"});
  EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  EXPECT_THAT(RunSteps({"a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2"}), IsEmpty());
}

TEST_F(MergePlannerRolloutTest, StagedReplicasAreEvictedToReplaceTheListsOfFifteenOfSixteenShards) {
  reconciler_ = Reconciler(kTestNodeName, 7500 * kMiB, /*fetch_concurrency=*/4);
  planner_ = {};
  lists_.clear();
  reconciler_.SetLiveUsage({.size_bytes = 80 * kMiB}, {});
  const auto list_digests = [](int active_count, int staged_count) {
    std::vector<std::string> digests;
    digests.reserve(active_count + staged_count);
    for (int shard = 0; shard < active_count; ++shard) digests.push_back(fmt::format("a{}", shard));
    for (int shard = 0; shard < staged_count; ++shard) digests.push_back(fmt::format("b{}", shard));
    return digests;
  };
  AssignSegments(table_, list_digests(16, 6));
  RunSteps({});
  ASSERT_THAT(ListGroupSizes(), ElementsAre(16, 6));
  // The new lists need 1,290 MiB. The eviction and the staged lists leave 916 MiB for them.
  AssignSegments(table_, list_digests(15, 7));
  EXPECT_THAT(RunSteps(list_digests(15, 0)), IsEmpty());
  EXPECT_THAT(ListGroupSizes(), ElementsAre(15, 7));
}

TEST_F(MergePlannerRolloutTest, WholeNodeDividesItsListsLikeItsTrimmedMirrorsBeforeItLoads) {
  const std::vector<std::string> serving_digests = {"a0", "a1", "a2", "a3", "a4", "a5"};
  reconciler_.SetLiveUsage({.size_bytes = 80 * kMiB}, {});
  AssignSegments(table_, serving_digests);
  ASSERT_THAT(RunSteps(serving_digests), IsEmpty());
  ServeSegments(table_, {"a0", "a1", "a2", "a3"}, "second");
  ServeSegments(table_, {"a4", "a5"}, "third");
  AssignSegments(table_, {"a0", "a1", "a2", "a3", "a4", "a5", "b0", "b1"});
  EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  EXPECT_THAT(ListGroupSizes(), testing::UnorderedElementsAre(4, 2, 2));

  AssignSegments(table_, serving_digests);
  for (const int index : {4, 5})
    table_.mutable_nodes(1)->add_assignments()->set_segment_digest(serving_digests[index]);
  ServeSegments(table_, serving_digests, "third");
  EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  EXPECT_THAT(ListGroupSizes(), testing::UnorderedElementsAre(4, 2));
  ServeSegments(table_, serving_digests, "second");
  EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  EXPECT_THAT(ListGroupSizes(), ElementsAre(6));
}

TEST_F(MergePlannerRolloutTest, FullNodeKeepsTheListsThatItCannotDivide) {
  ServeSegments(table_, {"a0", "a1", "a2", "a3"}, "second");
  EXPECT_THAT(RunSteps({"a0", "a1", "a2", "a3", "a4", "a5", "b0", "b1"}), IsEmpty());
  EXPECT_THAT(ListGroupSizes(), ElementsAre(6, 2));
}

// By the bytes of changes, and by whether the two evicted replicas leave in one table.
class MergePlannerWaveTest : public MergePlannerRolloutTest,
                             public testing::WithParamInterface<std::tuple<uint64_t, bool>> {};

// The wave replaces two of the six shards.
TEST_P(MergePlannerWaveTest, ActiveSegmentsAlwaysHaveLists) {
  const auto [live_bytes, leaves_at_once] = GetParam();
  reconciler_.SetLiveUsage({.size_bytes = live_bytes * kMiB}, {});
  const std::vector<std::string> serving_digests = {"a0", "a1", "a2", "a3"};
  if (!leaves_at_once) {
    for (auto& assignment :
         *AssignSegments(table_, {"a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2"})
              .mutable_assignments()) {
      assignment.set_draining(assignment.segment_digest() == "a4");
    }
    EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  }
  AssignSegments(table_, {"a0", "a1", "a2", "a3", "b0", "b1", "b2", "b3"});
  EXPECT_THAT(RunSteps(serving_digests), IsEmpty());
  for (const char* digest : {"b0", "b1", "b2", "b3"}) EXPECT_TRUE(HasLists(digest)) << digest;
}

INSTANTIATE_TEST_SUITE_P(, MergePlannerWaveTest,
                         testing::Combine(testing::Values(0, 10, 30, 55, 80), testing::Bool()));

// An expected failure; see docs/known-issues.md.
TEST_F(MergePlannerTest, AFullNodeKeepsItsListsInUseAfterASmallEviction) {
  EditActive(table_) = MakeMergeableVersion("a", 4, /*merged_bytes=*/60);
  EditStaged(table_) = MakeMergeableVersion("b", 4, /*merged_bytes=*/60);
  LoadAndMerge({"a0", "a1", "a2", "a3"});
  AssignSegments(table_, {"a0", "a1", "a2", "b0"});
  for (int step = 0; step < 2; ++step) ASSERT_THAT(RunStep().dropped_ids, IsEmpty());
  SetWarm({"b0"});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(RunStep().dropped_ids, IsEmpty()), "dropped_ids");
}

}  // namespace
}  // namespace lockstep::node
