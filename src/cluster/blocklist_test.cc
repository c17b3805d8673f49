#include "cluster/blocklist.h"

#include <map>
#include <random>
#include <set>

#include "cluster/record_log.h"
#include "common/digest.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::cluster {
namespace {

constexpr size_t kMaxInlineBytes = 200;

class BlocklistTest : public ::testing::Test {
 protected:
  BlockedItems ReadBase() const {
    return ReadBlocklistBlobs(record_, [&](const auto& blob) { return blobs_.at(blob.digest()); })
        .value();
  }

  // Returns the number of blobs that the update wrote.
  size_t WriteItems(const BlockedItems& items, bool allows_id_changes = true) {
    const EncodedBlocklist encoded =
        EncodeBlocklist(items, record_, ReadBase(), allows_id_changes, kMaxInlineBytes);
    for (const std::string& blob : encoded.new_blobs) blobs_[ComputeDigest(blob)] = blob;
    record_ = encoded.record;
    return encoded.new_blobs.size();
  }

  internal::BlocklistRecord record_;
  std::map<std::string, std::string> blobs_;
};

TEST_F(BlocklistTest, RandomChangesRoundTripWithABoundedDelta) {
  std::mt19937_64 random(1);
  std::set<uint64_t> ids;
  std::set<std::string> string_ids;
  size_t blob_count = 0;
  for (int step = 0; step < 2000; ++step) {
    const uint64_t id = random() % 300;
    if (!ids.insert(id).second) ids.erase(id);
    const std::string string_id = fmt::format("sku-{}", random() % 100);
    if (!string_ids.insert(string_id).second) string_ids.erase(string_id);
    if (step % 500 == 499) string_ids.clear();
    const BlockedItems items{{ids.begin(), ids.end()}, {string_ids.begin(), string_ids.end()}};
    blob_count += WriteItems(items);

    ASSERT_EQ(ApplyBlocklistChanges(ReadBase(), record_.delta()), items) << step;
    ASSERT_LT(record_.ByteSizeLong(), (2 * kMaxInlineBytes) + 250);
    internal::RoutingTable table;
    SetBlocklistRecord(record_, table);
    ASSERT_EQ(CountBlockedItems(table), items.CountEntries());
    const EncodedBlocklist whole = EncodeBlocklist(items, {}, {}, false, 0);
    ASSERT_EQ(GetBlocklistDigest(table), GetBlocklistDigest(whole.record));
  }
  EXPECT_LT(blob_count, 250);
}

TEST_F(BlocklistTest, IdsStayInOneBlobForTheFirstRelease) {
  BlockedItems items;
  for (uint64_t id = 0; id < 100; ++id) items.ids.push_back(id);
  WriteItems(items);
  items.ids.pop_back();
  EXPECT_EQ(WriteItems(items), 0);
  EXPECT_TRUE(HasIdChanges(record_.delta()));
  EXPECT_EQ(WriteItems(items, /*allows_id_changes=*/false), 1);
  EXPECT_FALSE(record_.has_delta());
  EXPECT_EQ(ReadBase(), items);
  EXPECT_EQ(WriteItems({}), 0);
  EXPECT_EQ(GetBlocklistDigest(record_), "");
}

TEST(RecordLogTest, ReadsTheLatestRecordOfEitherFormatAndWritesANumberOnce) {
  const store::TestStore store;
  const RecordLog log = RecordLog::OpenBlocklistLog(*store, "cluster");
  internal::BlocklistRecord record;
  for (const RecordFormat format : {RecordFormat::kFirst, RecordFormat::kSecond}) {
    record.set_sequence(record.sequence() + 1);
    ASSERT_OK(log.AppendRecord(record.sequence(), record, format));
    internal::BlocklistRecord latest;
    ASSERT_OK(log.ReadLatest(latest));
    EXPECT_EQ(latest.sequence(), record.sequence());
  }
  EXPECT_TRUE(absl::IsAlreadyExists(log.AppendRecord(2, record)));
}

}  // namespace
}  // namespace lockstep::cluster
