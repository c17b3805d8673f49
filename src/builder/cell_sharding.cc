#include "builder/cell_sharding.h"

#include <algorithm>
#include <cstring>

#include "builder/vector_storage.h"
#include "common/parallel.h"
#include "index/ivf/sharding/cell_groups.h"
#include "index/kernels/score.h"
#include "manifest/cell_shards.h"
#include "manifest/shard_order.h"

namespace lockstep::builder {
namespace {

constexpr size_t kChunkRowCount = 2048;
// For the outliers of one segment per shard. The manifest holds them, and a router scores them all.
constexpr size_t kMaxOutlierBytes = 3 << 20;
// The same for all layers of each shard. As base64, they take half of manifest::kMaxManifestBytes.
constexpr size_t kMaxTotalOutlierBytes = 6 << 20;

bool AssignsByCell(const ManifestBuilder& builder, const BuildInput& input) {
  return manifest::HasCellShards(builder.manifest) && input.files.shard_assignment.empty() &&
         input.vectors != nullptr;
}

absl::StatusOr<std::vector<uint16_t>> ParseCellShards(const ManifestBuilder& builder) {
  const std::string& bytes = builder.manifest.cell_shards();
  std::vector<uint16_t> shards(builder.quantizer->GetModel().GetCellCount());
  if (bytes.size() == std::span(shards).size_bytes()) {
    std::memcpy(shards.data(), bytes.data(), bytes.size());
    if (std::ranges::max(shards) < builder.manifest.segments_size()) return shards;
  }
  return absl::DataLossError(fmt::format("cell_shards does not assign {} cells to {} shards",
                                         shards.size(), builder.manifest.segments_size()));
}

// Returns the validated vectors of the ascending, non-empty `rows`, with one read of the range that
// they span.
absl::StatusOr<std::vector<float>> ReadChunkRows(const BuildInput& input,
                                                 const index::Schema& schema,
                                                 std::span<const uint32_t> rows) {
  std::vector<float> values(size_t{rows.back() - rows.front() + 1} * schema.dimension);
  LOCKSTEP_RETURN_IF_ERROR(input.vectors->ReadRows(rows.front(), values));
  const index::MatrixView vectors = {values, schema.dimension};
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::span<const float> vector = vectors.GetRow(rows[index] - rows.front());
    if (const absl::Status status = index::ValidateVector(schema.metric, vector); !status.ok()) {
      return AddContext(status, fmt::format("{}: row {}", input.files.vectors, rows[index]));
    }
    std::memmove(&values[index * schema.dimension], vector.data(), vector.size_bytes());
  }
  values.resize(rows.size() * schema.dimension);
  return values;
}

// Returns the shard of each row: the one in `base_locations`, which may be empty, or else that of
// its nearest cell.
absl::StatusOr<std::vector<uint16_t>> FindRowShards(
    const ManifestBuilder& builder, const BuildInput& input,
    const manifest::RowLocations& base_locations = {}) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint16_t> cell_shards, ParseCellShards(builder));
  const index::Quantizer& quantizer = *builder.quantizer;
  const index::Schema schema = quantizer.GetSchema();
  // Builds the assigner now: its parallel construction must not run inside tasks that wait for it.
  quantizer.GetAssigner();
  std::vector<uint16_t> shards(input.ids.size());
  ProgressBar progress("assigning rows to shards", shards.size());
  const auto assign_chunk = [&](size_t chunk) -> absl::Status {
    const size_t first_row = chunk * kChunkRowCount;
    const size_t row_count = std::min(kChunkRowCount, shards.size() - first_row);
    std::vector<uint32_t> new_rows;
    for (uint32_t row = first_row; row < first_row + row_count; ++row) {
      if (!base_locations.empty() && base_locations[row]) {
        shards[row] = base_locations[row]->shard;
      } else {
        new_rows.push_back(row);
      }
    }
    progress.AddWork(row_count);
    if (new_rows.empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> values, ReadChunkRows(input, schema, new_rows));
    // A segment finds its cells from the stored values. If one row's cell differs, the queries for
    // that cell also search this row's shard.
    std::vector<uint64_t> ids(new_rows.size());
    std::ranges::transform(new_rows, ids.begin(), [&](uint32_t row) { return input.ids[row]; });
    LOCKSTEP_RETURN_IF_ERROR(RoundToVectorType(builder.manifest, ids, values).status());
    const auto cells = index::FindNearestCells(quantizer, {values, schema.dimension});
    for (size_t index = 0; index < new_rows.size(); ++index)
      shards[new_rows[index]] = cell_shards[cells[index]];
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel((shards.size() + kChunkRowCount - 1) / kChunkRowCount, assign_chunk));
  return shards;
}

void SetShardRows(std::span<const uint16_t> row_shards, BuildInput& input) {
  for (std::vector<uint32_t>& rows : input.shard_rows) rows.clear();
  for (uint32_t row = 0; row < row_shards.size(); ++row)
    input.shard_rows[row_shards[row]].push_back(row);
}

}  // namespace

void ChooseCellShards(ManifestBuilder& builder) {
  // Consecutive groups are similar, so they get the shards that a node holds together.
  std::vector<uint16_t> group_shards(builder.manifest.segments_size());
  for (size_t shard = 0; shard < group_shards.size(); ++shard)
    group_shards[manifest::GetShardPosition(shard, group_shards.size())] = shard;
  std::vector<uint16_t> shards =
      index::GroupCells(builder.quantizer->GetModel(), group_shards.size());
  for (uint16_t& shard : shards) shard = group_shards[shard];
  builder.manifest.set_cell_shards(shards.data(), std::span(shards).size_bytes());
}

absl::Status AssignRowsByCell(const ManifestBuilder& builder, BuildInput& input) {
  if (!AssignsByCell(builder, input)) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint16_t> row_shards, FindRowShards(builder, input));
  SetShardRows(row_shards, input);
  return absl::OkStatus();
}

absl::Status AssignRefreshedRows(const ManifestBuilder& builder,
                                 const manifest::RowLocations& base_locations,
                                 std::span<const uint32_t> shards, BuildInput& input) {
  if (!AssignsByCell(builder, input)) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint16_t> row_shards,
                            FindRowShards(builder, input, base_locations));
  size_t omitted_new_count = 0;
  for (size_t row = 0; row < row_shards.size(); ++row) {
    if (!base_locations[row] && !std::ranges::binary_search(shards, row_shards[row]))
      ++omitted_new_count;
  }
  if (omitted_new_count > 0) {
    return absl::InvalidArgumentError(fmt::format(
        "{} new ids of {} belong to shards that are not in --refresh-shards; add them with "
        "--upsert first, which writes to any shard",
        omitted_new_count, input.files.ids));
  }
  SetShardRows(row_shards, input);
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    if (!std::ranges::binary_search(shards, shard)) input.shard_rows[shard].clear();
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::vector<uint32_t>>> MoveRefreshedRows(
    const ManifestBuilder& builder, manifest::RowLocations base_locations,
    std::span<const uint32_t> shards, BuildInput& input) {
  std::vector<std::vector<uint32_t>> moved_rows(input.shard_rows.size());
  if (!AssignsByCell(builder, input)) return moved_rows;
  for (const uint32_t shard : shards) {
    for (const uint32_t row : input.shard_rows[shard]) base_locations[row].reset();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint16_t> row_shards,
                            FindRowShards(builder, input, base_locations));
  for (uint32_t row = 0; row < row_shards.size(); ++row) {
    if (!base_locations[row]) moved_rows[row_shards[row]].push_back(row);
  }
  for (const uint32_t shard : shards)
    input.shard_rows[shard] = std::exchange(moved_rows[shard], {});
  return moved_rows;
}

std::string DescribeSegmentCells(const ManifestBuilder& builder, const index::Segment& segment,
                                 const internal::SegmentReference& older_layers) {
  if (!manifest::HasCellShards(builder.manifest)) return "";
  const size_t shard_count = builder.manifest.segments_size();
  size_t free_bytes = kMaxTotalOutlierBytes / shard_count;
  const auto subtract_layer = [&](const auto& layer) {
    internal::SegmentCells cells;
    if (cells.ParseFromString(layer.cells()))
      free_bytes -= std::min(free_bytes, cells.outlier_values_size() * sizeof(float));
  };
  subtract_layer(older_layers);
  std::ranges::for_each(older_layers.changes().deltas(), subtract_layer);
  const size_t max_outlier_count = std::min(free_bytes, kMaxOutlierBytes / shard_count) /
                                   sizeof(float) / builder.manifest.dimension();
  return manifest::SerializeSegmentCells(
      index::ListSegmentCells(builder.quantizer->GetModel(), segment, max_outlier_count));
}

}  // namespace lockstep::builder
