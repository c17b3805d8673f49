#include "index/ivf/format/ivf_index.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "index/ivf/format/fine_codes.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// A multiple of kBlockRowCount, so that concurrent batches write different blocks.
constexpr size_t kBatchRowCount = 128;
// Twice the fraction of outliers that training allows.
constexpr double kUntrainedOutlierFraction = 0.004;
constexpr size_t kMaxOutlierGrowthFactor = 4;
constexpr float kMaxRatioReductionFactor = 1.2F;

bool HasKnownCell(const SegmentInput& input, uint32_t row) {
  return !input.known_cells.empty() && input.known_cells[row] != kUnknownCell;
}

// Returns the residual ratio above which a row of one segment is an outlier. Many `ratios` above
// the model's limit show a population that training did not see, and part of it lies below that
// limit.
float ChooseRatioLimit(const IvfModel& model, std::vector<float> ratios) {
  const size_t outlier_count =
      std::ranges::count_if(ratios, [&](float ratio) { return ratio > model.max_residual_ratio; });
  if (outlier_count <= kUntrainedOutlierFraction * ratios.size()) return model.max_residual_ratio;
  const float lowest_limit = model.max_residual_ratio / kMaxRatioReductionFactor;
  const size_t rank = kMaxOutlierGrowthFactor * outlier_count;
  if (rank >= ratios.size()) return lowest_limit;
  std::ranges::nth_element(ratios, ratios.begin() + static_cast<ptrdiff_t>(rank), std::greater());
  return std::max(ratios[rank], lowest_limit);
}

void EncodeCoarseRows(const IvfModel& model, MatrixView residuals, MatrixView centroids,
                      const float* biases, uint8_t* blocks) {
  const CodeFormat format = model.GetCoarseFormat();
  std::vector<float> projected_residuals(residuals.GetRowCount() * format.dimension);
  std::vector<float> projected_centroids(projected_residuals.size());
  model.coarse_projection.ProjectResiduals(residuals, projected_residuals);
  // A centroid stands for the part of a query that is along it.
  model.coarse_projection.ProjectQueries(centroids, projected_centroids);
  for (size_t row = 0; row < residuals.GetRowCount(); ++row) {
    EncodeBlockRow(format, model.metric,
                   {MatrixView{projected_residuals, format.dimension}.GetRow(row),
                    MatrixView{projected_centroids, format.dimension}.GetRow(row), biases[row]},
                   blocks, row);
  }
}

// Writes the list key of each of `rows`, the norm of its residual relative to its cell's, and their
// codes. Rows with a known cell are last.
void EncodeBatch(const IvfQuantizer& quantizer, const SegmentInput& input,
                 std::span<const uint32_t> rows, float ratio_limit, uint32_t* list_keys,
                 float* ratios, TableCodes<uint8_t> codes) {
  const IvfModel& model = quantizer.GetModel();
  const CodeFormat format = model.GetFineFormat();
  std::vector<float> points(rows.size() * format.dimension);
  const auto get_point = [&](size_t i) {
    return std::span(points).subspan(i * format.dimension, format.dimension);
  };
  std::array<float, kBatchRowCount> norms;
  for (size_t i = 0; i < rows.size(); ++i) {
    norms[i] = quantizer.GetTransform().TransformRow(input.vectors.GetRow(rows[i]), get_point(i));
  }
  std::array<uint32_t, kBatchRowCount> cells;
  size_t unknown_count = rows.size();
  for (; unknown_count > 0 && HasKnownCell(input, rows[unknown_count - 1]); --unknown_count) {
    cells[unknown_count - 1] = input.known_cells[rows[unknown_count - 1]];
  }
  if (unknown_count > 0) {
    quantizer.GetAssigner().AssignCells(std::span(points).first(unknown_count * format.dimension),
                                        {cells.data(), unknown_count});
  }
  std::vector<float> centroids(points.size());
  std::array<float, kBatchRowCount> biases;
  std::vector<float> residual(format.dimension);
  for (size_t i = 0; i < rows.size(); ++i) {
    const std::span<float> point = get_point(i);
    const auto centroid = std::span(centroids).subspan(i * format.dimension, format.dimension);
    model.centroids.DecodeRow(cells[i], centroid);
    std::ranges::copy(point, residual.begin());
    SubtractCentroid(model.metric, centroid, residual);
    ratios[i] = static_cast<float>(ComputeNorm(residual)) /
                std::max(model.cells[cells[i]].residual_norm, 1e-30F);
    if (norms[i] > model.max_norm || ratios[i] > ratio_limit) {
      cells[i] = model.GetOutlierCell();
      model.centroids.DecodeRow(cells[i], centroid);
    }
    list_keys[i] = GetListKey(cells[i], model.bands.FindBand(norms[i]));
    for (float& value : point) value *= norms[i];
    biases[i] = SubtractCentroid(model.metric, centroid, point);
    EncodeFineRow(model.metric, {point, centroid, biases[i]},
                  codes.fine_codes + i * GetFineRowSizeBytes(format.dimension));
  }
  EncodeCoarseRows(model, {points, format.dimension}, {centroids, format.dimension}, biases.data(),
                   codes.blocks);
}

Section MakeZeroedSection(const SectionSize& size) {
  return {size.kind, std::vector<std::byte>(size.size_bytes)};
}

uint8_t* GetBytes(Section& section) { return reinterpret_cast<uint8_t*>(section.bytes.data()); }

}  // namespace

EncodedIndex EncodeIvfIndex(const IvfQuantizer& quantizer, const SegmentInput& input,
                            std::span<const uint32_t> rows_by_id) {
  const size_t row_count = rows_by_id.size();
  const QuantizerReference reference = GetReference(quantizer);
  // The assigner is efficient only on whole batches, so the rows that need it come first. Element i
  // of `order` is the index in `rows` of the row with the i-th id.
  std::vector<uint32_t> rows(row_count);
  std::vector<uint32_t> order(row_count);
  size_t first_free = 0;
  size_t free_end = row_count;
  for (size_t i = 0; i < row_count; ++i) {
    order[i] = HasKnownCell(input, rows_by_id[i]) ? --free_end : first_free++;
    rows[order[i]] = rows_by_id[i];
  }
  std::vector<uint32_t> list_keys(row_count);
  const auto [blocks_size, fine_codes_size] = GetCodeSectionSizes(reference, row_count);
  std::vector<uint8_t> unsorted_blocks(blocks_size.size_bytes);
  std::vector<uint8_t> unsorted_fine_codes(fine_codes_size.size_bytes);
  std::vector<float> ratios(row_count);
  const auto encode_rows = [&](float ratio_limit) {
    tbb::parallel_for(size_t{0}, row_count, kBatchRowCount, [&](size_t first) {
      EncodeBatch(quantizer, input,
                  std::span(rows).subspan(first, std::min(kBatchRowCount, row_count - first)),
                  ratio_limit, &list_keys[first], &ratios[first],
                  {&unsorted_blocks[first / kBlockRowCount *
                                    GetBlockSizeBytes(reference.GetCoarseFormat())],
                   &unsorted_fine_codes[first * GetFineRowSizeBytes(reference.dimension)]});
    });
  };
  encode_rows(quantizer.GetModel().max_residual_ratio);
  if (const float limit = ChooseRatioLimit(quantizer.GetModel(), ratios);
      limit < quantizer.GetModel().max_residual_ratio) {
    encode_rows(limit);
  }

  std::ranges::stable_sort(order, {}, [&](uint32_t i) { return list_keys[i]; });
  EncodedIndex index = {.input_rows = std::vector<uint32_t>(row_count)};
  std::vector<ListEntry> lists;
  Section blocks = MakeZeroedSection(blocks_size);
  Section fine_codes = MakeZeroedSection(fine_codes_size);
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint32_t i = order[row];
    if (lists.empty() || lists.back().key != list_keys[i]) lists.push_back({list_keys[i], row});
    index.input_rows[row] = rows[i];
    CopyRowCodes(reference, {unsorted_blocks.data(), unsorted_fine_codes.data()}, i,
                 {GetBytes(blocks), GetBytes(fine_codes)}, row);
  }
  index.sections = EncodeListDirectory(reference, std::move(lists), row_count);
  index.sections.push_back(std::move(blocks));
  index.sections.push_back(std::move(fine_codes));
  return index;
}

std::vector<uint32_t> ListKnownCells(const Segment& segment, const Quantizer* quantizer) {
  const auto* ivf_quantizer = dynamic_cast<const IvfQuantizer*>(quantizer);
  if (ivf_quantizer == nullptr || !segment.HasIndex<IvfIndex>()) return {};
  const ListTable& table = segment.GetIndex<IvfIndex>().table;
  if (table.GetQuantizer() != GetReference(*ivf_quantizer)) return {};
  std::vector<uint32_t> cells(segment.GetRowCount(), kUnknownCell);
  const std::span<const ListEntry> lists = table.GetLists();
  for (size_t list = 0; list + 1 < lists.size(); ++list) {
    const uint32_t cell = lists[list].key / kBandCount;
    if (cell >= ivf_quantizer->GetModel().GetOutlierCell()) continue;
    std::fill(cells.begin() + lists[list].first_row, cells.begin() + lists[list + 1].first_row,
              cell);
  }
  return cells;
}

absl::StatusOr<std::unique_ptr<IvfIndex>> IvfIndex::Open(const SegmentFile& file) {
  static std::atomic<uint64_t> last_serial_number = 0;
  auto index = std::make_unique<IvfIndex>();
  LOCKSTEP_ASSIGN_OR_RETURN(index->table, ListTable::Open(file));
  index->serial_number = ++last_serial_number;
  return index;
}

}  // namespace lockstep::index
