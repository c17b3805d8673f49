#include "change_log/entry.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "change_log/storage/log_store.h"
#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

TEST(EntryTest, KeepsChangesSerialized) {
  internal::LogEntry message;
  message.mutable_point()->set_position(7);
  *message.mutable_commands() = MakeTakedown(5);
  for (const char* id : {"b", "a"}) *message.add_changes() = MakePriceWrite(id, 1).changes(0);
  const EntryPointer encoded = EncodeEntry(message);

  for (const EntryPointer& entry : {encoded, DecodeEntry(encoded->bytes).value()}) {
    EXPECT_THAT(entry->header.changes(), testing::IsEmpty());
    EXPECT_EQ(entry->change_count, 2);
    internal::LogEntry whole = entry->header;
    entry->ForEachChange([&](const v1::Change& change) { *whole.add_changes() = change; });
    entry->ForEachTakedown([&](const internal::Takedown& takedown) {
      *whole.mutable_commands()->add_takedowns() = takedown;
    });
    EXPECT_EQ(whole.SerializeAsString(), message.SerializeAsString());
  }
}

TEST(EntryTest, PartsOfALargeTakedownHaveItsEffect) {
  internal::LogEntry message;
  *message.mutable_commands() = MakeTakedown(5);
  internal::Takedown& takedown = *message.mutable_commands()->add_takedowns();
  takedown.set_clears_list(true);
  for (uint64_t id = 10; id < 100'000; ++id) {
    takedown.add_added_ids(id);
    takedown.add_added_string_ids(fmt::format("sku-{}", id));
    if (id % 2 == 0) takedown.add_removed_ids(id);
    if (id % 3 == 0) takedown.add_removed_string_ids(fmt::format("sku-{}", id));
  }
  BlockedIds expected;
  expected.ApplyTakedown(takedown);
  BlockedIds blocked;
  DecodeEntry(EncodeEntry(message)->bytes)
      .value()
      ->ForEachTakedownPart([&](const internal::Takedown& part) {
        EXPECT_LT(part.added_string_ids_size(), takedown.added_string_ids_size() / 2);
        blocked.ApplyTakedown(part);
      });
  EXPECT_TRUE(blocked.ids == expected.ids);
  EXPECT_TRUE(blocked.string_ids == expected.string_ids);
}

TEST(EntryTest, LargeEntryPassesBetweenProcessesInRanges) {
  TestLog log;
  const std::shared_ptr<LogWriter> writer = log.StartLeader();
  const std::string id(1 << 20, 'x');
  const LogStore store(GetThreadScheduler(), log.store, log.MakeOptions().cluster_name);
  // The leader keeps the first size in memory, and reads the second from the store.
  for (const size_t change_count : {9, 17}) {
    const auto point =
        writer->AppendChanges(std::vector(change_count, MakePriceWrite(id, 1).changes(0)), {});
    ASSERT_OK(point);
    const std::string key = GetEntryKey(point->position());
    for (const ObjectSource& source : {MakeObjectSource(writer), store.MakeSource()}) {
      EXPECT_EQ(DecodeEntry(source(key, kMaxObjectBytes).value()).value()->change_count,
                change_count);
      EXPECT_TRUE(absl::IsOutOfRange(source(key, change_count << 20).status()));
    }
  }
}

}  // namespace
}  // namespace lockstep::change_log
