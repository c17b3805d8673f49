#include "index/ivf/cell_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "index/ivf/selection.h"
#include "index/ivf/tune.h"

namespace lockstep::index {
namespace {

// Cells are ranked by the score that lies this many standard deviations above their mean.
#define kOptimism static_cast<float>(TUNE("OPTIMISM", 2.5))
// The threshold comes from a sample of the cells that holds about this many results.
constexpr size_t kSampledResultCount = 24;

// Ranks the cells of one chunk at a time for one query.
class ChunkRanker {
 public:
  ChunkRanker(InstructionSet instruction_set, const Quantizer& quantizer,
              const ProjectedQuery& query)
      : instruction_set_(instruction_set),
        quantizer_(&quantizer),
        vector_(&query.vector),
        code_sum_(std::accumulate(vector_->codes.begin(), vector_->codes.end(), 0)),
        item_term_weight_(quantizer.GetProjection().metric == Metric::kL2 ? 1 : query.offset),
        spread_weight_(kOptimism * ComputeNorm(query.vector)) {}

  // Returns the number of cells in `chunk`.
  [[gnu::always_inline]] size_t RankChunk(size_t chunk,
                                          std::span<int32_t, kChunkCellCount> products,
                                          SortKey* __restrict keys) const {
    const Centroids& centroids = quantizer_->GetCentroids();
    centroids.MultiplyChunk(instruction_set_, chunk, vector_->codes.data(), code_sum_, products);
    const size_t first = chunk * kChunkCellCount;
    const CellColumns& columns = quantizer_->GetCellColumns();
    for (size_t i = 0; i < kChunkCellCount; ++i) {
      keys[i] =
          EncodeSortKey(static_cast<float>(products[i]) * vector_->step * columns.gains[first + i] +
                        (item_term_weight_ * columns.item_terms[first + i] +
                         spread_weight_ * columns.spreads[first + i]));
    }
    return std::min(kChunkCellCount, centroids.GetCellCount() - first);
  }

  // The cells are in random order, so the first chunks are a sample.
  SortKey EstimateThreshold(size_t result_count) const {
    const size_t cell_count = quantizer_->GetCells().size();
    if (result_count >= cell_count) return kLowestKey;
    const size_t chunk_count =
        std::min(quantizer_->GetCentroids().GetChunkCount(),
                 cell_count * kSampledResultCount / (result_count * kChunkCellCount + 1) + 1);
    std::vector<SortKey> keys(chunk_count * kChunkCellCount);
    CallVectorized(instruction_set_, [&] {
      alignas(64) std::array<int32_t, kChunkCellCount> products;
      for (size_t chunk = 0; chunk < chunk_count; ++chunk) {
        RankChunk(chunk, products, &keys[chunk * kChunkCellCount]);
      }
    });
    keys.resize(std::min(keys.size(), cell_count));
    return FindThreshold(instruction_set_, keys, result_count * keys.size() / cell_count + 1, 1);
  }

 private:
  InstructionSet instruction_set_;
  const Quantizer* quantizer_;
  const RoundedVector* vector_;
  int32_t code_sum_;
  float item_term_weight_;
  float spread_weight_;
};

}  // namespace

float ComputeNorm(const RoundedVector& vector) {
  const std::vector<int8_t>& codes = vector.codes;
  return vector.step * std::sqrt(static_cast<float>(
                           std::inner_product(codes.begin(), codes.end(), codes.begin(), 0)));
}

void SearchCells(InstructionSet instruction_set, const Quantizer& quantizer,
                 std::span<CellSearch> searches) {
  std::vector<ChunkRanker> rankers;
  std::vector<SortKey> thresholds;
  for (CellSearch& search : searches) {
    rankers.emplace_back(instruction_set, quantizer, *search.query);
    thresholds.push_back(rankers.back().EstimateThreshold(search.cell_count));
    search.cells.clear();
    search.products.clear();
  }
  CallVectorized(instruction_set, [&] {
    alignas(64) std::array<int32_t, kChunkCellCount> products;
    alignas(64) std::array<SortKey, kChunkCellCount> keys;
    std::array<uint32_t, kChunkCellCount + kSelectionPadding> indexes;
    for (size_t chunk = 0; chunk < quantizer.GetCentroids().GetChunkCount(); ++chunk) {
      for (size_t i = 0; i < searches.size(); ++i) {
        const size_t cell_count = rankers[i].RankChunk(chunk, products, keys.data());
        const size_t count =
            SelectKeys(instruction_set, {keys.data(), cell_count}, thresholds[i], indexes.data());
        for (const uint32_t index : std::span(indexes).first(count)) {
          searches[i].cells.push_back(chunk * kChunkCellCount + index);
          searches[i].products.push_back(products[index]);
        }
      }
    }
  });
}

}  // namespace lockstep::index
