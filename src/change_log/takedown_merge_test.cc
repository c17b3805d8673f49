#include "change_log/takedown_merge.h"

#include "change_log/testing/test_log.h"
#include "change_log/writer/entry_builder.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

// Writes a log as 0.4.0 did: without term times, and with a blocklist without origins.
class LegacyLog {
 public:
  void AppendTakedown(uint64_t term, uint64_t id, bool is_blocked) {
    internal::LogEntry message;
    internal::Takedown& takedown = *message.mutable_commands()->add_takedowns();
    (is_blocked ? takedown.mutable_added_ids() : takedown.mutable_removed_ids())->Add(id);
    LinkEntry(fold_, term, /*time_ms=*/static_cast<int64_t>(1000 * term), message);
    message.clear_starts_term_time();
    const EntryPointer entry = EncodeEntry(std::move(message));
    ASSERT_OK(store_.AppendEntry(*entry, fold_.GetHistory()));
    ASSERT_OK(fold_.ApplyEntry(*entry));
  }

  // Also deletes the entries that the checkpoint replaces.
  void WriteCheckpoint(const std::vector<uint64_t>& blocked_ids) {
    internal::LogCheckpoint checkpoint = fold_.StartCheckpoint();
    internal::Takedown takedown;
    takedown.mutable_added_ids()->Add(blocked_ids.begin(), blocked_ids.end());
    const std::string bytes = takedown.SerializeAsString();
    const PartReference part{fold_.GetPosition(), store::MakeBlobReference(bytes)};
    *checkpoint.add_blocklist_parts() = part.blob;
    ASSERT_OK(store_.PutObject(part.GetKey(), bytes));
    ASSERT_OK(store_.PutObject(GetCheckpointKey(part.position), EncodeCheckpoint(checkpoint)));
    for (const auto replaced = store_.ListReplacedObjects(checkpoint).value();
         const ReplacedObject& object : replaced) {
      ASSERT_OK(store_.RemoveObject(object));
    }
  }

  absl::StatusOr<TakedownLedger> MergeFork(const LegacyLog& fork, uint64_t base_position,
                                           std::vector<std::string>& omissions) const {
    const LogReader reader = store_.MakeReader(store_.LoadLog().value());
    const LogReader fork_reader = fork.store_.MakeReader(fork.store_.LoadLog().value());
    return MergeTakedowns(
        {GetThreadScheduler(), store_, reader, fold_, fork_reader, fork.fold_, base_position},
        omissions);
  }

 private:
  store::TestStore directory_;
  const LogStore store_{GetThreadScheduler(), *directory_, "shop"};
  LogFold fold_;
};

// The checkpoints would be the same if the first entry had blocked id 9, and not id 8.
TEST(TakedownMergeTest, IdThatAnEarlierReleaseMayHaveUnblockedIsNamedAfterGc) {
  LegacyLog fork;
  fork.AppendTakedown(/*term=*/1, /*id=*/8, /*is_blocked=*/true);
  fork.AppendTakedown(/*term=*/1, /*id=*/9, /*is_blocked=*/true);
  fork.WriteCheckpoint({8, 9});
  LegacyLog log;
  log.AppendTakedown(/*term=*/1, /*id=*/8, /*is_blocked=*/true);
  log.AppendTakedown(/*term=*/2, /*id=*/8, /*is_blocked=*/false);
  log.AppendTakedown(/*term=*/2, /*id=*/7, /*is_blocked=*/true);
  log.WriteCheckpoint({7});

  std::vector<std::string> omissions;
  const auto merged = log.MergeFork(fork, /*base_position=*/1, omissions);
  ASSERT_OK(merged);
  EXPECT_TRUE(merged->ids.at(9).is_blocked);
  EXPECT_TRUE(merged->ids.at(8).is_blocked);
  EXPECT_THAT(omissions, testing::ElementsAre(testing::HasSubstr(R"(unblock of id "8")"),
                                              testing::HasSubstr(R"(unblock of id "9")")));
}

}  // namespace
}  // namespace lockstep::change_log
