#include "builder/sample_overlap.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "manifest/id_list.h"

namespace lockstep::builder {
namespace {

// A sample of 32 MB.
constexpr size_t kMaxSampleValueCount = 8 << 20;
// A shard needs one match per this many expected ones, because a sample with ids may be of an older
// export.
constexpr double kExpectedPerRequiredMatch = 16;
// A block of 1 MB.
constexpr size_t kBlockValueCount = 256 << 10;

}  // namespace

size_t GetMaxPlanSampleRowCount(uint32_t dimension) { return kMaxSampleValueCount / dimension; }

size_t CountRequiredMatches(size_t row_count, size_t sample_row_count, uint64_t total_row_count) {
  const double share = static_cast<double>(row_count) / static_cast<double>(total_row_count);
  return static_cast<size_t>(share * static_cast<double>(sample_row_count) /
                             kExpectedPerRequiredMatch);
}

absl::StatusOr<internal::Fingerprint> SelectOverlapSample(const BuildInput& input,
                                                          index::Metric metric) {
  const uint32_t dimension = input.vectors->GetDimension();
  const std::vector<uint32_t> rows =
      manifest::SelectSample(input.ids, GetMaxPlanSampleRowCount(dimension));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
  // Items without an embedding may have the zero vector in every space.
  absl::flat_hash_set<std::vector<float>> listed_vectors;
  listed_vectors.insert(std::vector<float>(dimension));
  internal::Fingerprint sample;
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, dimension}.GetRow(index);
    if (!listed_vectors.emplace(vector.begin(), vector.end()).second) continue;
    sample.add_ids(rows[index]);
    sample.mutable_values()->Add(vector.begin(), vector.end());
  }
  return sample;
}

SampleIndexes IndexSample(const internal::Fingerprint& sample, uint32_t dimension) {
  SampleIndexes indexes;
  for (int index = 0; index < sample.ids_size(); ++index) {
    indexes.emplace(absl::MakeSpan(sample.values()).subspan(int64_t{index} * dimension, dimension),
                    index);
  }
  return indexes;
}

absl::StatusOr<SampleMatches> SampleMatches::Find(const BuildInput& input, index::Metric metric,
                                                  const internal::Fingerprint& sample) {
  SampleMatches matches;
  if (sample.ids().empty()) return matches;
  const uint32_t dimension = input.vectors->GetDimension();
  const SampleIndexes indexes = IndexSample(sample, dimension);
  matches.sample_row_count_ = sample.ids_size();
  matches.sample_indexes_.assign(input.ids.size(), -1);
  const size_t block_row_count = kBlockValueCount / dimension;
  const size_t block_count = (input.ids.size() + block_row_count - 1) / block_row_count;
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(block_count, [&](size_t block) -> absl::Status {
    const size_t first_row = block * block_row_count;
    std::vector<uint32_t> rows(std::min(block_row_count, input.ids.size() - first_row));
    std::iota(rows.begin(), rows.end(), first_row);
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
    for (size_t index = 0; index < rows.size(); ++index) {
      const auto entry = indexes.find(absl::MakeSpan(values).subspan(index * dimension, dimension));
      if (entry != indexes.end()) matches.sample_indexes_[rows[index]] = entry->second;
    }
    return absl::OkStatus();
  }));
  return matches;
}

std::vector<uint32_t> SampleMatches::SelectRows(std::span<const uint32_t> rows) const {
  std::vector<uint32_t> selected_rows;
  if (sample_indexes_.empty()) return selected_rows;
  absl::flat_hash_set<int32_t> found_indexes;
  for (const uint32_t row : rows) {
    if (sample_indexes_[row] >= 0 && found_indexes.insert(sample_indexes_[row]).second)
      selected_rows.push_back(row);
  }
  return selected_rows;
}

bool SampleMatches::HasExpectedShare(const BuildInput& input, uint64_t total_row_count) const {
  bool has_match = false;
  for (const std::vector<uint32_t>& rows : input.shard_rows) {
    const size_t match_count = SelectRows(rows).size();
    if (match_count < CountRequiredMatches(rows.size(), sample_row_count_, total_row_count))
      return false;
    has_match |= match_count > 0;
  }
  return has_match;
}

}  // namespace lockstep::builder
