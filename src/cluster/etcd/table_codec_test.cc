#include "cluster/etcd/table_codec.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/testing/default_alias.h"
#include "common/digest.h"

namespace lockstep::cluster {
namespace {

internal::RoutingTable MakeTable(int shard_count) {
  internal::RoutingTable table;
  table.set_number(7);
  for (int shard = 0; shard < shard_count; ++shard) {
    EditActive(table).add_segments()->set_digest(ComputeDigest(fmt::to_string(shard)));
  }
  for (int replica = 0; replica < 5; ++replica) {
    internal::NodeEntry& node = *table.add_nodes();
    for (const internal::SegmentEntry& segment : GetActive(table).segments()) {
      node.add_assignments()->set_segment_digest(segment.digest());
    }
  }
  return table;
}

TEST(TableCodecTest, TheTableKeyStaysPlainAndTheCopyIsSmall) {
  const internal::RoutingTable table = MakeTable(480);
  const EncodedTable encoded = EncodeTable(table);
  EXPECT_EQ(encoded.value, table.SerializeAsString());
  EXPECT_LT(encoded.copy.size(), encoded.value.size() / 8);
  EXPECT_EQ(DecodeTable(encoded.copy)->SerializeAsString(), encoded.value);
  EXPECT_FALSE(internal::RoutingTable().ParseFromString(encoded.copy));
  EXPECT_FALSE(DecodeTable(encoded.copy.substr(0, encoded.copy.size() - 1)));
}

TEST(TableCodecTest, EveryEncodingFitsInOneRequest) {
  for (const int shard_count : {3800, 8000, 30'000}) {
    const internal::RoutingTable table = MakeTable(shard_count);
    const EncodedTable encoded = EncodeTable(table);
    EXPECT_LE(encoded.value.size() + encoded.copy.size(), kMaxEncodedTableBytes);
    EXPECT_EQ(encoded.copy.empty(), shard_count != 8000);
    EXPECT_EQ(GetActive(*DecodeTable(encoded.value)).segments_size(), shard_count);
  }
}

}  // namespace
}  // namespace lockstep::cluster
