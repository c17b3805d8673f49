#include "index/ivf/format/centroid_codes.h"

#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <array>
#include <limits>

#include "index/filter/bitmap.h"
#include "index/ivf/codes/block_encoder.h"
#include "index/ivf/codes/list_scanner.h"
#include "index/kernels/selection.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kMaxTrainingCellCount = 2048;
// Cells are in random order, so the first ones give a threshold for this many times as many.
constexpr uint32_t kRangeGrowthFactor = 8;
// Keeps the threshold of a small sample below the final one.
constexpr size_t kSpareCellCount = 3;
constexpr float kCoarseMargin = 1;

// Row-major.
std::vector<float> ComputeCenters(const IvfModel& model, uint32_t first_cell, uint32_t count) {
  const size_t dimension = model.centroids.dimension;
  std::vector<float> centers(count * dimension);
  for (uint32_t i = 0; i < count; ++i)
    model.ComputeCenter(first_cell + i, {&centers[i * dimension], dimension});
  return centers;
}

std::vector<float> DecodeMeanCenter(const IvfModel& model) {
  std::vector<float> center(model.centroids.dimension);
  model.centroids.DecodeRow(model.GetOutlierCell(), center);
  return center;
}

// The model's codebook is for the residuals, which may lie on other axes than the centers.
Codebook TrainCenterCodebook(const IvfModel& model, std::span<const float> mean_center) {
  const uint32_t count = std::min(model.GetCellCount(), kMaxTrainingCellCount);
  std::vector<float> means;
  for (uint32_t i = 0; i < count; ++i)
    means.insert(means.end(), mean_center.begin(), mean_center.end());
  const uint32_t dimension = model.centroids.dimension;
  // Loading a quantizer starts no threads.
  return tbb::task_arena(1).execute([&] {
    return TrainCodebook({ComputeCenters(model, 0, count), dimension}, {means, dimension}, {});
  });
}

}  // namespace

CentroidCodes::CentroidCodes(const IvfModel& model, std::span<const float> biases)
    : cell_count_(model.GetCellCount()),
      mean_center_(DecodeMeanCenter(model)),
      codebook_(TrainCenterCodebook(model, mean_center_)),
      blocks_((cell_count_ / kBlockSlotCount + 1) * codebook_.layout.GetBlockSizeBytes()),
      fine_codes_((cell_count_ + kBlockSlotCount) * codebook_.layout.GetFineCodeSizeBytes() +
                  kFineCodeOverreadBytes) {
  const CodeLayout& layout = codebook_.layout;
  for (uint32_t first = 0; first < cell_count_; first += kMaxEncodedRowCount) {
    const uint32_t count = std::min<uint32_t>(kMaxEncodedRowCount, cell_count_ - first);
    const std::vector<float> points = ComputeCenters(model, first, count);
    const std::vector<float> norms(count, 1);
    EncodeCodeBlock(codebook_, mean_center_,
                    {.points = points, .norms = norms, .biases = biases.subspan(first, count)},
                    blocks_.GetData() + first / kBlockSlotCount * layout.GetBlockSizeBytes(),
                    fine_codes_.GetData() + first * layout.GetFineCodeSizeBytes());
  }
}

void CentroidCodes::AddBestCells(InstructionSet instruction_set, std::span<const float> vector,
                                 float bias_weight, size_t count,
                                 std::vector<uint32_t>& cells) const {
  // By InstructionSet.
  thread_local std::array scanners = {ListScanner(InstructionSet::kPortable),
                                      ListScanner(InstructionSet::kAvx2),
                                      ListScanner(InstructionSet::kAvx512)};
  thread_local QueryTables tables;
  thread_local std::vector<FineEstimate> estimates;
  thread_local std::vector<SortKey> keys;
  thread_local std::vector<uint64_t> bitmap;
  ListScanner& scanner = scanners[static_cast<size_t>(instruction_set)];
  tables.BuildTables(codebook_, bias_weight, vector);
  estimates.clear();
  keys.clear();
  SortKey min_key = EncodeSortKey(-std::numeric_limits<float>::infinity());
  for (uint32_t begin = 0, end = kBlockSlotCount; begin < cell_count_;
       begin = end, end *= kRangeGrowthFactor) {
    end = 2 * end < cell_count_ ? end : cell_count_;
    scanner.AddList({codebook_.layout, blocks_.GetData(), fine_codes_.GetData(), mean_center_});
    scanner.AddRange({.tables = &tables,
                      .begin_slot = begin,
                      .end_slot = end,
                      .threshold = DecodeSortKey(min_key),
                      .coarse_margin = kCoarseMargin,
                      .min_score = DecodeSortKey(min_key),
                      .estimates = &estimates});
    scanner.ScanLists();
    for (const FineEstimate& estimate : std::span(estimates).subspan(keys.size()))
      keys.push_back(EncodeSortKey(estimate.score));
    const size_t rank = count * end / cell_count_ + kSpareCellCount;
    if (keys.size() > rank) min_key = FindThreshold(instruction_set, keys, rank, rank / 8, min_key);
  }
  bitmap.assign(GetWordCount(cell_count_), 0);
  SetBits(cells, bitmap);
  for (size_t i = 0; i < keys.size(); ++i)
    bitmap[estimates[i].slot / 64] |= uint64_t{keys[i] >= min_key} << estimates[i].slot % 64;
  cells.clear();
  VisitBits(bitmap, [&](uint32_t cell) { cells.push_back(cell); });
}

}  // namespace lockstep::index
