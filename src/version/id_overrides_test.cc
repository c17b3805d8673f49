#include "version/id_overrides.h"

#include <algorithm>
#include <vector>

#include "common/byte_view.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::version {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kShardCount = 3;

// Returns the id number `rank` of those that hash to `shard`.
uint64_t FindId(uint32_t shard, int rank) {
  for (uint64_t id = 0;; ++id) {
    if (GetDefaultShard(id, kShardCount) == shard && rank-- == 0) return id;
  }
}

class IdOverridesTest : public ::testing::Test {
 protected:
  void SetShard(int shard, const std::vector<uint64_t>& ids, uint64_t position,
                internal::Manifest& manifest) {
    internal::SegmentReference segment;
    *segment.mutable_ids() = store::PutBlob(*store_, ViewBytes(ids)).value();
    segment.set_row_count(ids.size());
    segment.set_log_position(position);
    *manifest.mutable_segments(shard) = segment;
  }

  // Shard 0 has `ids`, and the others are empty.
  internal::Manifest MakeVersion(const std::vector<uint64_t>& ids, bool has_assigned_shards) {
    internal::Manifest manifest;
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      manifest.add_segments();
      SetShard(static_cast<int>(shard), shard == 0 ? ids : std::vector<uint64_t>(), 10, manifest);
    }
    EXPECT_OK(SetIdOverrides(*store_, has_assigned_shards, manifest));
    return manifest;
  }

  internal::Manifest RefreshShard(const internal::Manifest& base, uint32_t shard,
                                  const std::vector<uint64_t>& ids, uint64_t position,
                                  bool has_assigned_shards) {
    internal::Manifest refresh = base;
    SetShard(static_cast<int>(shard), ids, position, refresh);
    const auto read_empty_log = [](uint64_t, auto) { return absl::OkStatus(); };
    EXPECT_OK(UpdateIdOverrides(*store_, base, std::span(&shard, 1), has_assigned_shards,
                                read_empty_log, refresh));
    return refresh;
  }

  internal::IdOverrides ReadOverrides(const internal::Manifest& manifest, int shard) {
    return ReadIdOverrides(*store_, manifest.segments(shard)).value();
  }

  store::TestStore store_;
  const uint64_t local_id_ = FindId(0, 0);
  const uint64_t displaced_id_ = FindId(1, 0);
};

TEST_F(IdOverridesTest, RefreshOfHashedShardsCoversTheirAbsentIds) {
  const auto refresh = RefreshShard(MakeVersion({local_id_}, false), 0, {}, 20, false);
  EXPECT_EQ(refresh.segments(0).absent_log_position(), 20);
  EXPECT_EQ(refresh.segments(1).absent_log_position(), 10);
  EXPECT_TRUE(
      std::ranges::none_of(refresh.segments(), &internal::SegmentReference::has_id_overrides));
}

TEST_F(IdOverridesTest, RefreshOfAssignedShardsCoversOnlyTheIdsThatItRemoves) {
  const auto base = MakeVersion({displaced_id_}, true);
  EXPECT_THAT(ReadOverrides(base, 1).displaced_ids(), ElementsAre(displaced_id_));
  // The base shows that the shards are assigned.
  const auto removal = RefreshShard(base, 0, {local_id_}, 20, false);
  EXPECT_EQ(removal.segments(0).absent_log_position(), 10);
  const internal::IdOverrides overrides = ReadOverrides(removal, 1);
  EXPECT_THAT(overrides.displaced_ids(), IsEmpty());
  ASSERT_EQ(overrides.dropped_ids_size(), 1);
  EXPECT_EQ(overrides.dropped_ids(0).log_position(), 20);
  EXPECT_THAT(overrides.dropped_ids(0).ids(), ElementsAre(displaced_id_));

  const auto unrelated = RefreshShard(removal, 1, {}, 30, true);
  EXPECT_EQ(ReadOverrides(unrelated, 1).SerializeAsString(), overrides.SerializeAsString());
  const auto return_of_id = RefreshShard(unrelated, 2, {displaced_id_}, 40, true);
  EXPECT_THAT(ReadOverrides(return_of_id, 1).displaced_ids(), ElementsAre(displaced_id_));
  EXPECT_THAT(ReadOverrides(return_of_id, 1).dropped_ids(), IsEmpty());
}

TEST_F(IdOverridesTest, ExportPositionIncludesTheRemovalsOfAnOlderExport) {
  const auto older = RefreshShard(MakeVersion({displaced_id_}, true), 0, {}, 5, true);
  EXPECT_EQ(older.segments(1).absent_log_position(), 10);
  EXPECT_EQ(GetExportPosition(RefreshShard(older, 0, {}, 20, true)), 5);
}

}  // namespace
}  // namespace lockstep::version
