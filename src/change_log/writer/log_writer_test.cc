#include "change_log/writer/log_writer.h"

#include <array>
#include <future>
#include <thread>

#include "change_log/storage/log_garbage.h"
#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::Property;

auto IsChangeError(uint32_t index, const std::string& text) {
  return AllOf(Property(&v1::ChangeError::index, index),
               Property(&v1::ChangeError::message, HasSubstr(text)));
}

class LogWriterTest : public testing::Test {
 protected:
  void WriteUntilCheckpoint(LogWriter& writer) {
    const uint64_t position = writer.GetState()->history().end().position();
    ASSERT_TRUE(WaitUntil([&] {
      EXPECT_OK(writer.AppendCommands({}));
      return writer.GetState()->history().checkpoint_position() > position;
    }));
  }

  TestLog log_;
  std::shared_ptr<LogWriter> writer_ = log_.StartLeader();
};

TEST_F(LogWriterTest, ConcurrentWritesShareEntriesAndSurviveTheLeader) {
  constexpr int kProducerCount = 16;
  constexpr int kWriteCount = 20;
  {
    std::vector<std::jthread> producers;
    producers.reserve(kProducerCount);
    for (int producer = 0; producer < kProducerCount; ++producer) {
      producers.emplace_back([&, producer] {
        for (int price = 1; price <= kWriteCount; ++price) {
          EXPECT_OK(writer_->AppendWrite(MakePriceWrite(fmt::to_string(producer), price)));
        }
      });
    }
  }
  EXPECT_LT(writer_->GetState()->history().end().position(), kProducerCount * kWriteCount);
  EXPECT_THAT(ReplayPrices(*log_.StartLeader()),
              AllOf(testing::SizeIs(kProducerCount), testing::Each(Pair(testing::_, kWriteCount))));
  EXPECT_THAT(*ListClusterNames(log_.store), ElementsAre("shop/1"));
}

TEST_F(LogWriterTest, RepeatedSequenceChangesNothingUnderAnyLeader) {
  v1::WriteRequest request = MakePriceWrite("x", 1);
  request.set_producer_id("listings");
  request.set_sequence(41);
  const v1::WriteResponse first = writer_->AppendWrite(request).value();
  ASSERT_OK(writer_->AppendWrite(MakePriceWrite("x", 2)));
  log_.ReplaceLeader(writer_);
  EXPECT_EQ(writer_->AppendWrite(request).value().log_position(), first.log_position());
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/3);
  WriteUntilCheckpoint(*writer_);
  log_.ReplaceLeader(writer_);
  const v1::WriteResponse second = writer_->AppendWrite(request).value();
  EXPECT_EQ(second.last_sequence(), 41);
  EXPECT_GE(second.log_position(), first.log_position());
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 2)));
}

v1::WriteRequest MakeJobWrite(uint64_t sequence, const std::string& id, int64_t price) {
  v1::WriteRequest request = MakePriceWrite(id, price);
  request.set_producer_id("job");
  request.set_sequence(sequence);
  return request;
}

TEST_F(LogWriterTest, OtherChangesUnderAnOldSequenceFailOrAreReportedAsSkipped) {
  for (const uint64_t sequence : {1, 2, 5}) {
    EXPECT_FALSE(writer_->AppendWrite(MakeJobWrite(sequence, "x", 1)).value().skipped());
  }
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/3);
  WriteUntilCheckpoint(*writer_);
  log_.ReplaceLeader(writer_);
  for (const uint64_t sequence : {1, 2, 5}) {
    EXPECT_THAT(writer_->AppendWrite(MakeJobWrite(sequence, "x", 2)),
                HasError(StatusCode::kFailedPrecondition, "5, which get_last_sequence()"));
    EXPECT_FALSE(writer_->AppendWrite(MakeJobWrite(sequence, "x", 1)).value().skipped());
  }
  EXPECT_TRUE(writer_->AppendWrite(MakeJobWrite(3, "x", 2)).value().skipped());
  v1::WriteRequest conditional = MakeJobWrite(5, "x", 2);
  conditional.set_if_last_sequence(2);
  EXPECT_TRUE(writer_->AppendWrite(conditional).value().skipped());
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1)));
}

TEST_F(LogWriterTest, RepetitionGetsTheFirstResponseWithItsErrors) {
  ASSERT_OK(writer_->AppendWrite(
      ParseWrite(R"(changes { put { id: "x" vectors { space: "a" values: [1, 2] } } })")));
  const auto make_request = [](const std::string& tags) {
    return ParseWrite(R"(producer_id: "job" sequence: 1
        changes { add_vector { id: "x" if_unchanged_since: 1 vector { space: "a" values: [3, 4] } } }
        changes { delete { id: " k" } }
        changes { update { id: "y" add_tags: )" +
                      tags + "} }");
  };
  const auto first = writer_->AppendWrite(make_request(R"(["color=red", "color=tan"])")).value();
  EXPECT_THAT(first.errors(),
              ElementsAre(IsChangeError(0, "got new vectors"), IsChangeError(1, "whitespace")));
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/3);
  WriteUntilCheckpoint(*writer_);
  log_.ReplaceLeader(writer_);
  EXPECT_EQ(writer_->AppendWrite(make_request(R"(["color=tan", "color=red"])"))->DebugString(),
            first.DebugString());
}

TEST_F(LogWriterTest, LastSequenceWaitsForAPendingWrite) {
  log_.store.is_down = true;
  EXPECT_THAT(writer_->AppendWrite(MakeJobWrite(1, "x", 1)),
              HasError(StatusCode::kUnavailable, "may still take effect"));
  log_.store.is_down = false;
  EXPECT_EQ(writer_->AppendWrite(ParseWrite(R"(producer_id: "job")")).value().last_sequence(), 1);
}

TEST_F(LogWriterTest, RepeatedPartsGetTheFirstResponseAndAreFreed) {
  const auto send_parts = [&](uint64_t write_id, uint64_t sequence, uint32_t first_index) {
    v1::WriteRequest request = ParseWrite(R"(producer_id: "job" changes { delete { id: " k" } })");
    request.mutable_part()->set_write_id(write_id);
    if (first_index == 0) EXPECT_OK(writer_->AppendWrite(request));
    request.clear_changes();
    request.set_sequence(sequence);
    request.mutable_part()->set_index(1);
    request.mutable_part()->set_is_last(true);
    return writer_->AppendWrite(request);
  };
  EXPECT_THAT(send_parts(1, 0, 0), HasError(StatusCode::kInvalidArgument, "needs a sequence"));
  const v1::WriteResponse first = send_parts(2, 1, 0).value();
  EXPECT_THAT(first.errors(), ElementsAre(IsChangeError(0, "whitespace")));
  EXPECT_EQ(send_parts(2, 1, 1).value().DebugString(), first.DebugString());
  EXPECT_THAT(send_parts(3, 1, 1), HasError(StatusCode::kAborted, "send all parts again"));
  // More than the leader holds at once.
  for (uint64_t write_id = 4; write_id < 1100; ++write_id) {
    ASSERT_EQ(send_parts(write_id, 1, 0).value().DebugString(), first.DebugString());
  }
}

TEST_F(LogWriterTest, MessagesMustCoverTheChanges) {
  v1::WriteRequest request = MakeJobWrite(1, "x", 1);
  request.add_messages()->set_sequence(2);
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kInvalidArgument, "sequence 2"));
  request.set_sequence(2);
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kInvalidArgument, "0 changes"));
}

TEST(ProducerTableTest, KeepsTheFirstAndTheLastRecordsWithinABound) {
  ProducerTable table;
  internal::ProducerSequence record;
  record.set_digest(1);
  for (int producer = 0; producer < 300; ++producer) {
    record.set_producer_id(fmt::to_string(producer));
    for (uint64_t sequence = 1; sequence <= 1100; ++sequence) {
      record.set_sequence(sequence);
      table.AddRecords(record, sequence);
    }
  }
  table.EvictRecords();
  EXPECT_THAT(table.GetRecords("0"),
              ElementsAre(Property(&internal::ProducerSequence::sequence, 1),
                          Property(&internal::ProducerSequence::sequence, 1100)));
  EXPECT_EQ(table.GetRecords("299").size(), kMaxWriteRecordCount);
  EXPECT_NE(table.FindRecord("299", 1), nullptr);
  EXPECT_EQ(table.FindRecord("299", 2), nullptr);
}

TEST_F(LogWriterTest, OneOfConcurrentWritesAfterOneLastSequenceIsApplied) {
  {
    std::vector<std::jthread> processes;
    processes.reserve(8);
    for (int sequence = 1; sequence <= 8; ++sequence) {
      processes.emplace_back([&, sequence] {
        v1::WriteRequest request = MakePriceWrite(fmt::to_string(sequence), sequence);
        request.set_producer_id("partition");
        request.set_sequence(sequence);
        request.set_if_last_sequence(0);
        EXPECT_OK(writer_->AppendWrite(request));
      });
    }
  }
  v1::WriteRequest request = MakePriceWrite("late", 1);
  request.set_producer_id("partition");
  request.set_sequence(9);
  request.set_if_last_sequence(0);
  const uint64_t last_sequence = writer_->AppendWrite(request).value().last_sequence();
  EXPECT_THAT(ReplayPrices(*writer_),
              ElementsAre(Pair(fmt::to_string(last_sequence), last_sequence)));
}

TEST_F(LogWriterTest, LostResponseOfTheStoreGivesOneEntry) {
  log_.store.lost_response_count = 2;
  EXPECT_EQ(writer_->AppendWrite(MakePriceWrite("x", 1)).value().log_position(), 2);
  EXPECT_EQ(writer_->AppendWrite(MakePriceWrite("x", 2)).value().log_position(), 3);
}

TEST_F(LogWriterTest, DeposedLeaderCannotAppend) {
  log_.StartLeader();
  EXPECT_THAT(writer_->AppendWrite(MakePriceWrite("x", 1)),
              HasError(StatusCode::kUnavailable, "another leader"));
  EXPECT_TRUE(absl::IsAborted(writer_->GetHealth()));
}

TEST_F(LogWriterTest, DeposedLeaderCannotAppendToAFreedKey) {
  std::shared_ptr<LogWriter> successor = log_.StartLeader(/*checkpoint_entry_count=*/5);
  WriteUntilCheckpoint(*successor);
  log_.ReplaceLeader(successor);
  log_.CollectGarbage();
  EXPECT_THAT(writer_->AppendWrite(MakePriceWrite("x", 1)),
              HasError(StatusCode::kUnavailable, "another leader"));
  EXPECT_THAT(ReplayPrices(*log_.StartLeader()), IsEmpty());
}

TEST_F(LogWriterTest, LeaderDoesNotAppendAfterALostEntry) {
  log_.SaveBackup();
  ASSERT_OK(writer_->AppendWrite(MakePriceWrite("x", 1)));
  log_.RestoreBackup();
  EXPECT_THAT(writer_->AppendWrite(MakePriceWrite("x", 2)),
              HasError(StatusCode::kUnavailable, "lockstep restore"));
  EXPECT_TRUE(absl::IsDataLoss(writer_->GetHealth()));
}

// The leader has checked its last entry, and is paused before its write.
TEST_F(LogWriterTest, LeaderThatIsDeposedDuringAnAppendFindsAFence) {
  const std::function<void()> replace_leader = [&, read_count = log_.store.read_count.load()] {
    ASSERT_TRUE(WaitUntil([&] { return log_.store.read_count > read_count; }));
    std::shared_ptr<LogWriter> successor = log_.StartLeader(/*checkpoint_entry_count=*/5);
    WriteUntilCheckpoint(*successor);
    log_.ReplaceLeader(successor);
    log_.CollectGarbage();
  };
  log_.store.before_put = &replace_leader;
  EXPECT_THAT(writer_->AppendWrite(MakePriceWrite("x", 1)),
              HasError(StatusCode::kUnavailable, "another leader"));
  EXPECT_THAT(*ListLogGarbage(log_.store, "shop/1", std::chrono::system_clock::time_point::max()),
              IsEmpty());
}

TEST_F(LogWriterTest, RestoreBetweenTheCheckAndTheWriteStopsTheNextAppend) {
  log_.SaveBackup();
  ASSERT_OK(writer_->AppendWrite(MakePriceWrite("x", 1)));
  const std::function<void()> restore_store = [&, read_count = log_.store.read_count.load()] {
    ASSERT_TRUE(WaitUntil([&] { return log_.store.read_count >= read_count + 2; }));
    log_.RestoreBackup();
  };
  log_.store.before_put = &restore_store;
  writer_->AppendWrite(MakePriceWrite("x", 2)).IgnoreError();
  EXPECT_THAT(writer_->AppendWrite(MakePriceWrite("x", 3)),
              HasError(StatusCode::kUnavailable, "lockstep restore"));
}

TEST_F(LogWriterTest, WriteWaitsForAReportOrIsRefusedForItsSize) {
  const v1::WriteRequest request = MakePriceWrite("x", 1);
  ClusterMemory memory = {.versions = {VersionLayout(internal::VersionEntry())},
                          .nodes = {{"node-1", {.shards = {{0}}}}}};
  memory.versions[0].id_type = v1::ID_TYPE_STRING;
  writer_->SetClusterMemory(memory);
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kResourceExhausted, "node-1"));
  EXPECT_OK(writer_->AppendCommands(MakeTakedown(1)));

  NodeMemory& node = memory.nodes.at("node-1");
  CostEstimator estimator(memory);
  estimator.AddChange(request.changes(0));
  node.free_bytes = estimator.ListCosts().at(0).size_bytes;
  writer_->SetClusterMemory(memory);
  node.log_position = writer_->AppendWrite(request).value().log_position();
  std::jthread producer([&] {
    EXPECT_EQ(writer_->AppendWrite(request).value().log_position(), node.log_position + 4);
  });
  for (int id = 2; id < 5; ++id) EXPECT_OK(writer_->AppendCommands(MakeTakedown(id)));
  writer_->SetClusterMemory(memory);
}

TEST_F(LogWriterTest, WriteWaitsForReclaimableMemory) {
  ClusterMemory memory = {.versions = {VersionLayout(internal::VersionEntry())},
                          .nodes = {{"node-1", {.shards = {{0}}, .reclaimable_bytes = 1 << 20}}}};
  memory.versions[0].id_type = v1::ID_TYPE_STRING;
  writer_->SetClusterMemory(memory);
  EXPECT_FALSE(writer_->IsWriteWaitingForMemory());
  std::future<absl::Status> result = std::async(
      std::launch::async, [&] { return writer_->AppendWrite(MakePriceWrite("x", 1)).status(); });
  while (!writer_->IsWriteWaitingForMemory())
    ASSERT_EQ(result.wait_for(std::chrono::milliseconds(1)), std::future_status::timeout);
  NodeMemory& node = memory.nodes.at("node-1");
  std::swap(node.free_bytes, node.reclaimable_bytes);
  writer_->SetClusterMemory(memory);
  EXPECT_OK(result.get());
  EXPECT_FALSE(writer_->IsWriteWaitingForMemory());
}

TEST_F(LogWriterTest, WriteAboveTheQueueLimitIsAcceptedBesideSmallOnes) {
  writer_.reset();
  LogWriterOptions options = log_.MakeOptions();
  options.max_queued_bytes = 1000;
  writer_ = LogWriter::Open(options).value();
  ClusterMemory memory = {.versions = {VersionLayout(internal::VersionEntry())},
                          .nodes = {{"node-1", {.shards = {{0}}, .reclaimable_bytes = 1 << 30}}}};
  memory.versions[0].id_type = v1::ID_TYPE_STRING;
  writer_->SetClusterMemory(memory);
  const auto start_write = [&](int change_count) {
    v1::WriteRequest request;
    for (int i = 0; i < change_count; ++i) request.MergeFrom(MakePriceWrite(fmt::to_string(i), 1));
    return std::async(std::launch::async,
                      [this, request] { return writer_->AppendWrite(request).status(); });
  };
  const auto is_ready = [](const std::future<absl::Status>& result) {
    return result.wait_for(Duration::zero()) == std::future_status::ready;
  };
  std::future<absl::Status> small = start_write(1);
  ASSERT_TRUE(WaitUntil([&] { return writer_->IsWriteWaitingForMemory(); }));
  std::array large = {start_write(200), start_write(200)};
  ASSERT_TRUE(WaitUntil([&] { return std::ranges::any_of(large, is_ready); }));
  NodeMemory& node = memory.nodes.at("node-1");
  std::swap(node.free_bytes, node.reclaimable_bytes);
  writer_->SetClusterMemory(memory);
  EXPECT_OK(small.get());
  EXPECT_THAT((std::array{large[0].get(), large[1].get()}),
              testing::UnorderedElementsAre(
                  absl::OkStatus(), HasError(StatusCode::kResourceExhausted, "queue of writes")));
}

TEST_F(LogWriterTest, CheckpointsReplaceEntriesAtEveryExportPosition) {
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/7);
  std::vector<std::pair<uint64_t, std::string>> writes;
  for (int price = 0; price < 100; ++price) {
    const std::string id = fmt::to_string(price * price % 23);
    writes.emplace_back(writer_->AppendWrite(MakePriceWrite(id, price))->log_position(), id);
    if (price % 30 == 0) ASSERT_OK(writer_->AppendCommands(MakeTakedown(price)));
  }
  WriteUntilCheckpoint(*writer_);
  log_.CollectGarbage();
  log_.ReplaceLeader(writer_);
  for (size_t first = 0; first < writes.size(); first += 9) {
    std::map<std::string, int64_t> expected;
    for (size_t price = first; price < writes.size(); ++price) {
      expected[writes[price].second] = static_cast<int64_t>(price);
    }
    EXPECT_EQ(ReplayPrices(*writer_, writes[first].first - 1), expected);
  }
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(0, 30, 60, 90));
}

TEST_F(LogWriterTest, ReplayFromATruncatedPositionIsRefused) {
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
  internal::LogCommands commands;
  commands.set_truncated_position(writer_->AppendWrite(MakePriceWrite("x", 1))->log_position());
  ASSERT_OK(writer_->AppendWrite(MakePriceWrite("y", 2)));
  ASSERT_OK(writer_->AppendCommands(commands));
  WriteUntilCheckpoint(*writer_);
  log_.ReplaceLeader(writer_);
  EXPECT_THAT(ReplayPrices(*writer_, commands.truncated_position()), ElementsAre(Pair("y", 2)));
  EXPECT_THAT(writer_->ReplayChanges(0, nullptr),
              HasError(StatusCode::kFailedPrecondition, "the log starts after"));
}

TEST_F(LogWriterTest, InvalidChangeFailsAlone) {
  v1::WriteRequest request = ParseWrite(R"(
    changes { update { id: "a" attributes { key: "price" value { integer_value: 3 } } } }
    changes { update { id: "b" attributes { key: "price" value { float_value: 9.5 } } } }
    changes { update { id: "c" clear_attributes: "prize" } }
    changes { update { id: "d" clear_tag_fields: "colour" } }
    changes { update { id: "e" add_tags: "topic=1" } }
    changes { update { id: "f" create_if_absent: true } }
    changes { put { id: "g" vectors { space: "a" values: 1 } } }
    changes { put { id: "h" vectors { space: "z" values: [1, 2] } } }
    changes { put { id: "i" vectors { space: "a" values: [1, nan] } } }
    changes { put { id: "j" vectors { space: "a" values: [1, 2] tags: "color=red" } } }
    changes { delete { id: " k" } }
    changes {})");
  request.set_all_or_nothing(true);
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kInvalidArgument, "change 1"));
  EXPECT_THAT(ReplayPrices(*writer_), IsEmpty());
  request.set_all_or_nothing(false);
  EXPECT_THAT(writer_->AppendWrite(request)->errors(),
              ElementsAre(IsChangeError(1, "cannot hold 9.5"), IsChangeError(2, "prize"),
                          IsChangeError(3, "no tag field"), IsChangeError(4, "is derived"),
                          IsChangeError(5, "needs a vector"), IsChangeError(6, "dimension 2"),
                          IsChangeError(7, "no space"), IsChangeError(8, ""),
                          IsChangeError(9, "not derived"), IsChangeError(10, "whitespace"),
                          IsChangeError(11, "none of")));
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("a", 3)));
}

TEST_F(LogWriterTest, VectorsNeedTheProbesOfTheirSpace) {
  internal::LogCommands commands;
  internal::Space& space = *commands.add_spaces();
  space.set_name("b");
  space.set_dimension(2);
  ASSERT_OK(writer_->AppendCommands(commands));
  v1::WriteRequest request =
      ParseWrite(R"(changes { add_vector { id: "x" vector { space: "b" values: [1, 2] } } })");
  EXPECT_THAT(writer_->AppendWrite(request),
              HasError(StatusCode::kFailedPrecondition, "--unverified"));
  for (int value = 1; value <= 16; ++value) space.add_probe_values(static_cast<float>(value));
  ASSERT_OK(writer_->AppendCommands(commands));
  EXPECT_THAT(writer_->AppendWrite(request),
              HasError(StatusCode::kFailedPrecondition, "no probes"));
  v1::Probes& probes = *request.add_probes();
  probes.set_space("b");
  *probes.mutable_values() = space.probe_values();
  probes.set_values(15, 16.1F);
  EXPECT_OK(writer_->AppendWrite(request));
  probes.set_values(15, 17);
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kFailedPrecondition, "probe 7"));
}

TEST_F(LogWriterTest, ConditionalVectorIsRefusedAfterNewContent) {
  const std::string put = R"(changes { put { id: "x" vectors { space: "a" values: [1, 2] } } })";
  const auto add_vector = [](uint64_t position) {
    return fmt::format(R"(changes {{ add_vector {{ id: "x" if_unchanged_since: {}
                                                  vector {{ space: "a" values: [3, 4] }} }} }})",
                       position);
  };
  const uint64_t position = writer_->AppendWrite(ParseWrite(put))->log_position();
  log_.ReplaceLeader(writer_);
  ASSERT_OK(writer_->AppendWrite(MakePriceWrite("x", 1)));
  EXPECT_THAT(writer_->AppendWrite(ParseWrite(add_vector(position)))->errors(), IsEmpty());
  EXPECT_THAT(writer_->AppendWrite(ParseWrite(add_vector(position - 1)))->errors(),
              ElementsAre(IsChangeError(0, "got new vectors")));
  EXPECT_THAT(writer_->AppendWrite(ParseWrite(put + add_vector(position)))->errors(),
              ElementsAre(IsChangeError(1, "got new vectors")));
  EXPECT_THAT(writer_->AppendWrite(ParseWrite(add_vector(position)))->errors(),
              ElementsAre(IsChangeError(0, "got new vectors")));
}

TEST_F(LogWriterTest, PartsFormOneEntry) {
  const auto send_part = [&](uint32_t index, bool is_last) {
    v1::WriteRequest request = MakePriceWrite(fmt::to_string(index), index);
    request.mutable_part()->set_write_id(7);
    request.mutable_part()->set_index(index);
    request.mutable_part()->set_is_last(is_last);
    return writer_->AppendWrite(request);
  };
  EXPECT_THAT(send_part(1, false), HasError(StatusCode::kAborted, "send all parts again"));
  for (const uint32_t index : {0, 1, 1}) ASSERT_OK(send_part(index, false));
  EXPECT_THAT(ReplayPrices(*writer_), IsEmpty());
  EXPECT_EQ(send_part(2, true)->log_position(), 2);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("0", 0), Pair("1", 1), Pair("2", 2)));
}

TEST_F(LogWriterTest, RefusalStopsWritesAndNotCommandsOrDeletions) {
  TestLog empty_log;
  EXPECT_THAT((*LogWriter::Open(empty_log.MakeOptions()))->AppendWrite(MakePriceWrite("x", 1)),
              HasError(StatusCode::kFailedPrecondition, "no version is active"));
  writer_->SetWriteRefusal(absl::ResourceExhaustedError("full"));
  v1::WriteRequest request = ParseWrite(R"(changes { delete { id: "1" } })");
  EXPECT_OK(writer_->AppendWrite(request));
  request.MergeFrom(MakePriceWrite("1", 1));
  EXPECT_THAT(writer_->AppendWrite(request), HasError(StatusCode::kResourceExhausted, "full"));
  EXPECT_OK(writer_->AppendCommands(MakeTakedown(1)));
}

}  // namespace
}  // namespace lockstep::change_log
