#include "node/live/change_applier.h"

#include "common/testing/assertions.h"
#include "node/testing/test_log.h"
#include "node/testing/test_version.h"
#include "version/id_hash.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kShardCount = 3;
constexpr uint64_t kNewId = 500;

class ChangeApplierTest : public testing::Test {
 protected:
  CatchUp CreateCatchUp() const {
    LiveReplicaSet::ReplicasByKey replicas;
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      const LiveReplicaPointer replica = version_.MakeLiveReplica(shard, overrides_[shard]);
      replicas.emplace(MakeLiveReplicaKey(version_.manifest, shard), replica);
    }
    return CatchUp(std::move(replicas));
  }

  absl::Status ReplayLog(CatchUp& catch_up) const {
    return catch_up.ReplayChanges(std::bind_front(&TestLog::ReplayChanges, &log_));
  }

  void LoadReplicas() {
    CatchUp catch_up = CreateCatchUp();
    applier_.BeginCatchUp();
    ASSERT_OK(ReplayLog(catch_up));
    ASSERT_OK(applier_.FinishCatchUp(catch_up));
  }

  void ApplyEntry(const change_log::EntryPointer& entry) {
    applier_.GetReplicaSet()->ApplyEntry(*entry);
    applier_.FinishEntry(entry, now_);
  }

  void ApplyChanges(const std::vector<std::string>& changes) {
    ApplyEntry(log_.AppendEntry(changes));
  }

  // Returns the first value of each of the item's vectors, over all shards.
  std::vector<float> FindValues(uint64_t id, uint64_t position) const {
    std::vector<float> values;
    for (const auto& [key, replica] : applier_.GetReplicas()) {
      const auto snapshot = replica->GetSnapshot(position);
      for (const index::Segment* segment : snapshot->segments) {
        if (const auto row = segment->FindRow(id)) values.push_back(segment->GetVector(*row)[0]);
      }
    }
    return values;
  }

  uint64_t CountMissingVectors() const {
    uint64_t count = 0;
    for (const auto& [key, replica] : applier_.GetReplicas()) {
      count += replica->GetLiveShard().CountMissingVectors();
    }
    return count;
  }

  TestVersion version_{"a", {20, 30, 0}};
  std::vector<internal::IdOverrides> overrides_ = version_.MakeIdOverrides();
  TestLog log_;
  ChangeApplier applier_;
  TimePoint now_;
};

TEST_F(ChangeApplierTest, EachIdHasOneShardWhateverItsHash) {
  LoadReplicas();
  std::vector<std::string> changes = {FormatPut(kNewId, "a", 1)};
  for (uint64_t id = 0; id < 20; ++id) changes.push_back(FormatPut(id, "a", 1));
  ApplyChanges(changes);
  ApplyChanges({FormatDelete(3), FormatDelete(kNewId)});
  for (uint64_t id = 0; id < 20; ++id) EXPECT_THAT(FindValues(id, 1), ElementsAre(1)) << id;
  EXPECT_THAT(FindValues(kNewId, 0), IsEmpty());
  EXPECT_THAT(FindValues(kNewId, 1), ElementsAre(1));
  EXPECT_THAT(FindValues(kNewId, 2), IsEmpty());
  EXPECT_THAT(FindValues(3, 2), IsEmpty());
}

TEST_F(ChangeApplierTest, ChangesApplyOnlyAfterTheExportPositionOfTheirId) {
  constexpr uint64_t kDroppedId = 600;
  version_.manifest.mutable_segments(0)->set_log_position(2);
  for (auto& segment : *version_.manifest.mutable_segments()) segment.set_absent_log_position(1);
  auto& dropped = *overrides_[version::GetDefaultShard(kDroppedId, kShardCount)].add_dropped_ids();
  dropped.set_log_position(2);
  dropped.add_ids(kDroppedId);
  ApplyChanges({FormatPut(kNewId + 1, "a", 1), FormatPut(TestVersion::kIdStride, "a", 1)});
  ApplyChanges({FormatDelete(4), FormatPut(kDroppedId, "a", 2), FormatPut(kNewId, "a", 2)});
  ApplyChanges({FormatDelete(5)});
  LoadReplicas();
  EXPECT_THAT(FindValues(TestVersion::kIdStride, 3), ElementsAre(1));
  EXPECT_THAT(FindValues(4, 3), ElementsAre(version_.GetItem(0, 4).vector[0]));
  EXPECT_THAT(FindValues(5, 3), IsEmpty());
  EXPECT_THAT(FindValues(kNewId, 3), ElementsAre(2));
  EXPECT_THAT(FindValues(kNewId + 1, 3), IsEmpty());
  EXPECT_THAT(FindValues(kDroppedId, 3), IsEmpty());
}

TEST_F(ChangeApplierTest, ExportAheadOfTheNodeSkipsTheEntriesThatItIncludes) {
  for (auto& segment : *version_.manifest.mutable_segments()) {
    segment.set_log_position(1);
    segment.set_absent_log_position(1);
  }
  LoadReplicas();
  ApplyChanges({FormatDelete(1)});
  ApplyChanges({FormatDelete(2)});
  EXPECT_EQ(FindValues(1, 2).size(), 1);
  EXPECT_THAT(FindValues(2, 2), IsEmpty());
}

TEST_F(ChangeApplierTest, VectorOfAnotherSpaceOrOfAnotherDimensionIsMissing) {
  LoadReplicas();
  ApplyChanges({FormatPut(1, "b", 1), FormatPut(2, "a", 1, /*dimension=*/3),
                "update { id: '3' vectors { space: 'b' values: 1 } }",
                "add_vector { id: '4' vector { space: 'b' values: 1 } }",
                "delete { id: 'not an integer' }"});
  for (const uint64_t id : {1, 2, 3}) EXPECT_THAT(FindValues(id, 1), IsEmpty()) << id;
  EXPECT_EQ(FindValues(4, 1).size(), 1);
  EXPECT_EQ(CountMissingVectors(), 3);
}

TEST_F(ChangeApplierTest, ReplayedReplicaLacksTheStatesBeforeItsLastChange) {
  ApplyChanges({FormatPut(1, "a", 1)});
  ApplyChanges({FormatPut(1, "a", 2)});
  LoadReplicas();
  for (const auto& [key, replica] : applier_.GetReplicas()) {
    EXPECT_EQ(replica->GetSnapshot(1) == nullptr, replica->GetShard() == 0);
  }
  EXPECT_THAT(FindValues(1, 2), ElementsAre(2));
}

TEST_F(ChangeApplierTest, EntriesDuringACatchUpApplyOnce) {
  CatchUp catch_up = CreateCatchUp();
  applier_.BeginCatchUp();
  ApplyChanges({FormatPut(1, "a", 1)});
  const change_log::EntryPointer undelivered = log_.AppendEntry({FormatPut(1, "a", 2)});
  ASSERT_OK(ReplayLog(catch_up));
  EXPECT_FALSE(applier_.CanFinishCatchUp(catch_up));
  ApplyEntry(undelivered);
  ApplyChanges({FormatDelete(2)});
  catch_up.ApplyEntries(applier_.TakeBufferedEntries());
  ApplyChanges({FormatDelete(1)});
  ASSERT_TRUE(applier_.CanFinishCatchUp(catch_up));
  ASSERT_OK(applier_.FinishCatchUp(catch_up));
  EXPECT_THAT(FindValues(1, 3), ElementsAre(2));
  EXPECT_THAT(FindValues(2, 3), IsEmpty());
  EXPECT_THAT(FindValues(1, 4), IsEmpty());
}

TEST_F(ChangeApplierTest, CatchUpReadsAgainWhatExceedsItsBuffer) {
  CatchUp catch_up = CreateCatchUp();
  applier_.BeginCatchUp();
  ASSERT_OK(ReplayLog(catch_up));
  const std::string padding =
      fmt::format("delete {{ id: '{}' }}", std::string(ChangeApplier::kMaxBufferedBytes / 2, 'x'));
  ApplyChanges({FormatPut(1, "a", 1), padding});
  EXPECT_FALSE(applier_.NeedsReplay(catch_up));
  ApplyChanges({FormatPut(2, "a", 2), padding});
  ASSERT_TRUE(applier_.NeedsReplay(catch_up));
  ASSERT_OK(ReplayLog(catch_up));
  ApplyChanges({FormatDelete(2)});
  ASSERT_FALSE(applier_.NeedsReplay(catch_up));
  ASSERT_OK(applier_.FinishCatchUp(catch_up));
  EXPECT_THAT(FindValues(1, 3), ElementsAre(1));
  EXPECT_THAT(FindValues(2, 2), ElementsAre(2));
  EXPECT_THAT(FindValues(2, 3), IsEmpty());
}

TEST_F(ChangeApplierTest, ResetToAnotherForkDropsTheReplicasAndTheCatchUp) {
  ApplyChanges({FormatDelete(1)});
  LoadReplicas();
  CatchUp catch_up = CreateCatchUp();
  applier_.BeginCatchUp();
  ASSERT_OK(ReplayLog(catch_up));
  TestLog restored_log;
  restored_log.AppendEntry({}, TestLog::kTerm + 1);
  EXPECT_FALSE(applier_.BeginSkip(restored_log.GetHistory()));
  applier_.ResetLog(restored_log.GetHistory());
  EXPECT_TRUE(absl::IsAborted(applier_.FinishCatchUp(catch_up)));
  EXPECT_THAT(applier_.GetReplicas(), IsEmpty());
}

TEST_F(ChangeApplierTest, SkipKeepsTheOldEndAndHasNoStateInBetween) {
  LoadReplicas();
  ApplyChanges({FormatPut(1, "a", 1)});
  log_.AppendEntry({FormatPut(1, "a", 2)});
  const change_log::EntryPointer last_entry = log_.AppendEntry({FormatPut(1, "a", 3)});
  change_log::ChangeCursor changes(*last_entry);
  applier_.BeginSkip(log_.GetHistory()).value().ApplyChange(3, 0, *changes.ReadNext());
  applier_.FinishSkip(log_.GetHistory(), now_);
  applier_.ExpirePositions(now_, kNoPinnedPosition);
  LogWindow window = applier_.GetWindow();
  window.can_answer = true;
  for (const uint64_t position : {1, 2, 3}) {
    EXPECT_EQ(window.ContainsPoint(position, TestLog::kTerm), position != 2);
  }
  EXPECT_THAT(FindValues(1, 1), ElementsAre(1));
  EXPECT_THAT(FindValues(1, 3), ElementsAre(3));
}

TEST_F(ChangeApplierTest, ReplayOfAnotherForkIsNotAdopted) {
  ApplyChanges({FormatDelete(1)});
  TestLog restored_log;
  restored_log.AppendEntry({FormatDelete(2)}, TestLog::kTerm + 1);
  CatchUp catch_up = CreateCatchUp();
  applier_.BeginCatchUp();
  ASSERT_OK(catch_up.ReplayChanges(std::bind_front(&TestLog::ReplayChanges, &restored_log)));
  ApplyChanges({});
  EXPECT_TRUE(absl::IsAborted(applier_.FinishCatchUp(catch_up)));
}

TEST_F(ChangeApplierTest, PositionStaysUntilItHasBeenSupersededForTheRetentionTime) {
  ApplyChanges({});
  now_ += 1h;
  applier_.ExpirePositions(now_, kNoPinnedPosition);
  ApplyChanges({});
  ApplyChanges({});
  applier_.ExpirePositions(now_ + ChangeApplier::kRetentionTime, kNoPinnedPosition);
  EXPECT_EQ(applier_.GetWindow().oldest_position, 1);
  applier_.ExpirePositions(now_ + 1h, /*pinned_position=*/2);
  EXPECT_EQ(applier_.GetWindow().oldest_position, 2);
  applier_.ExpirePositions(now_ + 1h, kNoPinnedPosition);
  EXPECT_EQ(applier_.GetWindow().oldest_position, 3);
}

}  // namespace
}  // namespace lockstep::node
