#include "builder/upsert/upsert.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "builder/shard_builder.h"
#include "builder/upsert/change_set.h"
#include "builder/upsert/outlier_ids.h"
#include "builder/upsert/shard_update.h"
#include "builder/upsert/unused_tag_fields.h"
#include "common/parallel.h"
#include "manifest/stored_shard.h"
#include "manifest/vector_comparison.h"

namespace lockstep::builder {
namespace {

// Of the replaced rows, this many are compared even if they have to be read from the segments.
constexpr size_t kMinComparedRowCount = 256;

// Adds the vectors of `ids` from the segment or delta `blob`.
absl::Status AddLayerVectors(store::Store& store, const internal::BlobReference& blob,
                             std::span<const uint64_t> ids, manifest::VectorsById& vectors) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      index::PartialSegment partial,
      index::PartialSegment::Open(
          std::bind_front(store::ReadBlobRange, std::ref(store), blob.digest()),
          blob.size_bytes()));
  const index::Segment& segment = partial.GetSegment();
  std::vector<uint32_t> rows;
  for (const uint64_t id : ids) {
    const std::optional<size_t> row = segment.FindRow(id);
    if (!row) return absl::DataLossError(fmt::format("id {} is missing", id));
    rows.push_back(*row);
  }
  LOCKSTEP_RETURN_IF_ERROR(partial.LoadUnverifiedVectors(rows));
  for (const uint32_t row : rows) vectors[segment.GetIds()[row]] = segment.GetVector(row);
  return absl::OkStatus();
}

// Adds old vectors of replaced rows to `fingerprints`, which are indexed by shard, if they have too
// few of them.
absl::Status ExtendFingerprints(store::Store& store, const internal::Manifest& base,
                                const ChangeSet& changes,
                                std::span<manifest::VectorsById> fingerprints) {
  std::vector<uint64_t> ids;
  std::vector<manifest::RowLocation> locations;
  size_t known_count = 0;
  for (size_t row = 0; row < changes.input.ids.size(); ++row) {
    const auto& location = changes.rows.base_locations[row];
    if (!location) continue;
    ids.push_back(changes.input.ids[row]);
    locations.push_back(*location);
    known_count += fingerprints[location->shard].count(ids.back());
  }
  if (known_count >= kMinComparedRowCount || ids.size() < manifest::kMinRotationPairCount)
    return absl::OkStatus();
  std::vector<std::map<uint16_t, std::vector<uint64_t>>> ids_by_layer(fingerprints.size());
  for (const uint32_t index : manifest::SelectSample(ids, kMinComparedRowCount)) {
    const manifest::RowLocation& location = locations[index];
    if (!fingerprints[location.shard].contains(ids[index]))
      ids_by_layer[location.shard][location.layer].push_back(ids[index]);
  }
  return RunInParallel(fingerprints.size(), [&](size_t shard) -> absl::Status {
    const manifest::StoredShard stored(store, base.segments(static_cast<int>(shard)));
    for (const auto& [layer, layer_ids] : ids_by_layer[shard]) {
      const internal::BlobReference& blob = stored.GetBlob(layer);
      LOCKSTEP_RETURN_IF_ERROR(AddContext(
          AddLayerVectors(store, blob, layer_ids, fingerprints[shard]), "blob " + blob.digest()));
    }
    return absl::OkStatus();
  });
}

// Returns a sample of the replaced rows with their old and new vectors, in random order. A row
// may leave the shard that has its id. Adds a sample of their shards' other rows to `unchanged`.
absl::StatusOr<std::vector<manifest::VectorPair>> CollectSampledPairs(
    store::Store& store, const internal::Manifest& base, const ChangeSet& changes,
    manifest::VectorsById& unchanged) {
  const BuildInput& input = changes.input;
  std::vector<std::vector<uint32_t>> base_shard_rows(base.segments_size());
  for (uint32_t row = 0; row < input.ids.size(); ++row) {
    if (const auto& location = changes.rows.base_locations[row])
      base_shard_rows[location->shard].push_back(row);
  }
  std::vector<manifest::VectorsById> fingerprints(base.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(fingerprints.size(), [&](size_t index) -> absl::Status {
    const uint32_t shard = index;
    if (base_shard_rows[shard].empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(fingerprints[shard],
                              manifest::ReadFingerprints(store, base, {&shard, 1}));
    return absl::OkStatus();
  }));
  LOCKSTEP_RETURN_IF_ERROR(ExtendFingerprints(store, base, changes, fingerprints));
  std::vector<uint32_t> rows;
  std::vector<manifest::VectorPair> pairs;
  for (size_t shard = 0; shard < fingerprints.size(); ++shard) {
    for (const uint32_t row : base_shard_rows[shard]) {
      const auto found = fingerprints[shard].find(input.ids[row]);
      if (found == fingerprints[shard].end()) continue;
      rows.push_back(row);
      pairs.push_back({.reference = std::move(found->second), .id = input.ids[row]});
      fingerprints[shard].erase(found);
    }
    unchanged.merge(fingerprints[shard]);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values,
                            ReadVectors(input, manifest::GetSchema(base).metric, rows));
  for (size_t index = 0; index < pairs.size(); ++index) {
    const auto vector = index::MatrixView{values, base.dimension()}.GetRow(index);
    pairs[index].candidate.assign(vector.begin(), vector.end());
  }
  manifest::SortPairs(pairs);
  return pairs;
}

// Fills `unchanged` from the fingerprints of the shards without a replaced row.
absl::Status AddUnchangedShards(store::Store& store, const internal::Manifest& base,
                                const ChangeSet& changes, manifest::VectorsById& unchanged) {
  std::vector<bool> has_replaced_row(base.segments_size());
  for (size_t row = 0; row < changes.input.ids.size(); ++row) {
    if (const auto& location = changes.rows.base_locations[row])
      has_replaced_row[location->shard] = true;
  }
  for (uint32_t shard = 0; shard < has_replaced_row.size(); ++shard) {
    if (has_replaced_row[shard] || unchanged.size() >= manifest::kMaxNeighbourCount) continue;
    const auto fingerprint = manifest::ReadFingerprint(store, base, shard);
    if (absl::IsDataLoss(fingerprint.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(fingerprint.status());
    manifest::AddVectors(*fingerprint, base.dimension(), unchanged);
  }
  return absl::OkStatus();
}

// Adds the stored rows of `shard` that `changed_ids` lacks. Dead rows are in the base's space too.
absl::Status AddShardNeighbours(store::Store& store, const internal::SegmentReference& shard,
                                const absl::flat_hash_set<uint64_t>& changed_ids,
                                manifest::NeighbourComparison& comparison) {
  constexpr size_t kBatchRowCount = 1024;
  manifest::StoredShard stored(store, shard);
  for (size_t layer = 0; layer < stored.GetLayerCount(); ++layer) {
    LOCKSTEP_ASSIGN_OR_RETURN(const manifest::ShardLayer loaded, stored.LoadLayer(layer));
    if (loaded.segment == nullptr) continue;
    const std::span<const uint64_t> ids = loaded.segment->GetIds();
    const size_t batch_count = (ids.size() + kBatchRowCount - 1) / kBatchRowCount;
    LOCKSTEP_RETURN_IF_ERROR(RunInParallel(batch_count, [&](size_t batch) {
      std::vector<float> vectors;
      const size_t end_row = std::min(ids.size(), (batch + 1) * kBatchRowCount);
      for (size_t row = batch * kBatchRowCount; row < end_row; ++row) {
        if (changed_ids.contains(ids[row])) continue;
        const std::vector<float> vector = loaded.segment->GetVector(row);
        vectors.insert(vectors.end(), vector.begin(), vector.end());
      }
      comparison.AddNeighbours(vectors);
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

// Returns whether `pairs` move from their topics to directions without any item of `base`.
absl::StatusOr<bool> ArePairsDisplaced(store::Store& store, const internal::Manifest& base,
                                       const ChangeSet& changes,
                                       std::span<const manifest::VectorPair> pairs,
                                       manifest::VectorsById unchanged) {
  LOCKSTEP_RETURN_IF_ERROR(AddUnchangedShards(store, base, changes, unchanged));
  absl::flat_hash_set<uint64_t> changed_ids(changes.input.ids.begin(), changes.input.ids.end());
  for (const ShardUpdate& update : changes.updates) {
    changed_ids.insert(update.deleted_ids.begin(), update.deleted_ids.end());
    for (const uint64_t id : update.deleted_ids) unchanged.erase(id);
  }
  if (unchanged.empty()) return false;
  manifest::NeighbourComparison comparison(pairs, unchanged);
  if (!comparison.ArePairsDisplaced()) return false;
  // The sample lacks most small topics, so a refusal needs all rows.
  for (const internal::SegmentReference& shard : base.segments()) {
    const absl::Status status = AddShardNeighbours(store, shard, changed_ids, comparison);
    if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(status);
  }
  return comparison.ArePairsDisplaced();
}

absl::Status CheckSpace(store::Store& store, const internal::Manifest& base,
                        const ChangeSet& changes) {
  if (changes.input.vectors == nullptr) return absl::OkStatus();
  manifest::VectorsById unchanged;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto pairs, CollectSampledPairs(store, base, changes, unchanged));
  size_t pair_count = manifest::CountPairsFromAnotherModel(
      pairs, /*normalize=*/manifest::GetSchema(base).metric == index::Metric::kCosine);
  if (pair_count == 0 && manifest::KeepsOnlySimilarities(pairs)) {
    if (manifest::LeaveTheirNeighbours(pairs, unchanged)) {
      pair_count = pairs.size();
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const bool is_displaced,
          ArePairsDisplaced(store, base, changes, pairs, std::move(unchanged)));
      if (is_displaced) pair_count = pairs.size();
    }
  }
  if (pair_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} is in another space than base \"{}\" (space \"{}\"): {} sampled items are as similar "
      "to one another as before, but their vectors are unrelated to their old ones; the vectors of "
      "a new model need a new space name and a full build, and --trust-space overrides this check",
      changes.input.files.vectors, base.name(), base.space(), pair_count));
}

void ChooseMerges(const internal::Manifest& base, const UpsertOptions& options,
                  ChangeSet& changes) {
  std::vector<ShardSizes> sizes;
  for (const internal::SegmentReference& segment : base.segments()) {
    const size_t shard = sizes.size();
    ShardSizes& shard_sizes =
        sizes.emplace_back(ShardSizes{.base_size = segment.row_count(),
                                      .change_size = changes.input.shard_rows[shard].size() +
                                                     changes.updates[shard].deleted_ids.size()});
    for (const internal::DeltaReference& delta : segment.changes().deltas()) {
      shard_sizes.delta_sizes.push_back(delta.row_count() + delta.deleted_id_count());
    }
  }
  const std::vector<ShardMerge> merges = PlanMerges(sizes, options.max_merged_shard_count);
  for (uint32_t shard = 0; shard < merges.size(); ++shard) {
    changes.updates[shard].merge = merges[shard];
    if (merges[shard].merges_base) changes.summary.add_merged_shards(shard);
  }
}

absl::Status UpdateShards(store::Store& store, ChangeSet& changes, uint64_t memory_limit_bytes,
                          ManifestBuilder& builder) {
  std::vector<ShardTask> tasks;
  for (uint32_t shard = 0; shard < changes.updates.size(); ++shard) {
    const ShardUpdate& update = changes.updates[shard];
    if (update.merge.merges_base || update.merge.merged_delta_count > 0 ||
        !update.deleted_ids.empty() || !changes.input.shard_rows[shard].empty()) {
      tasks.push_back({shard, CountReadRows(builder.manifest.segments(shard), update)});
    }
  }
  // The merges start first, so that their transfers overlap the encoding of the deltas.
  std::ranges::stable_sort(tasks, std::greater(), &ShardTask::stored_row_count);
  return ProcessShards(changes.input, manifest::GetSchema(builder.manifest), tasks,
                       memory_limit_bytes, [&](uint32_t shard, PageBuffer vectors) {
                         return UpdateShard(store, changes, shard, std::move(vectors), builder);
                       });
}

uint64_t CountNewBytes(const internal::Manifest& base, const internal::Manifest& upsert) {
  std::set<std::string> digests;
  for (const auto& blob : manifest::ListBlobs(base)) digests.insert(blob.digest());
  uint64_t size_bytes = 0;
  for (const auto& blob : manifest::ListBlobs(upsert)) {
    if (digests.insert(blob.digest()).second) size_bytes += blob.size_bytes();
  }
  return size_bytes;
}

}  // namespace

absl::Status ApplyChanges(store::Store& store, const BuildOptions& options,
                          const internal::Manifest& base, const UpsertOptions& upsert,
                          ChangeSet& changes, ManifestBuilder& builder) {
  if (!upsert.trust_space) LOCKSTEP_RETURN_IF_ERROR(CheckSpace(store, base, changes));
  ChooseMerges(base, upsert, changes);
  LOCKSTEP_RETURN_IF_ERROR(SelectOutlierIds(store, builder, options.memory_limit_bytes, changes));
  if (changes.input.tags.has_value() && !changes.input.ids.empty())
    builder.manifest.set_has_tags(true);
  AddOtherTagsField(changes.input, builder.samples);
  return UpdateShards(store, changes, options.memory_limit_bytes, builder);
}

absl::StatusOr<manifest::StoredManifest> BuildUpsert(store::Store& store,
                                                     const BuildOptions& options,
                                                     const manifest::StoredManifest& base,
                                                     const UpsertOptions& upsert) {
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            DeriveManifestBuilder(store, options.version, base));
  LOCKSTEP_ASSIGN_OR_RETURN(ChangeSet changes, LoadChangeSet(store, base.manifest, builder, options,
                                                             upsert.delete_ids_file));
  LOCKSTEP_RETURN_IF_ERROR(DropUnusedTagFields(store, base.manifest, changes, builder));
  LOCKSTEP_RETURN_IF_ERROR(ApplyChanges(store, options, base.manifest, upsert, changes, builder));
  *builder.manifest.mutable_upsert() = changes.summary;
  LOCKSTEP_ASSIGN_OR_RETURN(
      *builder.manifest.mutable_upsert_history(),
      manifest::ExtendUpsertHistory(store, base.manifest, builder.manifest, changes.rows));
  builder.manifest.mutable_upsert()->set_written_bytes(
      CountNewBytes(base.manifest, builder.manifest));
  return PublishVersion(store, builder);
}

}  // namespace lockstep::builder
