#include "manifest/cell_shards.h"

#include <numeric>

namespace lockstep::manifest {
namespace {

// Checks the row count, because a router would skip rows that are not listed.
template <typename Reference>
absl::Status AppendSegmentCells(const Reference& reference, uint32_t shard, uint32_t dimension,
                                std::vector<index::SegmentCells>& segments) {
  internal::SegmentCells message;
  if (!message.ParseFromString(reference.cells()) ||
      std::accumulate(message.row_counts().begin(), message.row_counts().end(), uint64_t{0}) +
              message.outlier_values_size() / dimension !=
          reference.row_count()) {
    return absl::DataLossError(
        fmt::format("the cells of shard {} do not list its {} rows", shard, reference.row_count()));
  }
  index::SegmentCells& cells = segments.emplace_back(shard);
  std::inclusive_scan(message.cell_gaps().begin(), message.cell_gaps().end(),
                      std::back_inserter(cells.cells));
  cells.row_counts.assign(message.row_counts().begin(), message.row_counts().end());
  cells.outlier_values.assign(message.outlier_values().begin(), message.outlier_values().end());
  return absl::OkStatus();
}

}  // namespace

std::string SerializeSegmentCells(const index::SegmentCells& cells) {
  internal::SegmentCells message;
  std::adjacent_difference(
      cells.cells.begin(), cells.cells.end(),
      google::protobuf::RepeatedFieldBackInserter(message.mutable_cell_gaps()));
  message.mutable_row_counts()->Add(cells.row_counts.begin(), cells.row_counts.end());
  message.mutable_outlier_values()->Add(cells.outlier_values.begin(), cells.outlier_values.end());
  return message.SerializeAsString();
}

absl::StatusOr<std::unique_ptr<index::HitPredictor>> CreateHitPredictor(
    const internal::Manifest& manifest, const std::shared_ptr<const index::Quantizer>& quantizer) {
  if (!HasCellShards(manifest)) return nullptr;
  std::vector<index::SegmentCells> segments;
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    const internal::SegmentReference& base = manifest.segments(shard);
    LOCKSTEP_RETURN_IF_ERROR(AppendSegmentCells(base, shard, manifest.dimension(), segments));
    for (const internal::DeltaReference& delta : base.changes().deltas()) {
      LOCKSTEP_RETURN_IF_ERROR(AppendSegmentCells(delta, shard, manifest.dimension(), segments));
    }
  }
  return index::HitPredictor::Create(quantizer, manifest.segments_size(), segments);
}

}  // namespace lockstep::manifest
