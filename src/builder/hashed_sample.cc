#include "builder/hashed_sample.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "manifest/id_hash.h"
#include "manifest/stored_shard.h"

namespace lockstep::builder {
namespace {

constexpr size_t kSegmentCount = 8;

struct SampledRows {
  std::vector<uint64_t> ids;
  std::vector<float> values;
};

absl::StatusOr<EncodedSegment> EncodeRows(const ManifestBuilder& builder, uint32_t shard,
                                          std::vector<SampledRows> parts) {
  const size_t dimension = builder.manifest.dimension();
  RowMetadata rows;
  std::vector<const float*> row_values;
  // The base segment of a shard keeps the dead row of an item that has moved to another shard.
  absl::flat_hash_set<uint64_t> unique_ids;
  for (const SampledRows& part : parts) {
    for (size_t row = 0; row < part.ids.size(); ++row) {
      if (!unique_ids.insert(part.ids[row]).second) continue;
      rows.ids.push_back(part.ids[row]);
      row_values.push_back(&part.values[row * dimension]);
    }
  }
  rows.tags.offsets.resize(rows.ids.size() + 1);
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer vectors,
                            PageBuffer::Allocate(rows.ids.size() * dimension * sizeof(float)));
  auto output = ViewFloats(vectors).begin();
  for (const float* values : row_values) output = std::copy_n(values, dimension, output);
  parts.clear();
  return EncodeSegment(builder, shard, rows, std::move(vectors));
}

}  // namespace

absl::StatusOr<std::vector<EncodedSegment>> EncodeHashedSample(store::Store& store,
                                                               const ManifestBuilder& builder,
                                                               std::span<const uint32_t> shards,
                                                               uint64_t max_bytes,
                                                               uint32_t first_shard) {
  const internal::Manifest& manifest = builder.manifest;
  uint64_t total_bytes = 0;
  uint64_t largest_bytes = 1;
  for (const uint32_t shard : shards) {
    total_bytes += manifest.segments(shard).row_count() * manifest.dimension() * sizeof(float);
    largest_bytes = std::max(largest_bytes, manifest.segments(shard).blob().size_bytes());
  }
  const uint64_t bucket_count =
      kSegmentCount * (total_bytes / std::max<uint64_t>(max_bytes, 1) + 1);
  // By segment, and by position in `shards`.
  std::vector parts(kSegmentCount, std::vector<SampledRows>(shards.size()));
  const auto sample_shard = [&](size_t position) -> absl::Status {
    manifest::StoredShard stored(store, manifest.segments(shards[position]));
    LOCKSTEP_ASSIGN_OR_RETURN(const manifest::ShardLayer layer, stored.LoadLayer(0));
    for (size_t row = 0; row < layer.segment->GetRowCount(); ++row) {
      const uint64_t id = layer.segment->GetIds()[row];
      const uint64_t bucket = manifest::GetSamplingHash(id) % bucket_count;
      if (bucket >= kSegmentCount) continue;
      SampledRows& part = parts[bucket][position];
      part.ids.push_back(id);
      std::ranges::copy(layer.segment->GetVector(row), std::back_inserter(part.values));
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(shards.size(), sample_shard, max_bytes / largest_bytes + 1));
  std::vector<EncodedSegment> segments;
  for (uint32_t index = 0; index < kSegmentCount; ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        EncodedSegment encoded,
        EncodeRows(builder, first_shard + segments.size(), std::move(parts[index])));
    if (encoded.segment->GetRowCount() > 0) segments.push_back(std::move(encoded));
  }
  return segments;
}

}  // namespace lockstep::builder
