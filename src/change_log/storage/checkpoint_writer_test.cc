#include "change_log/storage/checkpoint_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

class CheckpointWriterTest : public testing::Test {
 protected:
  // Writes a checkpoint at the end of the stored log.
  internal::LogCheckpoint WriteAtEnd(uint64_t buffer_bytes = 1 << 20) {
    StoredLog stored = store_.LoadLog().value();
    return WriteCheckpoint(stored.fold.StartCheckpoint(), stored.checkpoint,
                           store_.MakeReader(stored), store_, {}, buffer_bytes)
        .value();
  }

  TestLog log_;
  const LogStore store_{GetThreadScheduler(), log_.store, log_.MakeOptions().cluster_name};
  const std::shared_ptr<LogWriter> writer_ = log_.StartLeader();
};

TEST_F(CheckpointWriterTest, SortsAnEntryThatExceedsItsBuffer) {
  std::vector<v1::Change> changes;
  std::map<std::string, int64_t> expected_prices;
  for (int64_t price = 0; price < 6000; ++price) {
    const std::string id = price % 2 == 0 ? "frequent" : std::to_string(price * 7919 % 1000);
    changes.push_back(MakePriceWrite(id, price).changes(0));
    expected_prices[id] = price;
  }
  ASSERT_OK(writer_->AppendChanges(changes, {}));
  const internal::LogCheckpoint unbuffered = WriteAtEnd();
  ASSERT_OK(store_.DeleteObject(GetCheckpointKey(unbuffered.state().history().end().position())));

  // More temporary runs than one merge takes.
  const internal::LogCheckpoint checkpoint = WriteAtEnd(/*buffer_bytes=*/5000);
  EXPECT_EQ(checkpoint.runs(0).SerializeAsString(), unbuffered.runs(0).SerializeAsString());
  // A backup fails on a file that vanishes, so the temporary parts remain until gc removes them.
  EXPECT_THAT(*store_.ListObjects(kPartPrefix), testing::SizeIs(testing::Gt(64)));
  for (const auto replaced = store_.ListReplacedObjects(checkpoint).value();
       const ReplacedObject& object : replaced) {
    if (object.key.starts_with(kPartPrefix)) {
      ASSERT_OK(store_.RemoveObject(object));
    }
  }
  EXPECT_THAT(*store_.ListObjects(kPartPrefix), testing::SizeIs(1));
  const LogReader reader = store_.MakeReader(*store_.LoadLog());
  EXPECT_EQ(reader.GetCheckpointPosition(), 2);
  EXPECT_EQ(ReplayPrices(reader), expected_prices);
}

TEST_F(CheckpointWriterTest, ReplayOmitsWhatALaterRunReplaces) {
  for (int id = 0; id < 10; ++id) {
    ASSERT_OK(writer_->AppendWrite(MakePriceWrite(std::to_string(id), 1)));
  }
  WriteAtEnd();
  ASSERT_OK(writer_->AppendWrite(ParseWrite("changes { delete { id: '3' } }")));
  ASSERT_EQ(WriteAtEnd().runs_size(), 2);

  const LogReader reader = store_.MakeReader(*store_.LoadLog());
  const std::map<std::string, int64_t> prices = ReplayPrices(reader);
  EXPECT_EQ(prices.size(), 9);
  EXPECT_FALSE(prices.contains("3"));
}

}  // namespace
}  // namespace lockstep::change_log
