#include "index/ivf/format1/ivf_index.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "index/ivf/format1/row_code.h"
#include "index/kernels/cell_assigner.h"

namespace lockstep::index::format1 {
namespace {

constexpr size_t kBatchRowCount = 128;

CellAssigner MakeAssigner(const Centroids& centroids) {
  Int8Matrix matrix = {.dimension = centroids.GetRank()};
  for (size_t cell = 0; cell < centroids.GetCellCount(); ++cell) {
    std::ranges::copy(centroids.GetCodes(cell), std::back_inserter(matrix.codes));
    matrix.scales.push_back(centroids.GetScale(cell));
  }
  return {matrix, ComputeHalfSquaredNorms(matrix)};
}

// Overwrites `point`.
void EncodeRow(const Quantizer& quantizer, uint32_t cell, std::span<float> point, float item_term,
               std::span<uint8_t> code) {
  const std::span<const int8_t> centroid = quantizer.GetCentroids().GetCodes(cell);
  const float scale = quantizer.GetCentroids().GetScale(cell);
  for (size_t i = 0; i < point.size(); ++i) point[i] -= scale * centroid[i];
  EncodeResidual(point, code);
  if (quantizer.GetProjection().metric == Metric::kL2) {
    // Cancels the rounding error for a query at the centroid, so that the error grows with the
    // query's distance from the cell and not with its distance from the origin.
    item_term += 2 * scale * std::inner_product(point.begin(), point.end(), centroid.begin(), 0.0F);
  }
  EncodeRowTerm(item_term, code);
}

// Writes the list and the code of each of `rows`.
void EncodeRows(const Quantizer& quantizer, const SegmentInput& input, const CellAssigner& assigner,
                std::span<const uint32_t> rows, std::span<uint32_t> lists,
                std::span<uint8_t> codes) {
  const uint32_t rank = quantizer.GetProjection().rank;
  const size_t code_size = GetCodeSizeBytes(rank);
  std::vector<float> points(rows.size() * rank);
  const auto get_point = [&](size_t i) { return std::span(points).subspan(i * rank, rank); };
  std::array<float, kBatchRowCount> item_terms;
  std::array<uint32_t, kBatchRowCount> cells;
  for (size_t i = 0; i < rows.size(); ++i) {
    item_terms[i] =
        quantizer.GetProjection().ProjectItem(input.vectors.GetRow(rows[i]), get_point(i));
  }
  assigner.AssignCells(points, {cells.data(), rows.size()});
  for (size_t i = 0; i < rows.size(); ++i) {
    lists[i] = cells[i] * quantizer.GetBands().size() + quantizer.FindBand(cells[i], item_terms[i]);
    EncodeRow(quantizer, cells[i], get_point(i), item_terms[i],
              codes.subspan(i * code_size, code_size));
  }
}

}  // namespace

EncodedIndex EncodeIvfIndex(const Quantizer& quantizer, const SegmentInput& input,
                            std::span<const uint32_t> rows_by_id) {
  const size_t row_count = rows_by_id.size();
  const size_t code_size = GetCodeSizeBytes(quantizer.GetProjection().rank);
  std::vector<uint32_t> lists(row_count);
  std::vector<uint8_t> codes_by_id(row_count * code_size);
  const CellAssigner assigner = MakeAssigner(quantizer.GetCentroids());
  tbb::parallel_for(size_t{0}, row_count, kBatchRowCount, [&](size_t first) {
    const size_t count = std::min(kBatchRowCount, row_count - first);
    EncodeRows(quantizer, input, assigner, rows_by_id.subspan(first, count),
               std::span(lists).subspan(first, count),
               std::span(codes_by_id).subspan(first * code_size, count * code_size));
  });

  std::vector<uint32_t> offsets(quantizer.GetListCount() + 1);
  for (const uint32_t list : lists) ++offsets[list + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<uint32_t> next_rows = offsets;
  EncodedIndex index = {.input_rows = std::vector<uint32_t>(row_count)};
  std::vector<uint16_t> row_cells(row_count);
  std::vector<uint8_t> codes(codes_by_id.size());
  for (size_t i = 0; i < row_count; ++i) {
    const size_t row = next_rows[lists[i]]++;
    index.input_rows[row] = rows_by_id[i];
    row_cells[row] = lists[i] / quantizer.GetBands().size();
    std::copy_n(&codes_by_id[i * code_size], code_size, &codes[row * code_size]);
  }
  index.sections.push_back(
      MakeSection(SectionKind::kIvfQuantizer, std::array{IvfIndex::GetReference(quantizer)}));
  index.sections.push_back(MakeSection(SectionKind::kIvfListOffsets, offsets));
  index.sections.push_back(MakeSection(SectionKind::kIvfCodes, codes));
  index.sections.push_back(MakeSection(SectionKind::kIvfRowCells, row_cells));
  return index;
}

absl::StatusOr<std::unique_ptr<IvfIndex>> IvfIndex::Open(const SegmentFile& file) {
  const uint32_t row_count = file.GetProperties().row_count;
  auto index = std::make_unique<IvfIndex>();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto references,
                            file.GetArray<QuantizerReference>(SectionKind::kIvfQuantizer, 1));
  const auto [hash, cell_count, band_count] = index->quantizer_ = references.front();
  if (cell_count < 1 || cell_count > kMaxCellCount || band_count < 1 ||
      band_count > kMaxBandCount) {
    return MakeDataLoss("the quantizer section lists {} cells and {} bands", cell_count,
                        band_count);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      index->list_offsets_,
      file.GetArray<uint32_t>(SectionKind::kIvfListOffsets, cell_count * band_count + 1));
  LOCKSTEP_ASSIGN_OR_RETURN(index->row_cells_,
                            file.GetArray<uint16_t>(SectionKind::kIvfRowCells, row_count));
  LOCKSTEP_ASSIGN_OR_RETURN(index->codes_, file.GetArray<uint8_t>(SectionKind::kIvfCodes));
  const std::span<const uint32_t> offsets = index->list_offsets_;
  if (offsets.front() != 0 || offsets.back() != row_count || !std::ranges::is_sorted(offsets)) {
    return MakeDataLoss("the {} list offsets do not ascend from 0 to the row count {}",
                        offsets.size(), row_count);
  }
  if (row_count > 0 && std::ranges::max(index->row_cells_) >= cell_count) {
    return MakeDataLoss("a row is in cell {} of {} cells", std::ranges::max(index->row_cells_),
                        cell_count);
  }
  index->directory_.emplace(hash, offsets, band_count);
  index->blocked_rows_ = BlockedRowCache(row_count);
  return index;
}

IvfIndex::QuantizerReference IvfIndex::GetReference(const Quantizer& quantizer) {
  return {quantizer.GetHash(), static_cast<uint32_t>(quantizer.GetCells().size()),
          static_cast<uint32_t>(quantizer.GetBands().size())};
}

bool IvfIndex::MatchesQuantizer(const Quantizer& quantizer) const {
  return quantizer_ == GetReference(quantizer) &&
         codes_.size() == row_cells_.size() * GetCodeSizeBytes(quantizer.GetProjection().rank);
}

}  // namespace lockstep::index::format1
