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
    EXPECT_EQ(whole.SerializeAsString(), message.SerializeAsString());
  }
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
