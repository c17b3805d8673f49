#include "builder/split/sample_matches.h"

#include <algorithm>

#include "common/parallel.h"

namespace lockstep::builder {

RowsByVector IndexDistinctVectors(const internal::VectorSample& sample, uint32_t dimension) {
  RowsByVector rows;
  std::vector<absl::Span<const float>> repeated_vectors;
  for (int index = 0; index < sample.ids_size(); ++index) {
    const auto vector =
        absl::MakeSpan(sample.values()).subspan(size_t{dimension} * index, dimension);
    if (!rows.emplace(vector, sample.ids(index)).second) repeated_vectors.push_back(vector);
  }
  for (const absl::Span<const float> vector : repeated_vectors) rows.erase(vector);
  return rows;
}

absl::StatusOr<std::vector<uint32_t>> FindMatchingRows(const BuildInput& input,
                                                       const RowsByVector& sample) {
  constexpr size_t kBlockRowCount = 1024;
  std::vector<uint32_t> rows;
  if (sample.empty()) return rows;
  const uint32_t dimension = input.vectors->GetDimension();
  std::vector<std::vector<uint32_t>> block_rows((input.ids.size() / kBlockRowCount) + 1);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(block_rows.size(), [&](size_t block) -> absl::Status {
    const size_t first_row = block * kBlockRowCount;
    const size_t row_count = std::min(kBlockRowCount, input.ids.size() - first_row);
    if (row_count == 0) return absl::OkStatus();
    std::vector<float> values(row_count * dimension);
    LOCKSTEP_RETURN_IF_ERROR(input.vectors->ReadRows(first_row, values));
    for (size_t index = 0; index < row_count; ++index) {
      if (sample.contains(absl::MakeConstSpan(values).subspan(index * dimension, dimension)))
        block_rows[block].push_back(first_row + index);
    }
    return absl::OkStatus();
  }));
  for (const std::vector<uint32_t>& block : block_rows)
    rows.insert(rows.end(), block.begin(), block.end());
  return rows;
}

}  // namespace lockstep::builder
