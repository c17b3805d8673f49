#include "builder/upsert/shard_update.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "builder/segment_writer.h"
#include "builder/upsert/outlier_ids.h"
#include "index/ivf/format/ivf_index.h"
#include "manifest/delta.h"
#include "manifest/stored_shard.h"

namespace lockstep::builder {
namespace {

using LayerRows = manifest::StoredShard::LayerRows;

size_t GetFirstMergedLayer(const internal::SegmentReference& segment, const ShardMerge& merge) {
  return merge.merges_base ? 0 : 1 + segment.changes().deltas_size() - merge.merged_delta_count;
}

// The rows of a new segment, appended in parts.
class RowCollector {
 public:
  // `vectors` has the size of all rows that will be added.
  RowCollector(PageBuffer vectors, size_t dimension, const index::Quantizer* quantizer)
      : vectors_(std::move(vectors)), dimension_(dimension), quantizer_(quantizer) {}

  // `input_rows` are the shard's rows of the input, and `values` has their vectors or is empty.
  // Adds those at `positions`, which keep the other fields of the rows of `stored`, if that is not
  // null.
  absl::Status AddInputRows(const ChangeSet& changes, std::span<const uint32_t> input_rows,
                            std::span<const float> values, std::span<const uint32_t> positions,
                            const LayerRows* stored) {
    if (values.empty() && stored != nullptr) AddVectors(*stored);
    std::vector<uint32_t> matching_rows;
    auto output = GetFreeValues().begin();
    for (const uint32_t position : positions) {
      matching_rows.push_back(input_rows[position]);
      if (values.empty()) continue;
      output = std::ranges::copy(values.subspan(position * dimension_, dimension_), output).out;
    }
    RowMetadata rows = stored == nullptr ? SelectRows(changes.input, matching_rows)
                                         : SelectRows(*stored->segment, stored->rows);
    if (stored != nullptr) {
      LOCKSTEP_RETURN_IF_ERROR(
          ReplaceFields(changes.input, matching_rows, changes.tag_fields, rows));
    }
    AppendRows(rows, rows_);
    return absl::OkStatus();
  }

  void AddStoredRows(const LayerRows& stored) {
    AddVectors(stored);
    AppendRows(SelectRows(*stored.segment, stored.rows), rows_);
  }

  absl::StatusOr<EncodedSegment> EncodeRows(const ManifestBuilder& builder, uint32_t shard,
                                            std::span<const uint64_t> outlier_ids) && {
    MarkOutliers(quantizer_, rows_.ids, outlier_ids, known_cells_);
    return EncodeSegment(builder, shard, rows_, std::move(vectors_), known_cells_);
  }

 private:
  std::span<float> GetFreeValues() {
    return ViewFloats(vectors_).subspan(rows_.ids.size() * dimension_);
  }

  // Also keeps the cells of the rows, if the layer was read with its index.
  void AddVectors(const LayerRows& stored) {
    if (const auto cells = index::ListKnownCells(*stored.segment, quantizer_); !cells.empty()) {
      known_cells_.resize(ViewFloats(vectors_).size() / dimension_, index::kUnknownCell);
      std::ranges::transform(stored.rows, known_cells_.begin() + std::ssize(rows_.ids),
                             [&](uint32_t row) { return cells[row]; });
    }
    const std::span<float> values = GetFreeValues();
    for (size_t index = 0; index < stored.rows.size(); ++index) {
      stored.segment->ReadVectors(stored.rows[index],
                                  values.subspan(index * dimension_, dimension_));
    }
  }

  PageBuffer vectors_;
  size_t dimension_;
  // Null for an exact index.
  const index::Quantizer* quantizer_;
  RowMetadata rows_;
  std::vector<uint32_t> known_cells_;
};

absl::Status AddShardInput(manifest::StoredShard& stored, const ChangeSet& changes, uint32_t shard,
                           std::span<const float> values, RowCollector& collector) {
  const std::vector<uint32_t>& input_rows = changes.input.shard_rows[shard];
  const std::vector<uint32_t>& patched_positions = changes.updates[shard].patched_positions;
  std::vector<uint32_t> positions;
  std::ranges::set_difference(std::views::iota(0U, static_cast<uint32_t>(input_rows.size())),
                              patched_positions, std::back_inserter(positions));
  LOCKSTEP_RETURN_IF_ERROR(collector.AddInputRows(changes, input_rows, values, positions, nullptr));
  std::vector<uint64_t> ids;
  absl::flat_hash_map<uint64_t, uint32_t> positions_by_id;
  for (const uint32_t position : patched_positions) {
    ids.push_back(changes.input.ids[input_rows[position]]);
    positions_by_id[ids.back()] = position;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<LayerRows> found,
                            stored.FindLiveRows(std::move(ids), /*needs_vectors=*/values.empty()));
  for (const LayerRows& layer : found) {
    positions.clear();
    for (const uint32_t row : layer.rows) {
      positions.push_back(positions_by_id.at(layer.segment->GetIds()[row]));
    }
    LOCKSTEP_RETURN_IF_ERROR(
        collector.AddInputRows(changes, input_rows, values, positions, &layer));
  }
  return absl::OkStatus();
}

// What remains of the merged layers after a change.
struct SurvivingRows {
  std::vector<LayerRows> layers;
  uint64_t row_count = 0;
  // Ascending. It may include ids that were written again.
  std::vector<uint64_t> deleted_ids;
};

absl::StatusOr<SurvivingRows> FindSurvivingRows(manifest::StoredShard& stored, size_t first_layer,
                                                std::span<const uint64_t> changed_ids) {
  std::vector<manifest::ShardLayer> layers;
  for (size_t layer = first_layer; layer < stored.GetLayerCount(); ++layer) {
    LOCKSTEP_ASSIGN_OR_RETURN(layers.emplace_back(), stored.LoadLayer(layer));
  }
  layers.push_back({.deleted_ids = changed_ids});
  const auto dead_rows = manifest::FindDeadRows(layers);
  SurvivingRows surviving;
  for (size_t index = 0; index + 1 < layers.size(); ++index) {
    LayerRows& live = surviving.layers.emplace_back(LayerRows{.segment = layers[index].segment});
    auto dead_row = dead_rows[index].begin();
    for (uint32_t row = 0; row < live.segment->GetRowCount(); ++row) {
      if (dead_row != dead_rows[index].end() && *dead_row == row) {
        ++dead_row;
      } else {
        live.rows.push_back(row);
      }
    }
    surviving.row_count += live.rows.size();
    surviving.deleted_ids = manifest::UniteIds(surviving.deleted_ids, layers[index].deleted_ids);
  }
  return surviving;
}

struct CollectedRows {
  RowCollector collector;
  std::vector<uint64_t> deleted_ids;
};

// Frees the stored layers and `vectors` on return, before the encoding needs its memory.
absl::StatusOr<CollectedRows> CollectRows(store::Store& store, const ChangeSet& changes,
                                          uint32_t shard, PageBuffer vectors,
                                          const ManifestBuilder& builder) {
  const BuildInput& input = changes.input;
  const ShardUpdate& update = changes.updates[shard];
  const internal::Manifest& manifest = builder.manifest;
  const internal::SegmentReference& reference = manifest.segments(shard);
  const std::vector<uint32_t>& input_rows = input.shard_rows[shard];
  std::vector<uint64_t> changed_ids = update.deleted_ids;
  for (const uint32_t row : input_rows) changed_ids.push_back(input.ids[row]);
  std::ranges::sort(changed_ids);
  manifest::StoredShard stored(store, reference);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SurvivingRows surviving,
      FindSurvivingRows(stored, GetFirstMergedLayer(reference, update.merge), changed_ids));
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer,
                            PageBuffer::Allocate((input_rows.size() + surviving.row_count) *
                                                 manifest.dimension() * sizeof(float)));
  RowCollector collector(std::move(buffer), manifest.dimension(), builder.quantizer.get());
  LOCKSTEP_RETURN_IF_ERROR(AddShardInput(stored, changes, shard, ViewFloats(vectors), collector));
  for (const LayerRows& layer : surviving.layers) collector.AddStoredRows(layer);
  return CollectedRows{std::move(collector),
                       manifest::UniteIds(surviving.deleted_ids, update.deleted_ids)};
}

}  // namespace

uint64_t CountReadRows(const internal::SegmentReference& segment, const ShardUpdate& update) {
  const size_t first_layer =
      update.patched_positions.empty() ? GetFirstMergedLayer(segment, update.merge) : 0;
  uint64_t row_count = first_layer == 0 ? segment.row_count() : 0;
  for (int index = std::max<int>(first_layer, 1) - 1; index < segment.changes().deltas_size();
       ++index) {
    row_count += segment.changes().deltas(index).row_count();
  }
  return row_count;
}

absl::Status UpdateShard(store::Store& store, ChangeSet& changes, uint32_t shard,
                         PageBuffer vectors, ManifestBuilder& builder) {
  const ShardUpdate& update = changes.updates[shard];
  internal::SegmentReference& reference = *builder.manifest.mutable_segments(shard);
  const uint64_t live_row_count =
      manifest::GetLiveRowCount(reference) + update.added_count - update.deleted_ids.size();
  LOCKSTEP_ASSIGN_OR_RETURN(CollectedRows rows,
                            CollectRows(store, changes, shard, std::move(vectors), builder));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const EncodedSegment encoded,
      std::move(rows.collector).EncodeRows(builder, shard, changes.outlier_ids));
  const std::vector<uint64_t> ids = manifest::ListSortedIds(*encoded.segment);
  const std::string digests = manifest::ComputeLayerDigests(*encoded.segment);
  for (const uint32_t row : changes.input.shard_rows[shard]) {
    changes.rows.written_digests.CopyRow(
        row, digests, std::ranges::lower_bound(ids, changes.input.ids[row]) - ids.begin());
  }
  if (update.merge.merges_base) {
    if (encoded.segment->GetRowCount() == live_row_count)
      return PutBaseSegment(store, encoded, builder);
    return absl::DataLossError(
        fmt::format("the merged segment has {} rows, but the id lists give {}",
                    encoded.segment->GetRowCount(), live_row_count));
  }
  auto& deltas = *reference.mutable_changes()->mutable_deltas();
  deltas.erase(deltas.end() - static_cast<ptrdiff_t>(update.merge.merged_delta_count),
               deltas.end());
  reference.mutable_changes()->set_live_row_count(live_row_count);
  return PutDelta(store, encoded, manifest::SubtractIds(rows.deleted_ids, ids), builder);
}

}  // namespace lockstep::builder
