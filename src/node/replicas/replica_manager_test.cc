#include "node/replicas/replica_manager.h"

#include <gtest/gtest-spi.h>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "node/serving/search/missing_vectors.h"
#include "node/testing/test_log.h"
#include "node/testing/test_table.h"
#include "node/testing/test_version.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;
using internal::REPLICA_STATE_FAILED;
using internal::REPLICA_STATE_WARM;
using testing::HasSubstr;

class ReplicaManagerTest : public testing::Test {
 protected:
  ReplicaManagerTest() { EXPECT_OK(store_->CreateIfAbsent()); }

  void StartManager(WarmUpOptions warm_up = {}) {
    manager_.reset();
    manager_.emplace(
        ReplicaManagerOptions{.node_name = kTestNodeName,
                              .index_memory_limit_bytes = 1 << 30,
                              .warm_up = warm_up,
                              .replay_changes = [this](uint64_t position, const auto& visitor)
                                  -> absl::StatusOr<change_log::ReplayResult> {
                                if (!is_log_readable_)
                                  return absl::UnavailableError("the store is down");
                                return log_.ReplayChanges(position, visitor);
                              }},
        blob_cache_, pacer_, faults_, snapshot_holder_);
    manager_->GetLiveManager().ResetLog(log_.GetHistory());
    manager_->GetLiveManager().UpdateLogStatus(std::make_shared<change_log::FollowerStatus>(
        change_log::FollowerStatus{.is_caught_up = true}));
  }

  // Returns nothing unless the node answers the lookup in shard 0 at the end of the log.
  std::optional<bool> FindItem(const internal::VersionEntry& version, uint64_t id) const {
    internal::SubQuery query = version_.MakeQuery(1, {0});
    query.set_manifest_digest(version.manifest().digest());
    query.set_lookup_id(id);
    query.set_log_position(log_.GetHistory().end().position());
    query.set_log_term(log_.GetHistory().end().term());
    internal::SubReply reply;
    FillReply(*version_.MakeTask(snapshot_holder_.GetSnapshot(), query), reply);
    if (reply.code() != internal::SUB_REPLY_CODE_OK) return std::nullopt;
    return !reply.item_vector().empty();
  }

  void AssignShards(const internal::VersionEntry& version, const std::vector<int>& shards) {
    std::vector<std::string> digests;
    digests.reserve(shards.size());
    for (const int shard : shards) digests.push_back(version.segments(shard).digest());
    AssignSegments(table_, digests);
    manager_->SetTable(std::make_shared<internal::RoutingTable>(table_));
  }

  void StageShards(const std::vector<int>& shards, WarmUpOptions warm_up = {}) {
    EditStaged(table_) = version_.PublishTo(*store_);
    StartManager(warm_up);
    AssignShards(GetStaged(table_), shards);
  }

  template <typename Condition>
  bool RunUntil(Condition condition, Duration timeout = 30s) {
    return WaitUntil(
        [&] {
          report_ = manager_->RunStep(Clock::now(), {});
          return condition();
        },
        timeout);
  }

  bool WaitForState(internal::ReplicaState state, Duration timeout = 30s) {
    return RunUntil(
        [&] {
          return std::ranges::count(report_.replicas(), state, &internal::ReplicaReport::state) ==
                 std::max(1, report_.replicas_size());
        },
        timeout);
  }

  void MakeReplicasCold(uint32_t cold_query_count = 0) {
    internal::FaultSettings settings;
    settings.set_cold_slowdown(5);
    settings.set_cold_query_count(cold_query_count);
    ASSERT_OK(faults_.ApplySettings(settings, Clock::now()));
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path store_path_ = directory_.GetPath() / "store";
  const std::unique_ptr<store::Store> store_ = store::OpenStore(store_path_).value();
  cluster::BlobCache blob_cache_{directory_.GetPath() / "cache", *store_, {}};
  StagingPacer pacer_{1'000'000'000, 1, 1};
  FaultInjector faults_;
  ReplicaSnapshotHolder snapshot_holder_;
  TestVersion version_{"a"};
  TestLog log_;
  std::atomic<bool> is_log_readable_ = true;
  internal::RoutingTable table_;
  internal::NodeReport report_;
  std::optional<ReplicaManager> manager_;
};

TEST_F(ReplicaManagerTest, RetiredVersionStaysLoadedWhileItsReplicaDrains) {
  const internal::VersionEntry version = version_.PublishTo(*store_);
  VersionCache versions(blob_cache_, kTestNodeName);
  ASSERT_OK(versions.LoadVersion(version.manifest(), table_));
  AssignSegments(table_, {version.segments(0).digest()});
  EXPECT_EQ(versions.RetainVersions(table_, Clock::now() + 5min).size(), 1);
  AssignSegments(table_, {});
  EXPECT_TRUE(versions.RetainVersions(table_, Clock::now() + 5min).empty());
}

// The node and a mirror hold shards 0 and 1 of the active version, and the canary is warm.
class PrefetchTest : public ReplicaManagerTest {
 protected:
  void BeginRationedRollout(bool is_segment_lost) {
    EditActive(table_) = version_.PublishTo(*store_);
    const internal::VersionEntry staged = TestVersion("b", {30, 40, 50}).PublishTo(*store_);
    EditStaged(table_) = staged;
    EditStaged(table_).mutable_segments(1)->set_id_overrides_size_bytes(1 << 30);
    if (is_segment_lost)
      std::filesystem::remove(store_path_ / store::GetBlobKey(staged.segments(1).digest()));
    internal::NodeEntry& mirror =
        AssignSegments(table_,
                       {GetActive(table_).segments(0).digest(),
                        GetActive(table_).segments(1).digest(), staged.segments(0).digest()},
                       "mirror");
    mirror.set_suspect(true);
    mirror.mutable_assignments(2)->set_routable(true);
    StartManager();
    AssignShards(GetActive(table_), {0, 1});
    ASSERT_TRUE(manager_->RunStep(Clock::now(), {}).is_prefetching());
    ASSERT_TRUE(RunUntil([&] { return !report_.is_prefetching(); }));
  }
};

TEST_F(PrefetchTest, LaterWaveReadsOnlyTheDiskCache) {
  ASSERT_NO_FATAL_FAILURE(BeginRationedRollout(/*is_segment_lost=*/false));
  EXPECT_FALSE(blob_cache_.OpenCachedBlob(GetStaged(table_).segments(2).digest()).ok());
  EditStaged(table_).mutable_segments(1)->clear_id_overrides_size_bytes();
  const std::string digest = GetStaged(table_).segments(1).digest();
  std::filesystem::remove(store_path_ / store::GetBlobKey(digest));
  AssignShards(GetStaged(table_), {1});
  EXPECT_TRUE(RunUntil([&] {
    return report_.replicas_size() == 1 && report_.replicas(0).segment_digest() == digest &&
           report_.replicas(0).state() == REPLICA_STATE_WARM;
  }));
}

TEST_F(PrefetchTest, FailureEndsTheWait) {
  ASSERT_NO_FATAL_FAILURE(BeginRationedRollout(/*is_segment_lost=*/true));
  EXPECT_FALSE(blob_cache_.OpenCachedBlob(GetStaged(table_).segments(1).digest()).ok());
}

// An expected failure; see the README's known issues.
TEST_F(PrefetchTest, SegmentThatMirrorsWaitForIsFetchedAfterTheStoreRecovers) {
  ASSERT_NO_FATAL_FAILURE(BeginRationedRollout(/*is_segment_lost=*/true));
  const std::string digest = GetStaged(table_).segments(1).digest();
  ASSERT_EQ(TestVersion("b", {30, 40, 50}).PublishTo(*store_).segments(1).digest(), digest);
  ASSERT_TRUE(std::filesystem::exists(store_path_ / store::GetBlobKey(digest)));
  const bool is_cached = RunUntil([&] { return blob_cache_.OpenCachedBlob(digest).ok(); }, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_cached), "is_cached");
}

TEST_F(ReplicaManagerTest, WarmReplicasEnterTheSnapshot) {
  StageShards({0, 2});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_THAT(
      snapshot_holder_.GetSnapshot()->FindVersion(GetStaged(table_).manifest().digest())->replicas,
      testing::ElementsAre(testing::NotNull(), nullptr, testing::NotNull()));
  EXPECT_EQ(
      report_.index_bytes() - report_.live_bytes(),
      GetStaged(table_).segments(0).size_bytes() + GetStaged(table_).segments(2).size_bytes());
  EXPECT_EQ(report_.fetched_segment_count(), 2);
  EXPECT_GT(report_.manifests(0).cpu_seconds_per_shard_query(), 0);
}

TEST_F(ReplicaManagerTest, StagedVersionIsComparedWithTheActiveOneBeforeItIsReportedWarm) {
  EditActive(table_) = TestVersion("a", {20, 30, 0}).PublishTo(*store_);
  EditStaged(table_) = TestVersion("b", {20'000, 30'000}, 16, 2).PublishTo(*store_);
  StartManager();
  AssignShards(GetActive(table_), {1});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  AssignSegments(table_,
                 {GetActive(table_).segments(1).digest(), GetStaged(table_).segments(1).digest()});
  manager_->SetTable(std::make_shared<internal::RoutingTable>(table_));
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_EQ(report_.manifests(0).cost_ratio(), 0);
  // It has 1,000 times the rows, but most of a small search's time goes to its hits.
  EXPECT_GT(report_.manifests(1).cost_ratio(), 3);
  EXPECT_DOUBLE_EQ(report_.manifests(1).measured_shard_count(), 1.2);
}

TEST_F(ReplicaManagerTest, StartDelayAppliesOnlyToTheStagedVersion) {
  pacer_.ObserveQueries({.answered_count = 1}, Clock::now());
  // The preceding nodes are suspect, so that no blob is requested from them.
  for (int i = 0; i < 149; ++i) {
    AssignSegments(table_, {}, fmt::format("a-{:03}", i)).set_suspect(true);
  }
  EditActive(table_) = version_.PublishTo(*store_);
  EditStaged(table_) = TestVersion("b", {200, 50, 0}).PublishTo(*store_);
  AssignSegments(table_,
                 {GetActive(table_).segments(1).digest(), GetStaged(table_).segments(1).digest()});
  StartManager();
  manager_->SetTable(std::make_shared<internal::RoutingTable>(table_));
  ASSERT_TRUE(RunUntil([&] { return report_.fetched_segment_count() > 0; }));
  EXPECT_FALSE(RunUntil([&] { return report_.manifests_size() > 1; }, 200ms));
  EXPECT_EQ(report_.fetched_segment_count(), 1);

  table_.clear_staged_versions();
  AssignShards(GetActive(table_), {1});
  EXPECT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_EQ(report_.fetched_segment_count(), 1);
}

TEST_F(ReplicaManagerTest, PinnedReplicaKeepsItsBytesUntilTheQueryEnds) {
  StageShards({0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  std::shared_ptr<const ReplicaSnapshot> pinned_snapshot = snapshot_holder_.GetSnapshot();
  AssignShards(GetStaged(table_), {});
  ASSERT_TRUE(WaitForState(internal::REPLICA_STATE_UNLOADING));
  EXPECT_TRUE(snapshot_holder_.GetSnapshot()->versions.empty());
  EXPECT_FALSE(RunUntil([&] { return report_.index_bytes() == 0; }, 50ms));
  EXPECT_TRUE(pinned_snapshot->versions[0].replicas[0]->segment->FindRow(5));
  pinned_snapshot.reset();
  EXPECT_TRUE(RunUntil([&] { return report_.index_bytes() == 0 && report_.replicas().empty(); }));
}

TEST_F(ReplicaManagerTest, RefreshReusesResidentSegmentsAndItsBaseKeepsAnswering) {
  StageShards({0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EditStaged(table_) = TestVersion("b", {200, 50, 0}).PublishTo(*store_);
  AssignShards(GetStaged(table_), {0});
  ASSERT_TRUE(RunUntil([&] { return snapshot_holder_.GetSnapshot()->versions.size() == 2; }));
  EXPECT_EQ(report_.fetched_segment_count(), 1);
}

TEST_F(ReplicaManagerTest, ReplicaIsWarmOnlyWithTheLogAndItsMissingVectors) {
  log_.AppendEntry({FormatDelete(1), FormatPut(2, "other space", 1)});
  is_log_readable_ = false;
  StageShards({0});
  ASSERT_TRUE(RunUntil([&] { return !report_.replicas(0).error().empty(); }));
  EXPECT_EQ(report_.replicas(0).state(), internal::REPLICA_STATE_WARMING);
  EXPECT_THAT(report_.replicas(0).error(), HasSubstr("the store is down"));
  EXPECT_EQ(FindItem(GetStaged(table_), 1), std::nullopt);

  is_log_readable_ = true;
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_EQ(FindItem(GetStaged(table_), 1), false);
  EXPECT_EQ(report_.log().end().position(), 1);
  EXPECT_GT(report_.live_bytes(), 0);
  EXPECT_EQ(report_.manifests(0).first_log_position(), 1);
  ASSERT_EQ(report_.manifests(0).missing_vectors_size(), 1);
  EXPECT_EQ(report_.manifests(0).missing_vectors(0).overdue_count(), 1);
  internal::ShardMissingVectorsRequest request;
  request.set_manifest_digest(GetStaged(table_).manifest().digest());
  request.add_shards(0);
  internal::ShardMissingVectorsResponse response;
  ASSERT_OK(ListMissingVectors(*snapshot_holder_.GetSnapshot(), request, response));
  EXPECT_THAT(response.ids(), testing::ElementsAre("2"));
  request.add_shards(1);
  EXPECT_TRUE(
      absl::IsUnavailable(ListMissingVectors(*snapshot_holder_.GetSnapshot(), request, response)));
}

TEST_F(ReplicaManagerTest, SharedSegmentServesItsBaseWhileARefreshCatchesUp) {
  log_.AppendEntry({FormatDelete(1)});
  EditActive(table_) = version_.PublishTo(*store_);
  StartManager();
  AssignShards(GetActive(table_), {0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  is_log_readable_ = false;
  version_.manifest.mutable_segments(0)->set_log_position(1);
  EditStaged(table_) = version_.PublishTo(*store_);
  AssignShards(GetActive(table_), {0});
  ASSERT_TRUE(RunUntil([&] { return report_.manifests_size() == 2; }));
  EXPECT_THAT(report_.manifests(1).incomplete_shards(), testing::ElementsAre(0));
  EXPECT_EQ(report_.replicas(0).state(), REPLICA_STATE_WARM);

  manager_->GetLiveManager().ApplyEntry(log_.AppendEntry({FormatDelete(2)}));
  is_log_readable_ = true;
  ASSERT_TRUE(RunUntil([&] { return report_.manifests(1).incomplete_shards().empty(); }));
  EXPECT_EQ(FindItem(GetActive(table_), 1), false);
  EXPECT_EQ(FindItem(GetStaged(table_), 1), true);
  EXPECT_EQ(FindItem(GetActive(table_), 2), false);
  EXPECT_EQ(FindItem(GetStaged(table_), 2), false);
}

TEST_F(ReplicaManagerTest, SkippedEntriesAreReplayedBeforeTheNextAnswer) {
  StageShards({0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  log_.AppendEntry({FormatDelete(1)});
  manager_->GetLiveManager().ResetLog(log_.GetHistory());
  EXPECT_EQ(FindItem(GetStaged(table_), 1), false);

  log_.AppendEntry({FormatDelete(2)});
  is_log_readable_ = false;
  manager_->GetLiveManager().ResetLog(log_.GetHistory());
  EXPECT_EQ(FindItem(GetStaged(table_), 2), std::nullopt);
  is_log_readable_ = true;
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_EQ(FindItem(GetStaged(table_), 2), false);
  EXPECT_EQ(report_.fetched_segment_count(), 1);
}

TEST_F(ReplicaManagerTest, ReplicasCatchUpWhileEntriesArrive) {
  constexpr uint64_t kItemCount = 200;
  StageShards({0, 1, 2});
  std::jthread follower([&] {
    for (uint64_t id = 0; id < kItemCount; ++id) {
      manager_->GetLiveManager().ApplyEntry(log_.AppendEntry({FormatDelete(id)}));
      std::this_thread::sleep_for(1ms);
    }
  });
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  follower.join();
  for (uint64_t id = 0; id < kItemCount; ++id)
    EXPECT_EQ(FindItem(GetStaged(table_), id), false) << id;
}

TEST_F(ReplicaManagerTest, SubQueryResetsTheIdleTimeOfThePreviousVersion) {
  EditPrevious(table_) = version_.PublishTo(*store_);
  StartManager();
  AssignShards(GetPrevious(table_), {0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  snapshot_holder_.GetSnapshot()->versions[0].loaded->last_use_time = Clock::now() - 100s;
  ASSERT_TRUE(RunUntil([&] { return report_.manifests(0).idle_seconds() >= 100; }));
  version_.MakeTask(snapshot_holder_.GetSnapshot(), version_.MakeQuery(1, {0}));
  EXPECT_TRUE(RunUntil([&] { return report_.manifests(0).idle_seconds() < 100; }));
}

TEST_F(ReplicaManagerTest, RestartNeedsNoStore) {
  StageShards({0, 1});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  std::filesystem::remove_all(store_path_);
  StartManager();
  AssignShards(GetStaged(table_), {0, 1});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_EQ(report_.fetched_segment_count(), 0);
}

TEST_F(ReplicaManagerTest, StoreOutageIsRetried) {
  EditStaged(table_) = version_.PublishTo(*store_);
  std::filesystem::rename(store_path_, directory_.GetPath() / "unmounted");
  StartManager();
  AssignShards(GetStaged(table_), {0});
  ASSERT_TRUE(RunUntil([&] { return !report_.replicas(0).error().empty(); }));
  EXPECT_EQ(report_.replicas(0).state(), internal::REPLICA_STATE_FETCHING);
  std::filesystem::rename(directory_.GetPath() / "unmounted", store_path_);
  EXPECT_TRUE(WaitForState(REPLICA_STATE_WARM));
}

TEST_F(ReplicaManagerTest, WrongExpectedAnswerFailsTheCanary) {
  version_.samples.mutable_segment_answers(1)->mutable_answers(0)->set_scores(2, 0.25);
  StageShards({1});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_FAILED));
  EXPECT_THAT(report_.replicas(0).error(), HasSubstr("shard 1 of version \"a\": sample query 0"));
  EXPECT_EQ(report_.index_bytes(), 0);
}

TEST_F(ReplicaManagerTest, MislabelledSegmentFails) {
  version_.manifest.set_metric("l2");
  StageShards({0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_FAILED));
  EXPECT_THAT(report_.replicas(0).error(), HasSubstr("metric dot"));
}

TEST_F(ReplicaManagerTest, MalformedSampleQueriesFail) {
  version_.samples.mutable_segment_answers()->RemoveLast();
  StageShards({2});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_FAILED));
  EXPECT_THAT(report_.replicas(0).error(), HasSubstr("does not fit its manifest"));
}

TEST_F(ReplicaManagerTest, ColdPlateauTimesOut) {
  MakeReplicasCold();
  StageShards({0, 2}, {.timeout = 300ms, .sole_replica_timeout = 0ms});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_FAILED));
  EXPECT_THAT(report_.replicas(0).error(), HasSubstr("warm gate did not pass within 300ms"));
}

TEST_F(ReplicaManagerTest, WarmUpQueriesWarmAReplicaThatNeedsWork) {
  MakeReplicasCold(/*cold_query_count=*/100);
  StageShards({0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_GT(snapshot_holder_.GetSnapshot()->versions[0].replicas[0]->query_count, 100);
}

TEST_F(ReplicaManagerTest, SoleReplicaOfTheActiveVersionIsAdmittedCold) {
  MakeReplicasCold();
  EditActive(table_) = version_.PublishTo(*store_);
  StartManager({.sole_replica_timeout = 100ms});
  const TimePoint start_time = Clock::now();
  AssignShards(GetActive(table_), {0});
  ASSERT_TRUE(WaitForState(REPLICA_STATE_WARM));
  EXPECT_GE(Clock::now() - start_time, 100ms);
}

TEST_F(ReplicaManagerTest, RemovedAssignmentCancelsTheWarmUp) {
  MakeReplicasCold();
  StageShards({0});
  ASSERT_TRUE(WaitForState(internal::REPLICA_STATE_WARMING));
  AssignShards(GetStaged(table_), {});
  EXPECT_TRUE(RunUntil([&] { return report_.replicas().empty(); }));
}

}  // namespace
}  // namespace lockstep::node
