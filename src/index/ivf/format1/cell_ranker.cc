#include "index/ivf/format1/cell_ranker.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "index/ivf/format1/row_code.h"
#include "index/kernels/chunk_kernel.h"
#include "index/kernels/selection.h"

namespace lockstep::index::format1 {
namespace {

// Cells are ranked by the score that lies this many standard deviations above their mean.
constexpr float kOptimism = 2.5F;
// The threshold comes from a sample of the cells that holds about this many results.
constexpr size_t kSampledResultCount = 24;
// Keys are selected for this many cells at once.
constexpr size_t kBlockCellCount = 4 * kChunkCellCount;

// Two floats in one word: 20 bits of the first, and 12 of the second, which is not negative.
constexpr uint32_t kSecondMask = 0xFFF;
constexpr uint32_t kSecondShift = 19;

uint32_t PackFloats(float first, float second) {
  return ((std::bit_cast<uint32_t>(first) + kSecondMask / 2) & ~kSecondMask) |
         (((std::bit_cast<uint32_t>(second) + (1 << (kSecondShift - 1))) >> kSecondShift) &
          kSecondMask);
}
float UnpackFirst(uint32_t word) { return std::bit_cast<float>(word & ~kSecondMask); }
float UnpackSecond(uint32_t word) {
  return std::bit_cast<float>((word & kSecondMask) << kSecondShift);
}

}  // namespace

struct CellRanker::ChunkColumns {
  // The factor of the integer product with the query, as the high half of a float.
  std::array<uint16_t, kChunkCellCount> gains;
  std::array<uint32_t, kChunkCellCount> item_terms_and_spreads;
};

class CellRanker::Query {
 public:
  Query(InstructionSet instruction_set, const CellRanker& ranker, const ProjectedQuery& query)
      : instruction_set_(instruction_set),
        multiply_chunk_(GetNibbleChunkKernel(instruction_set)),
        ranker_(&ranker),
        vector_(&query.vector),
        sum_bias_(kMaxNibble * vector_->SumCodes()),
        item_term_weight_(ranker.metric_ == Metric::kL2 ? 1 : query.offset),
        spread_weight_(kOptimism * vector_->ComputeNorm()) {}

  // Sets the threshold from the first blocks, which are a sample because the cells are in random
  // order, and selects their cells.
  void SearchSample(CellSearch& search) {
    const size_t cell_count = ranker_->cell_count_;
    if (search.cell_count >= cell_count) return;
    const size_t block_count =
        (cell_count * kSampledResultCount / std::max(search.cell_count, kSampledResultCount) +
         kBlockCellCount - 1) /
        kBlockCellCount;
    sample_size_ = std::min(block_count * kBlockCellCount, cell_count);
    const auto keys = std::make_unique_for_overwrite<SortKey[]>(block_count * kBlockCellCount);
    // Few results share an index within their blocks, so the maxima by index hold nearly all.
    std::array<SortKey, kBlockCellCount> maxima;
    maxima.fill(kLowestKey);
    for (size_t first = 0; first < sample_size_; first += kBlockCellCount) {
      const std::span<const SortKey> block = RankBlock(first, &keys[first]);
      CallVectorized(instruction_set_, [&] {
        for (size_t i = 0; i < block.size(); ++i) maxima[i] = std::max(maxima[i], block[i]);
      });
    }
    threshold_ = FindThreshold(instruction_set_,
                               std::span(maxima).first(std::min(sample_size_, kBlockCellCount)),
                               search.cell_count * sample_size_ / cell_count + 1, 1);
    for (size_t first = 0; first < sample_size_; first += kBlockCellCount) {
      SelectCells({&keys[first], std::min(kBlockCellCount, sample_size_ - first)}, first, search);
    }
  }

  void SearchBlock(size_t first_cell, CellSearch& search) const {
    if (first_cell < sample_size_) return;
    alignas(64) std::array<SortKey, kBlockCellCount> keys;
    SelectCells(RankBlock(first_cell, keys.data()), first_cell, search);
  }

 private:
  // Returns the keys of the block's cells.
  std::span<const SortKey> RankBlock(size_t first_cell, SortKey* keys) const {
    const size_t cell_count = std::min(kBlockCellCount, ranker_->cell_count_ - first_cell);
    CallVectorized(instruction_set_, [&] {
      for (size_t i = 0; i < cell_count; i += kChunkCellCount) {
        RankChunk((first_cell + i) / kChunkCellCount, keys + i);
      }
    });
    return {keys, cell_count};
  }

  void SelectCells(std::span<const SortKey> keys, size_t first_cell, CellSearch& search) const {
    std::array<uint32_t, kBlockCellCount + kSelectionPadding> cells;
    const size_t count = SelectKeys(instruction_set_, keys, threshold_, first_cell, cells.data());
    search.cells.insert(search.cells.end(), cells.begin(), cells.begin() + count);
  }

  [[gnu::always_inline]] void RankChunk(size_t chunk, SortKey* __restrict keys) const {
    const uint8_t* const bytes = ranker_->chunks_.GetData() + chunk * ranker_->GetChunkSizeBytes();
    const auto& columns = *reinterpret_cast<const ChunkColumns*>(bytes);
    alignas(64) std::array<int32_t, kChunkCellCount> sums;
    multiply_chunk_(bytes + sizeof(columns), vector_->codes, 0, sums.data());
    for (size_t i = 0; i < kChunkCellCount; ++i) {
      const auto gain = std::bit_cast<float>(uint32_t{columns.gains[i]} << 16);
      const uint32_t word = columns.item_terms_and_spreads[i];
      keys[i] = EncodeSortKey(
          static_cast<float>(2 * sums[i] - sum_bias_) * vector_->step * gain +
          (item_term_weight_ * UnpackFirst(word) + spread_weight_ * UnpackSecond(word)));
    }
  }

  InstructionSet instruction_set_;
  ChunkKernel multiply_chunk_;
  const CellRanker* ranker_;
  const RoundedVector* vector_;
  int32_t sum_bias_;
  float item_term_weight_;
  float spread_weight_;
  size_t sample_size_ = 0;
  SortKey threshold_ = kLowestKey;
};

CellRanker::CellRanker(Metric metric, const Centroids& centroids,
                       std::span<const CellStatistics> cells)
    : metric_(metric),
      rank_(centroids.GetRank()),
      cell_count_(cells.size()),
      chunks_(GetChunkCount(cell_count_) * GetChunkSizeBytes()) {
  for (size_t cell = 0; cell < cell_count_; ++cell) AddCell(cell, centroids, cells[cell]);
}

size_t CellRanker::GetChunkSizeBytes() const {
  return sizeof(ChunkColumns) + kChunkCellCount * rank_ / 2;
}

void CellRanker::AddCell(size_t cell, const Centroids& centroids,
                         const CellStatistics& statistics) {
  std::vector<float> centroid(centroids.GetCodes(cell).begin(), centroids.GetCodes(cell).end());
  for (float& value : centroid) value *= centroids.GetScale(cell);
  std::vector<float> error = centroid;
  std::vector<uint8_t> code(GetCodeSizeBytes(rank_));
  EncodeResidual(error, code);
  uint8_t* const bytes = chunks_.GetData() + cell / kChunkCellCount * GetChunkSizeBytes();
  const size_t index = cell % kChunkCellCount;
  for (size_t i = 0; i < rank_ / 2; ++i) {
    bytes[sizeof(ChunkColumns) + GetChunkedOffset(index, i, rank_ / 2)] = code[i];
  }
  // Both corrections cancel the rounding error for a query in the direction of the centroid.
  const float parallel_error =
      std::inner_product(error.begin(), error.end(), centroid.begin(), 0.0F);
  const float squared_norm =
      std::inner_product(centroid.begin(), centroid.end(), centroid.begin(), 0.0F);
  const bool is_l2 = metric_ == Metric::kL2;
  const float norm = is_l2 ? 1 : statistics.item_term;
  const float correction = is_l2 || squared_norm <= 2 * parallel_error
                               ? 1
                               : squared_norm / (squared_norm - parallel_error);
  const float gain = DecodeScale(code[rank_ / 2]) * norm * correction;
  auto& columns = *reinterpret_cast<ChunkColumns*>(bytes);
  columns.gains[index] = (std::bit_cast<uint32_t>(gain) + (1 << 15)) >> 16;
  columns.item_terms_and_spreads[index] =
      PackFloats(statistics.item_term + (is_l2 ? 2 * parallel_error : 0), statistics.spread * norm);
}

void CellRanker::SearchCells(InstructionSet instruction_set, std::span<CellSearch> searches) const {
  std::vector<Query> queries;
  queries.reserve(searches.size());
  for (CellSearch& search : searches) {
    search.cells.clear();
    search.cells.reserve(std::min(2 * search.cell_count, cell_count_));
    queries.emplace_back(instruction_set, *this, *search.query).SearchSample(search);
  }
  for (size_t first_cell = 0; first_cell < cell_count_; first_cell += kBlockCellCount) {
    for (size_t i = 0; i < searches.size(); ++i) queries[i].SearchBlock(first_cell, searches[i]);
  }
}

}  // namespace lockstep::index::format1
