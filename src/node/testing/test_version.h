#pragma once

#include <string>
#include <vector>

#include "index/testing/test_segment.h"
#include "lockstep/internal/frames.pb.h"
#include "node/replica_snapshot.h"
#include "node/serving/search/search_task.h"
#include "store/store.h"

namespace lockstep::node {

// An exact version of Gaussian items. Shard s holds the ids from s * kIdStride on.
class TestVersion {
 public:
  static constexpr uint64_t kIdStride = 1'000'000;

  // `row_counts` is indexed by shard.
  explicit TestVersion(const std::string& name,
                       const std::vector<size_t>& row_counts = {200, 300, 0},
                       uint32_t dimension = 16, uint64_t seed = 1);

  // Tests may change these before they call PublishTo.
  internal::Manifest manifest;
  internal::SampleQueries samples;

  // Writes all blobs, and returns the entry for a routing table.
  internal::VersionEntry PublishTo(store::Store& store);

  // Indexed by shard. PublishTo stores them.
  std::vector<internal::IdOverrides> MakeIdOverrides() const;
  // The replica must not outlive this object.
  LiveReplicaPointer MakeLiveReplica(uint32_t shard, internal::IdOverrides overrides) const;

  // Its log is empty. The replica snapshot must not outlive this object.
  std::shared_ptr<const ReplicaSnapshot> MakeSnapshot(
      const std::vector<uint32_t>& resident_shards,
      const std::vector<uint64_t>& blocked_ids = {}) const;

  // The vector is drawn from `seed`.
  internal::SubQuery MakeQuery(uint64_t seed, const std::vector<uint32_t>& shards,
                               uint32_t limit = 10) const;
  TaskPointer MakeTask(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                       internal::SubQuery query) const;

  // Checks `reply` against a brute-force search.
  void ExpectCorrectReply(const internal::SubQuery& query, const internal::SubReply& reply,
                          std::span<const uint64_t> blocked_ids = {}) const;

  const index::TestItem& GetItem(uint32_t shard, size_t row) const { return items_[shard][row]; }

 private:
  index::Schema schema_;
  std::string digest_;
  std::vector<std::vector<index::TestItem>> items_;
  std::vector<index::TestSegment> segments_;
};

}  // namespace lockstep::node
