#include "builder/input/build_input.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "builder/input/tag_file.h"
#include "builder/input/vector_file.h"
#include "common/parallel.h"
#include "index/kernels/score.h"
#include "manifest/id_hash.h"
#include "manifest/id_list.h"

namespace lockstep::builder {
namespace {

constexpr uint64_t kMaxRowCount = std::numeric_limits<uint32_t>::max();
// 1 MiB, which stays in the cache between the read, the validation and the copy.
constexpr size_t kChunkValueCount = 1 << 18;

absl::Status CheckRowCount(const BuildInput& input, const std::string& path, size_t row_count) {
  const bool has_vectors = input.vectors != nullptr;
  const uint64_t expected_count = has_vectors ? input.vectors->GetRowCount() : input.ids.size();
  if (row_count == expected_count) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("mismatched row counts: {} has {} rows, but {} has {} rows", path, row_count,
                  has_vectors ? input.files.vectors : input.files.ids, expected_count));
}

absl::Status LoadIds(BuildInput& input) {
  const std::string& path = input.files.ids;
  if (path.empty()) {
    input.ids.resize(input.vectors->GetRowCount());
    std::iota(input.ids.begin(), input.ids.end(), 0);
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(input.ids, ReadIntegerFile(path));
  LOCKSTEP_RETURN_IF_ERROR(CheckRowCount(input, path, input.ids.size()));
  const std::vector<manifest::IdPosition> sorted = manifest::SortIds(input.ids);
  const auto first = std::ranges::adjacent_find(sorted, {}, &manifest::IdPosition::id);
  if (first == sorted.end()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{}: row {}: duplicate id {}, also in row {}", path,
                                                first[1].position, first->id, first->position));
}

absl::Status AssignShards(BuildInput& input, uint32_t shard_count) {
  const std::string& path = input.files.shard_assignment;
  std::vector<uint64_t> shards;
  if (!path.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(shards, ReadIntegerFile(path));
    LOCKSTEP_RETURN_IF_ERROR(CheckRowCount(input, path, shards.size()));
  }
  input.shard_rows.resize(shard_count);
  for (uint32_t row = 0; row < input.ids.size(); ++row) {
    const uint64_t shard =
        path.empty() ? manifest::GetDefaultShard(input.ids[row], shard_count) : shards[row];
    if (shard >= shard_count) {
      return absl::InvalidArgumentError(
          fmt::format("{}: row {}: shard {} is out of range: the shard count is {}", path, row,
                      shard, shard_count));
    }
    input.shard_rows[shard].push_back(row);
  }
  return absl::OkStatus();
}

// Fills those parts of `targets` that lie in the rows [begin_row, end_row).
absl::Status GatherChunk(const BuildInput& input, index::Metric metric,
                         std::span<const GatherTarget> targets, uint64_t begin_row,
                         uint64_t end_row, ProgressBar* progress) {
  const size_t dimension = input.vectors->GetDimension();
  const size_t chunk_value_count = (end_row - begin_row) * dimension;
  std::unique_ptr<float[]> chunk;
  uint64_t gathered_count = 0;
  for (const GatherTarget& target : targets) {
    for (auto row = std::ranges::lower_bound(target.rows, begin_row);
         row != target.rows.end() && *row < end_row; ++row, ++gathered_count) {
      if (chunk == nullptr) {
        chunk = std::make_unique_for_overwrite<float[]>(chunk_value_count);
        LOCKSTEP_RETURN_IF_ERROR(
            input.vectors->ReadRows(begin_row, {chunk.get(), chunk_value_count}));
      }
      const std::span<const float> vector(&chunk[(*row - begin_row) * dimension], dimension);
      if (const absl::Status status = index::ValidateVector(metric, vector); !status.ok()) {
        return AddContext(status, fmt::format("{}: row {}", input.files.vectors, *row));
      }
      std::ranges::copy(vector, &target.values[(row - target.rows.begin()) * dimension]);
    }
  }
  if (progress != nullptr) progress->AddWork(gathered_count);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files, uint32_t shard_count) {
  BuildInput input{.files = files};
  if (!files.vectors.empty() || files.ids.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(input.vectors, OpenVectorFile(files.vectors));
  }
  if (input.vectors != nullptr && input.vectors->GetRowCount() > kMaxRowCount) {
    return absl::InvalidArgumentError(fmt::format("{} has {} rows; the limit is {}", files.vectors,
                                                  input.vectors->GetRowCount(), kMaxRowCount));
  }
  LOCKSTEP_RETURN_IF_ERROR(LoadIds(input));
  LOCKSTEP_RETURN_IF_ERROR(AssignShards(input, shard_count));
  if (!files.tags.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(input.tags, ReadTagFile(files.tags));
    LOCKSTEP_RETURN_IF_ERROR(CheckRowCount(input, files.tags, input.tags->offsets.size() - 1));
  }
  return input;
}

absl::Status GatherVectors(const BuildInput& input, index::Metric metric,
                           std::span<const GatherTarget> targets, ProgressBar* progress) {
  const uint64_t row_count = input.ids.size();
  const uint64_t chunk_row_count = kChunkValueCount / input.vectors->GetDimension();
  return RunInParallel((row_count + chunk_row_count - 1) / chunk_row_count, [&](size_t chunk) {
    return GatherChunk(input, metric, targets, chunk * chunk_row_count,
                       std::min(row_count, (chunk + 1) * chunk_row_count), progress);
  });
}

absl::StatusOr<std::vector<float>> ReadVectors(const BuildInput& input, index::Metric metric,
                                               std::span<const uint32_t> rows) {
  const size_t dimension = input.vectors->GetDimension();
  std::vector<uint32_t> sorted_rows(rows.begin(), rows.end());
  std::ranges::sort(sorted_rows);
  std::vector<float> sorted_values(rows.size() * dimension);
  const GatherTarget target{sorted_rows, sorted_values};
  LOCKSTEP_RETURN_IF_ERROR(GatherVectors(input, metric, {&target, 1}, nullptr));
  std::vector<float> values;
  values.reserve(sorted_values.size());
  for (const uint32_t row : rows) {
    const auto vector = index::MatrixView{sorted_values, input.vectors->GetDimension()}.GetRow(
        std::ranges::lower_bound(sorted_rows, row) - sorted_rows.begin());
    values.insert(values.end(), vector.begin(), vector.end());
  }
  return values;
}

}  // namespace lockstep::builder
