#include "manifest/row_fields.h"

#include <fmt/ranges.h>

#include <Eigen/Core>
#include <algorithm>
#include <set>

#include "common/digest.h"
#include "common/parallel.h"
#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

using Projection = Eigen::Matrix<float, 8, 1>;

constexpr size_t kHashLength = 12;
constexpr size_t kMaxConcurrentReadCount = 4;
// Of the distance between the old and the new vector.
constexpr float kMaxOldVectorDistanceRatio = 0.25;

std::string HashValue(std::string_view value) {
  return ComputeDigest(value).substr(0, kHashLength);
}

std::string ProjectVector(std::span<const float> vector) {
  Projection sums = Projection::Zero();
  for (Eigen::Index index = 0; index < std::ssize(vector); ++index) {
    sums[index % sums.size()] += vector[index];
  }
  return {reinterpret_cast<const char*>(sums.data()), sizeof(sums)};
}

Eigen::Matrix<double, 8, 1> ParseProjection(std::string_view value) {
  Projection sums = Projection::Zero();
  value.copy(reinterpret_cast<char*>(sums.data()), sizeof(sums));
  return sums.cast<double>();
}

void AddLayerFields(const StoredShard::LayerRows& layer, bool includes_vectors,
                    std::map<uint64_t, RowFields>& fields_by_id) {
  const index::Segment& segment = *layer.segment;
  const index::RowTags tags = segment.GetTags().DecodeTags();
  for (const uint32_t row : layer.rows) {
    RowFields& fields = fields_by_id[segment.GetIds()[row]];
    if (includes_vectors) fields.emplace(kVectorField, ProjectVector(segment.GetVector(row)));
    for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
      if (attribute.GetValue(row).empty()) continue;
      fields[fmt::format("attribute {}", attribute.GetName())] = HashValue(attribute.GetValue(row));
    }
    if (tags.offsets.empty()) continue;
    std::set<std::string_view> names;
    for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
      names.insert(tags.names[tags.name_indexes[offset]]);
    }
    if (!names.empty()) fields["tags"] = HashValue(fmt::to_string(fmt::join(names, "\n")));
  }
}

}  // namespace

std::vector<RowLocation> SelectFirstShards(const internal::Manifest& manifest,
                                           std::span<const RowLocation> rows,
                                           uint64_t max_row_count) {
  std::set<uint32_t> shards;
  uint64_t row_count = 0;
  std::vector<RowLocation> selected;
  for (const RowLocation& row : rows) {
    if (!shards.contains(row.shard)) {
      const uint64_t shard_row_count = manifest.segments(static_cast<int>(row.shard)).row_count();
      if (!shards.empty() && row_count + shard_row_count > max_row_count) continue;
      shards.insert(row.shard);
      row_count += shard_row_count;
    }
    selected.push_back(row);
  }
  return selected;
}

absl::StatusOr<std::map<uint64_t, RowFields>> ReadRowFields(store::Store& store,
                                                            const internal::Manifest& manifest,
                                                            std::span<const RowLocation> rows,
                                                            bool includes_vectors) {
  std::vector<std::vector<uint64_t>> shard_ids(manifest.segments_size());
  for (const RowLocation& row : rows) shard_ids[row.shard].push_back(row.id);
  std::vector<std::map<uint64_t, RowFields>> shard_fields(shard_ids.size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto layers,
                              stored.FindLiveRows(shard_ids[shard], includes_vectors));
    for (const auto& layer : layers) AddLayerFields(layer, includes_vectors, shard_fields[shard]);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), read_shard, kMaxConcurrentReadCount));
  std::map<uint64_t, RowFields> fields_by_id;
  for (auto& fields : shard_fields) fields_by_id.merge(fields);
  return fields_by_id;
}

bool IsOldValue(std::string_view field, std::string_view value, std::string_view old_value,
                std::string_view new_value) {
  if (field != kVectorField) return value == old_value && value != new_value;
  const auto old_vector = ParseProjection(old_value);
  return (ParseProjection(value) - old_vector).norm() <
         kMaxOldVectorDistanceRatio * (ParseProjection(new_value) - old_vector).norm();
}

}  // namespace lockstep::manifest
