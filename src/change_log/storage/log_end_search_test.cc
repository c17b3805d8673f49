#include "change_log/history.h"
#include "change_log/storage/log_store.h"
#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

// Lists in pages like S3, and has only keys.
class PagedStore final : public store::Store {
 public:
  const std::string& GetUri() const override { return uri_; }
  absl::Status CreateIfAbsent() override { return error_; }
  absl::Status ReadObject(const std::string&, store::ByteRange,
                          const store::ChunkConsumer&) override {
    return error_;
  }
  absl::Status PutObject(const std::string&, std::string_view, store::PutMode) override {
    return error_;
  }
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string&) override { return error_; }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string&) override {
    return error_;
  }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListPage(const std::string&,
                                                          const std::string& start_key) override {
    ++request_count;
    std::vector<store::ObjectInfo> page;
    for (auto key = std::ranges::upper_bound(keys, start_key);
         key != keys.end() && page.size() < store::kPageKeyCount; ++key) {
      page.push_back({*key});
    }
    return page;
  }
  absl::Status DeleteObject(const std::string&) override { return error_; }
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point) override {
    return error_;
  }

  std::vector<std::string> keys;
  int request_count = 0;

 private:
  const std::string uri_ = "paged";
  const absl::Status error_ = absl::UnimplementedError("the store only lists pages");
};

TEST(LogEndSearchTest, LastCheckpointTakesALogarithmicNumberOfPages) {
  for (const uint64_t first_position : {1, 70'000'001}) {
    for (const uint64_t count : {1, 999, 1000, 1001, 2000, 2001, 100'000}) {
      PagedStore store;
      const LogStore log_store(GetThreadScheduler(), store, "shop");
      EXPECT_TRUE(log_store.ListLastCheckpoints().value().empty());
      store.request_count = 0;
      std::string last_key;
      for (uint64_t i = 0; i < count; ++i) {
        last_key = GetCheckpointKey(first_position + (500 * i));
        store.keys.push_back(log_store.GetPrefix() + last_key);
      }
      EXPECT_EQ(log_store.ListLastCheckpoints().value().back().key, last_key);
      EXPECT_LE(store.request_count, count < store::kPageKeyCount ? 1 : 30) << count;
    }
  }
}

TEST(LogEndSearchTest, DirectoryShowsEntriesBeyondAGap) {
  TestLog log;
  const auto writer = log.StartLeader();
  const internal::LogHistory history = writer->GetState()->history();
  const LogStore store(GetThreadScheduler(), *log.directory, "shop/1");
  EXPECT_EQ(store.FindLastEntryPosition(history).value(), 0);
  uint64_t position = history.end().position();
  for (const uint64_t gap_length : {0, 1, 1024, 1024, 3, 1024}) {
    position += gap_length + 1;
    ASSERT_OK(store.PutObject(GetEntryKey(position), "entry"));
    EXPECT_EQ(store.FindLastEntryPosition(history).value(), position);
  }
  // gc has passed the end of `history`.
  ASSERT_OK(store.PutObject(GetEntryKey(123'456'789), "entry"));
  ASSERT_OK(store.DeleteObject(GetEntryKey(history.end().position())));
  EXPECT_EQ(store.FindLastEntryPosition(history).value(), 123'456'789);
}

TEST(LogEndSearchTest, ShortSearchFindsTheEndOfConsecutiveEntries) {
  TestLog log;
  const internal::LogHistory history = log.StartLeader()->GetState()->history();
  const LogStore store(GetThreadScheduler(), *log.directory, "shop/1");
  for (uint64_t position = GetNextPosition(history); position < 40; ++position) {
    ASSERT_OK(store.PutObject(GetEntryKey(position), "entry"));
    EXPECT_EQ(store.FindLastEntryPosition(history, /*max_gap_length=*/1).value(), position);
  }
}

TEST(LogEndSearchTest, FirstAppendOfATermFailsOnAKeyThatGcFreedBeforeItsPredecessor) {
  TestLog log;
  auto writer = log.StartLeader(/*checkpoint_entry_count=*/5);
  const auto stale_writer = LogWriter::Open(log.MakeOptions()).value();
  const uint64_t position = GetNextPosition(stale_writer->GetState()->history());
  for (int price = 1; writer->GetState()->history().checkpoint_position() == 0; ++price)
    ASSERT_OK(writer->AppendWrite(MakePriceWrite("x", price)));
  ASSERT_OK(log.store.DeleteObject(GetClusterPrefix("shop/1") + GetEntryKey(position)));
  EXPECT_FALSE(stale_writer->AppendCommands(MakeTakedown(1)).ok());
  EXPECT_TRUE(absl::IsAborted(stale_writer->GetHealth()));
}

}  // namespace
}  // namespace lockstep::change_log
