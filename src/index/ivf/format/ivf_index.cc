#include "index/ivf/format/ivf_index.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <numeric>

#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// A multiple of kBlockRowCount, so that concurrent batches write different blocks.
constexpr size_t kBatchRowCount = 128;

// Writes the list key of each of `rows`, and their codes to `blocks`.
void EncodeBatch(const IvfQuantizer& quantizer, MatrixView vectors, std::span<const uint32_t> rows,
                 uint32_t* list_keys, uint8_t* blocks) {
  const IvfModel& model = quantizer.GetModel();
  const CodeFormat format = model.GetCodeFormat();
  std::vector<float> points(rows.size() * format.dimension);
  const auto get_point = [&](size_t i) {
    return std::span(points).subspan(i * format.dimension, format.dimension);
  };
  std::array<float, kBatchRowCount> norms;
  for (size_t i = 0; i < rows.size(); ++i) {
    norms[i] = quantizer.GetTransform().TransformRow(vectors.GetRow(rows[i]), get_point(i));
  }
  std::array<uint32_t, kBatchRowCount> cells;
  quantizer.GetAssigner().AssignCells(points, {cells.data(), rows.size()});
  std::vector<float> centroid(format.dimension);
  std::vector<float> residual(format.dimension);
  for (size_t i = 0; i < rows.size(); ++i) {
    const std::span<float> point = get_point(i);
    model.centroids.DecodeRow(cells[i], centroid);
    std::ranges::copy(point, residual.begin());
    SubtractCentroid(model.metric, centroid, residual);
    if (norms[i] > model.max_norm ||
        ComputeNorm(residual) > model.max_residual_ratio * model.cells[cells[i]].residual_norm) {
      cells[i] = model.GetOutlierCell();
      model.centroids.DecodeRow(cells[i], centroid);
    }
    list_keys[i] = GetListKey(cells[i], model.bands.FindBand(norms[i]));
    for (float& value : point) value *= norms[i];
    EncodeRow(format, model.metric, centroid, point, 0, blocks, i);
  }
}

}  // namespace

EncodedIndex EncodeIvfIndex(const IvfQuantizer& quantizer, MatrixView vectors,
                            std::span<const uint32_t> rows_by_id) {
  const size_t row_count = rows_by_id.size();
  const CodeFormat format = quantizer.GetModel().GetCodeFormat();
  std::vector<uint32_t> list_keys(row_count);
  std::vector<uint8_t> blocks_by_id(GetBlockCount(row_count) * format.GetBlockSizeBytes());
  tbb::parallel_for(size_t{0}, row_count, kBatchRowCount, [&](size_t first) {
    EncodeBatch(quantizer, vectors,
                rows_by_id.subspan(first, std::min(kBatchRowCount, row_count - first)),
                &list_keys[first], &blocks_by_id[first * format.GetRowSizeBytes()]);
  });

  std::vector<uint32_t> order(row_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t i) { return list_keys[i]; });
  EncodedIndex index = {.input_rows = std::vector<uint32_t>(row_count)};
  std::vector<ListEntry> lists;
  Section blocks = {SectionKind::kIvfCodeBlocks, std::vector<std::byte>(blocks_by_id.size())};
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint32_t i = order[row];
    if (lists.empty() || lists.back().key != list_keys[i]) lists.push_back({list_keys[i], row});
    index.input_rows[row] = rows_by_id[i];
    CopyRow(format, blocks_by_id.data(), i, reinterpret_cast<uint8_t*>(blocks.bytes.data()), row);
  }
  index.sections = EncodeListDirectory(GetReference(quantizer), std::move(lists), row_count);
  index.sections.push_back(std::move(blocks));
  return index;
}

absl::StatusOr<std::unique_ptr<IvfIndex>> IvfIndex::Open(const SegmentFile& file) {
  static std::atomic<uint64_t> last_serial_number = 0;
  auto index = std::make_unique<IvfIndex>();
  LOCKSTEP_ASSIGN_OR_RETURN(index->table, ListTable::Open(file));
  index->serial_number = ++last_serial_number;
  return index;
}

}  // namespace lockstep::index
