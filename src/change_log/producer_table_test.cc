#include "change_log/producer_table.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace lockstep::change_log {
namespace {

TEST(ProducerTableTest, ProducerWithStateIsEvictedLast) {
  ProducerTable table;
  for (size_t index = 0; index <= kMaxProducerCount; ++index) {
    internal::ProducerSequence record;
    record.set_producer_id(std::to_string(index));
    record.set_sequence(7);
    if (index == 0) record.set_state("state");
    table.AddRecords(record, index + 1);
  }
  table.EvictRecords();
  ASSERT_EQ(table.GetLastSequence("0"), 7);
  EXPECT_EQ(table.GetRecords("0").back().state(), "state");
  EXPECT_EQ(table.GetLastSequence("1"), 0);
  EXPECT_EQ(table.GetLastSequence("2"), 7);
}

TEST(ProducerTableTest, UnnamedClientsEvictNoNamedProducer) {
  ProducerTable table;
  const auto make_id = [](size_t index) { return fmt::format("{:032x}", index); };
  for (size_t index = 0; index <= kMaxProducerCount + 1; ++index) {
    internal::ProducerSequence record;
    record.set_producer_id(index == 0 ? "nightly-job" : make_id(index));
    record.set_sequence(7);
    table.AddRecords(record, index + 1);
  }
  table.EvictRecords();
  EXPECT_EQ(table.GetLastSequence("nightly-job"), 7);
  EXPECT_EQ(table.GetLastSequence(make_id(1)), 0);
  EXPECT_EQ(table.GetLastSequence(make_id(2)), 7);
}

// An expected failure; see docs/known-issues.md.
TEST(ProducerTableTest, RetryIsRecognizedAfterManyOtherProducers) {
  ProducerTable table;
  for (size_t index = 0; index <= kMaxProducerCount; ++index) {
    internal::ProducerSequence record;
    record.set_producer_id(std::to_string(index));
    record.set_sequence(1);
    table.AddRecords(record, index + 1);
  }
  table.EvictRecords();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(table.FindRecord("0", 1), nullptr), "FindRecord");
}

}  // namespace
}  // namespace lockstep::change_log
