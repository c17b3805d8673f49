#include "node/testing/test_version.h"

#include <gtest/gtest.h>

#include "common/digest.h"
#include "node/replicas/version_cache.h"
#include "version/id_hash.h"
#include "version/manifest.h"

namespace lockstep::node {
namespace {

constexpr uint32_t kSampleCount = 8;
constexpr uint32_t kAnswerK = 5;

}  // namespace

TestVersion::TestVersion(const std::string& name, const std::vector<size_t>& row_counts,
                         uint32_t dimension, uint64_t seed)
    : schema_{.dimension = dimension}, digest_(ComputeDigest(name)) {
  manifest.set_format_version(version::kFormatVersion);
  manifest.set_name(name);
  manifest.set_space(name);
  manifest.set_metric("dot");
  manifest.set_index_type("exact");
  manifest.set_dimension(dimension);
  samples.set_answer_k(kAnswerK);
  const std::vector<float> values = index::MakeGaussianVector(kSampleCount * dimension, seed);
  samples.mutable_query_values()->Add(values.begin(), values.end());
  for (uint32_t shard = 0; shard < row_counts.size(); ++shard) {
    items_.push_back(index::MakeGaussianItems(row_counts[shard], dimension, seed * 1000 + shard,
                                              shard * kIdStride));
    for (index::TestItem& item : items_.back()) item.tags = {item.id % 2 == 0 ? "even" : "odd"};
    segments_.push_back(index::BuildTestSegment(schema_, items_.back(), shard));
    internal::SegmentReference& reference = *manifest.add_segments();
    *reference.mutable_blob() = store::MakeBlobReference(segments_.back().bytes.GetStringView());
    *reference.mutable_ids() = *reference.mutable_fingerprint() = store::MakeBlobReference("");
    reference.set_row_count(row_counts[shard]);
    internal::ExpectedAnswer& answer = *samples.add_segment_answers()->add_answers();
    const index::SearchQuery query{.vector = std::span(values).first(dimension), .limit = kAnswerK};
    for (const index::Hit& hit : SearchByBruteForce(schema_.metric, items_.back(), query).hits) {
      answer.add_ids(hit.id);
      answer.add_scores(hit.score);
    }
  }
}

internal::VersionEntry TestVersion::PublishTo(store::Store& store) {
  internal::VersionEntry entry;
  entry.set_name(manifest.name());
  for (const index::TestSegment& segment : segments_) {
    const auto blob = store::PutBlob(store, segment.bytes.GetStringView()).value();
    internal::SegmentEntry& segment_entry = *entry.add_segments();
    segment_entry.set_digest(blob.digest());
    segment_entry.set_size_bytes(blob.size_bytes());
  }
  const std::vector<internal::IdOverrides> overrides = MakeIdOverrides();
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    if (overrides[shard].displaced_ids().empty()) continue;
    *manifest.mutable_segments(shard)->mutable_id_overrides() =
        store::PutBlob(store, overrides[shard].SerializeAsString()).value();
  }
  *manifest.mutable_samples() = store::PutBlob(store, samples.SerializeAsString()).value();
  *entry.mutable_manifest() = store::PutBlob(store, version::SerializeManifest(manifest)).value();
  digest_ = entry.manifest().digest();
  return entry;
}

std::vector<internal::IdOverrides> TestVersion::MakeIdOverrides() const {
  std::vector<internal::IdOverrides> overrides(items_.size());
  for (uint32_t shard = 0; shard < items_.size(); ++shard) {
    for (const index::TestItem& item : items_[shard]) {
      const uint32_t hash_shard = version::GetDefaultShard(item.id, items_.size());
      if (hash_shard != shard) overrides[hash_shard].add_displaced_ids(item.id);
    }
  }
  return overrides;
}

LiveReplicaPointer TestVersion::MakeLiveReplica(uint32_t shard,
                                                internal::IdOverrides overrides) const {
  return std::make_shared<LiveReplica>(
      cluster::LoadedManifest{.manifest = manifest, .schema = schema_},
      std::shared_ptr<const index::Segment>(segments_[shard].segment.get(), [](auto*) {}),
      std::move(overrides));
}

std::shared_ptr<const ReplicaSnapshot> TestVersion::MakeSnapshot(
    const std::vector<uint32_t>& resident_shards, const std::vector<uint64_t>& blocked_ids) const {
  ReplicaMap replicas;
  std::vector<LiveReplicaPointer> live_replicas(segments_.size());
  const std::vector<internal::IdOverrides> overrides = MakeIdOverrides();
  for (const uint32_t shard : resident_shards) {
    live_replicas[shard] = MakeLiveReplica(shard, overrides[shard]);
    auto replica = std::make_shared<Replica>();
    replica->bytes = segments_[shard].bytes.GetBytes();
    replica->segment = segments_[shard].segment.get();
    replica->load_time = Clock::now();
    replicas[manifest.segments(shard).blob().digest()] = std::move(replica);
  }
  const auto version =
      MakeLoadedVersion({.digest = digest_, .manifest = manifest, .schema = schema_},
                        samples.SerializeAsString())
          .value();
  internal::Takedown takedown;
  takedown.mutable_added_ids()->Add(blocked_ids.begin(), blocked_ids.end());
  ReplicaSnapshot replica_snapshot = {
      .versions = JoinVersions({&version, 1}, replicas),
      .log = {.can_answer = true},
      .blocklist = std::make_shared<cluster::Blocklist>()->ApplyTakedown(takedown, 0),
      .table_number = 7};
  for (ServedVersion& served : replica_snapshot.versions) {
    served.snapshots = std::make_shared<VersionSnapshots>(live_replicas);
  }
  return std::make_shared<ReplicaSnapshot>(std::move(replica_snapshot));
}

internal::SubQuery TestVersion::MakeQuery(uint64_t seed, const std::vector<uint32_t>& shards,
                                          uint32_t limit) const {
  internal::SubQuery query;
  query.set_manifest_digest(digest_);
  query.mutable_shards()->Add(shards.begin(), shards.end());
  const std::vector<float> vector = index::MakeGaussianVector(schema_.dimension, seed);
  query.mutable_vector()->Add(vector.begin(), vector.end());
  query.set_limit(limit);
  query.set_timeout_microseconds(600'000'000);
  return query;
}

TaskPointer TestVersion::MakeTask(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                                  internal::SubQuery query) const {
  auto task = std::make_unique<SearchTask>();
  task->query = std::move(query);
  PrepareTask(*task, ResolveTarget(std::move(replica_snapshot), task->query, Clock::now()),
              Clock::now());
  return task;
}

void TestVersion::ExpectCorrectReply(const internal::SubQuery& query,
                                     const internal::SubReply& reply,
                                     std::span<const uint64_t> blocked_ids) const {
  ASSERT_EQ(reply.code(), internal::SUB_REPLY_CODE_OK);
  const std::vector<float> vector(query.vector().begin(), query.vector().end());
  const std::vector<uint64_t> exclude_ids(query.exclude_ids().begin(), query.exclude_ids().end());
  const index::TagFilter filter{
      .all_of = {query.filter().all_of().begin(), query.filter().all_of().end()}};
  index::SearchQuery search{
      .vector = vector, .limit = query.limit(), .filter = &filter, .exclude_ids = exclude_ids};
  if (query.has_minimum_score()) search.minimum_score = query.minimum_score();
  std::vector<index::TestItem> items;
  for (const uint32_t shard : query.shards()) {
    items.insert(items.end(), items_[shard].begin(), items_[shard].end());
  }
  std::erase_if(items,
                [&](const auto& item) { return std::ranges::count(blocked_ids, item.id) > 0; });
  const index::SearchResult expected = SearchByBruteForce(schema_.metric, items, search);
  std::vector<index::Hit> hits(reply.ids_size());
  for (size_t i = 0; i < hits.size(); ++i) hits[i] = {reply.ids(i), reply.scores(i)};
  EXPECT_EQ(hits, expected.hits);
  EXPECT_EQ(reply.truncated(), expected.truncated);
}

}  // namespace lockstep::node
