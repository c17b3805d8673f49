#include "cluster/log_dispatcher.h"

#include <gmock/gmock.h>

#include "absl/synchronization/notification.h"

namespace lockstep::cluster {
namespace {

// Blocks in the entry at position 1.
class SlowConsumer final : public LogConsumer {
 public:
  void AdoptBlocklist(const BlocklistPointer& adopted) override { blocklist = adopted; }
  void ResetLog(const internal::LogHistory&) override { positions.push_back(0); }
  void ApplyEntry(const change_log::EntryPointer& entry) override {
    if (entry->GetPosition() == 1) {
      is_released = release.WaitForNotificationWithTimeout(absl::Minutes(1));
    }
    positions.push_back(entry->GetPosition());
  }

  absl::Notification release;
  bool is_released = false;
  BlocklistPointer blocklist;
  // 0 stands for a reset.
  std::vector<uint64_t> positions;
};

TEST(LogDispatcherTest, TakedownPassesALargeWriteAndEntriesKeepTheirOrder) {
  SlowConsumer consumer;
  LogDispatcher dispatcher({&consumer});
  ASSERT_TRUE(dispatcher.LoadBlocklist({}, [](const auto&) { return absl::OkStatus(); }).ok());
  internal::LogEntry write;
  write.mutable_point()->set_position(1);
  for (size_t i = 0; i <= EntryQueue::kMaxInlineChangeCount; ++i) write.add_changes();
  dispatcher.ApplyEntry(change_log::EncodeEntry(write));
  internal::LogEntry takedown;
  takedown.mutable_point()->set_position(2);
  takedown.mutable_commands()->add_takedowns()->add_added_ids(7);
  dispatcher.ApplyEntry(change_log::EncodeEntry(takedown));
  EXPECT_TRUE(consumer.blocklist->BlocksId(7));

  consumer.release.Notify();
  dispatcher.ResetLog({});
  EXPECT_TRUE(consumer.is_released);
  EXPECT_THAT(consumer.positions, testing::ElementsAre(1, 2, 0));
}

}  // namespace
}  // namespace lockstep::cluster
