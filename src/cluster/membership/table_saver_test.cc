#include "cluster/membership/table_saver.h"

#include <gtest/gtest-spi.h>

#include <atomic>

#include "absl/synchronization/notification.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/member.h"
#include "cluster/testing/memory_coordinator.h"
#include "common/testing/assertions.h"

namespace lockstep::cluster {
namespace {

// A member with an etcd in memory, whose disk is `saved_table_`.
class SavedTableTest : public testing::Test {
 protected:
  std::unique_ptr<Member> StartMember() {
    return Member::StartOn(coordinator_,
                           {.load_table = [this] { return GetSavedTable(); },
                            .save_table = std::bind_front(&SavedTableTest::SaveTable, this)},
                           {.is_router = true, .on_table = [](const TablePointer&) {}});
  }

  void WriteTable(const std::string& cluster_id, uint64_t epoch,
                  const std::string& cluster_name = "default") {
    internal::RoutingTable table;
    table.set_cluster_name(cluster_name);
    table.set_cluster_id(cluster_id);
    table.set_epoch(epoch);
    table.set_number(epoch + 1);
    ASSERT_OK(coordinator_->PutIf({}, {kTableKey, table.SerializeAsString()}));
  }

  internal::RoutingTable GetSavedTable() {
    const absl::MutexLock lock(&mutex_);
    return saved_table_;
  }

  absl::Status SaveTable(const internal::RoutingTable& table) {
    if (is_disk_stalled_) disk_resumed_.WaitForNotification();
    if (is_disk_full_) return absl::ResourceExhaustedError("the disk is full");
    const absl::MutexLock lock(&mutex_);
    saved_table_ = table;
    return absl::OkStatus();
  }

  MemoryEtcd etcd_;
  const std::shared_ptr<Coordinator> coordinator_ =
      std::make_shared<MemoryCoordinator>(etcd_, GetThreadScheduler());
  std::atomic<bool> is_disk_full_ = false;
  std::atomic<bool> is_disk_stalled_ = false;
  absl::Notification disk_resumed_;
  absl::Mutex mutex_;
  internal::RoutingTable saved_table_;
};

TEST_F(SavedTableTest, FailedWriteIsRetried) {
  const std::unique_ptr<Member> member = StartMember();
  is_disk_full_ = true;
  WriteTable("a", 1);
  ASSERT_TRUE(WaitUntil([&] { return member->GetTable()->epoch() == 1; }));
  is_disk_full_ = false;
  EXPECT_TRUE(WaitUntil([&] { return GetSavedTable().epoch() == 1; }));
}

TEST_F(SavedTableTest, StalledDiskKeepsNoEpochFromApplying) {
  const std::unique_ptr<Member> member = StartMember();
  is_disk_stalled_ = true;
  for (const uint64_t epoch : {1, 2}) {
    WriteTable("a", epoch);
    EXPECT_TRUE(WaitUntil([&] { return member->GetTable()->epoch() == epoch; }));
  }
  disk_resumed_.Notify();
  EXPECT_TRUE(WaitUntil([&] { return GetSavedTable().epoch() == 2; }));
}

TEST_F(SavedTableTest, ConflictWithAnotherClusterLastsUntilEtcdHoldsTheOwnOne) {
  WriteTable("a", 1);
  StartMember();
  std::unique_ptr<Member> member = StartMember();
  EXPECT_OK(CheckClusterConflict(*member->GetTable()));
  WriteTable("b", 1);
  EXPECT_TRUE(WaitUntil([&] { return !CheckClusterConflict(*member->GetTable()).ok(); }));

  member.reset();
  ASSERT_OK(coordinator_->PutIf({}, {kTableKey, ""}));
  member = StartMember();
  EXPECT_THAT(CheckClusterConflict(*member->GetTable()),
              HasError(absl::StatusCode::kUnavailable, "etcd holds cluster b"));
  WriteTable("a", 1);
  EXPECT_TRUE(WaitUntil([&] { return CheckClusterConflict(*member->GetTable()).ok(); }));
}

// An expected failure; see the README's known issues.
TEST_F(SavedTableTest, LaggingRouterDoesNotRegisterBeforeEtcdIsRefilled) {
  const MemoryEtcd::State empty_state = etcd_.SaveBackup();
  WriteTable("a", 1);
  internal::LogPoint visible_point;
  visible_point.set_position(8);
  ASSERT_OK(coordinator_->PutIf({}, {kVisiblePointKey, visible_point.SerializeAsString()}));
  constexpr uint64_t kRouterPosition = 5;
  std::atomic<bool> was_deferred = false;
  const auto adopt_point = [&](const internal::LogPoint& point) {
    if (point.position() <= kRouterPosition) return true;
    was_deferred = true;
    return false;
  };
  const std::unique_ptr<Member> member =
      Member::StartOn(coordinator_,
                      {.load_table = [this] { return GetSavedTable(); },
                       .save_table = [this](const auto& table) { return SaveTable(table); }},
                      {.server = {.name = "router"},
                       .is_router = true,
                       .on_table = [](const TablePointer&) {},
                       .adopt_visible_point = adopt_point});
  member->PublishReport(kRouterKeyPrefix, "report");
  ASSERT_TRUE(WaitUntil([&] { return was_deferred.load(); }));
  ASSERT_FALSE(member->IsRegistered());

  etcd_.RestoreBackup(empty_state, Clock::now());
  const bool is_registered = WaitUntil([&] { return member->IsRegistered(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_registered), "is_registered");
}

TEST_F(SavedTableTest, TableOfAnotherClusterNameIsNotAdopted) {
  WriteTable("a", 1, "other");
  const cluster::TablePointer table = StartMember()->GetTable();
  EXPECT_EQ(table->number(), 0U);
  EXPECT_THAT(CheckClusterConflict(*table),
              HasError(absl::StatusCode::kUnavailable, "--cluster-name"));
}

TEST_F(SavedTableTest, MigratedClusterReplacesATableWithoutAClusterName) {
  internal::RoutingTable old_table;
  old_table.set_cluster_id("old");
  old_table.set_epoch(7);
  old_table.set_number(8);
  ASSERT_OK(SaveTable(old_table));
  WriteTable("old", 7, "");
  const std::unique_ptr<Member> member = StartMember();
  EXPECT_EQ(member->GetTable()->number(), 0U);
  WriteTable("new", 7);
  EXPECT_TRUE(WaitUntil([&] { return member->GetTable()->cluster_id() == "new"; }));
}

}  // namespace
}  // namespace lockstep::cluster
