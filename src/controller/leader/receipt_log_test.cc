#include "controller/leader/receipt_log.h"

#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::controller {
namespace {

TEST(ReceiptLogTest, KeepsTheLatestReceiptsOfEachCluster) {
  const store::TestStore store;
  ReceiptLog writer(*store, "receipts");
  ASSERT_OK(writer.LoadReceipts("a"));
  internal::CommandReceipts receipts;
  for (uint64_t index = 0; index <= ReceiptLog::kMaxReceiptCount; ++index) {
    AppendReceipt(std::to_string(index), index, receipts);
  }
  writer.AddReceipts(receipts);
  ASSERT_OK(writer.SaveReceipts());
  EXPECT_EQ(writer.ListUnsavedReceipts().request_hashes_size(), 0);

  ReceiptLog reader(*store, "receipts");
  ASSERT_OK(reader.LoadReceipts("a"));
  EXPECT_EQ(reader.FindRolloutId("0"), std::nullopt);
  EXPECT_EQ(reader.FindRolloutId("1"), 1);
  receipts.Clear();
  AppendReceipt("2", 2, receipts);
  AppendReceipt("new", 0, receipts);
  reader.AddReceipts(receipts);
  EXPECT_EQ(reader.ListUnsavedReceipts().request_hashes_size(), 1);
  ASSERT_OK(reader.LoadReceipts("b"));
  EXPECT_EQ(reader.FindRolloutId("2"), std::nullopt);
}

}  // namespace
}  // namespace lockstep::controller
