#include "index/ivf/cell_ranker.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "index/ivf/chunk_kernel.h"
#include "index/ivf/row_code.h"
#include "index/ivf/selection.h"

namespace lockstep::index {
namespace {

// Cells are ranked by the score that lies this many standard deviations above their mean.
constexpr float kOptimism = 2.5F;
// The threshold comes from a sample of the cells that holds about this many results.
constexpr size_t kSampledResultCount = 24;
// Keys are selected for this many chunks at once.
constexpr size_t kBlockChunkCount = 4;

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

  // Returns the keys of the cells that exist in at most `chunk_count` chunks from `first_chunk` on.
  std::span<const SortKey> RankChunks(size_t first_chunk, size_t chunk_count, SortKey* keys) const {
    const size_t cell_count = std::min(chunk_count * kChunkCellCount,
                                       ranker_->cell_count_ - first_chunk * kChunkCellCount);
    CallVectorized(instruction_set_, [&] {
      for (size_t i = 0; i < GetChunkCount(cell_count); ++i) {
        RankChunk(first_chunk + i, keys + i * kChunkCellCount);
      }
    });
    return {keys, cell_count};
  }

  // The cells are in random order, so the first chunks are a sample.
  SortKey EstimateThreshold(size_t result_count) const {
    const size_t cell_count = ranker_->cell_count_;
    if (result_count >= cell_count) return kLowestKey;
    const size_t chunk_count = GetChunkCount(cell_count * kSampledResultCount /
                                             std::max(result_count, kSampledResultCount));
    const auto buffer = std::make_unique_for_overwrite<SortKey[]>(chunk_count * kChunkCellCount);
    const std::span<const SortKey> keys = RankChunks(0, chunk_count, buffer.get());
    return FindThreshold(instruction_set_, keys, result_count * keys.size() / cell_count + 1, 1);
  }

 private:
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
  constexpr size_t kBlockCellCount = kBlockChunkCount * kChunkCellCount;
  std::vector<Query> queries;
  std::vector<SortKey> thresholds;
  for (CellSearch& search : searches) {
    queries.emplace_back(instruction_set, *this, *search.query);
    thresholds.push_back(queries.back().EstimateThreshold(search.cell_count));
    search.cells.clear();
    search.cells.reserve(std::min(2 * search.cell_count, cell_count_));
  }
  alignas(64) std::array<SortKey, kBlockCellCount> keys;
  std::array<uint32_t, kBlockCellCount + kSelectionPadding> cells;
  for (size_t chunk = 0; chunk < GetChunkCount(cell_count_); chunk += kBlockChunkCount) {
    for (size_t i = 0; i < searches.size(); ++i) {
      const size_t count =
          SelectKeys(instruction_set, queries[i].RankChunks(chunk, kBlockChunkCount, keys.data()),
                     thresholds[i], chunk * kChunkCellCount, cells.data());
      searches[i].cells.insert(searches[i].cells.end(), cells.begin(), cells.begin() + count);
    }
  }
}

}  // namespace lockstep::index
