#include "index/ivf/format/cell_codes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <tuple>

#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// One bit per cell of a tile.
using Bits = uint64_t __attribute__((ext_vector_type(8)));
// One byte per cell of a tile, as its 8 bits, lowest first.
using Counters = std::array<Bits, 8>;

// The magnitudes of this many components are rounded to 0 to 3 steps of this multiple of their root
// mean square. That loses 5% of their squared norm, and their sum fits a byte.
constexpr size_t kChunkSize = 128;
constexpr float kRelativeStep = 0.7F;
// The components that one round of carry-save adders takes.
constexpr size_t kBatchSize = 8;
// The threshold is the estimate of about this rank in a sample of the cells.
constexpr size_t kSampleRank = 24;

// Up to kChunkSize components of a query. Their product with a cell's signs is `offset` plus `step`
// times the sum of the magnitudes of those that have the cell's sign.
struct Chunk {
  // By bit of the rounded magnitudes: the components that have it, in whole batches.
  std::array<size_t, 2> counts = {};
  std::array<std::array<uint32_t, kChunkSize + kBatchSize>, 2> components;
  // All ones for a negative component.
  std::array<std::array<uint64_t, kChunkSize + kBatchSize>, 2> masks;
  float step = 0;
  float offset = 0;
};

// `vector` is the whole query, and the component after its last has no set sign.
void RoundComponents(std::span<const float> vector, size_t first, Chunk& chunk) {
  const std::span values = vector.subspan(first, std::min(kChunkSize, vector.size() - first));
  const float step = std::max(
      kRelativeStep * static_cast<float>(ComputeNorm(values) / std::sqrt(values.size())), 1e-30F);
  std::array<size_t, 2> counts = {};
  for (size_t i = 0; i < values.size(); ++i) {
    const auto magnitude =
        static_cast<uint32_t>(std::min(3.0F, std::abs(values[i]) * (1 / step) + 0.5F));
    for (size_t bit = 0; bit < 2; ++bit) {
      chunk.components[bit][counts[bit]] = first + i;
      chunk.masks[bit][counts[bit]] = -uint64_t{values[i] < 0};
      counts[bit] += magnitude >> bit & 1;
    }
  }
  for (size_t bit = 0; bit < 2; ++bit) {
    std::fill_n(&chunk.components[bit][counts[bit]], kBatchSize, vector.size());
    std::fill_n(&chunk.masks[bit][counts[bit]], kBatchSize, 0);
  }
  chunk.counts = counts;
  chunk.step = 2 * step;
  chunk.offset = -step * static_cast<float>(counts[0] + 2 * counts[1]);
}

// Adds two bits to `sum`, and returns the carry.
[[gnu::always_inline]] inline Bits AddBits(Bits& sum, const Bits& first, const Bits& second) {
  const Bits differs = sum ^ first;
  const Bits carry = sum ^ (differs & (sum ^ second));
  sum = differs ^ second;
  return carry;
}

template <size_t kBit>
[[gnu::always_inline]] inline void CountMatches(const Chunk& chunk, const Bits* signs,
                                                Counters& sums) {
  for (size_t first = 0; first < chunk.counts[kBit]; first += kBatchSize) {
    // A call would return the vector in other registers than an AVX caller expects.
    const auto add_pair = [&](size_t i) __attribute__((always_inline)) {
      return AddBits(sums[kBit], signs[chunk.components[kBit][i]] ^ chunk.masks[kBit][i],
                     signs[chunk.components[kBit][i + 1]] ^ chunk.masks[kBit][i + 1]);
    };
    const Bits low = AddBits(sums[kBit + 1], add_pair(first), add_pair(first + 2));
    const Bits high = AddBits(sums[kBit + 1], add_pair(first + 4), add_pair(first + 6));
    Bits carry = AddBits(sums[kBit + 2], low, high);
#pragma unroll
    for (size_t bit = kBit + 3; bit < sums.size(); ++bit) {
      sums[bit] ^= carry;
      carry &= ~sums[bit];
    }
  }
}

// Writes one byte per cell. Bit j of byte i of a tile's signs belongs to its cell 64 * j + i.
[[gnu::always_inline]] inline void SumChunk(const Chunk& chunk, const Bits* signs,
                                            uint8_t* output) {
  Counters sums = {};
  CountMatches<0>(chunk, signs, sums);
  CountMatches<1>(chunk, signs, sums);
  // Transposes the 8 x 8 bits at each byte position.
#pragma unroll
  for (size_t shift = 1; shift < 8; shift *= 2) {
    const uint64_t mask = ~uint64_t{0} / ((1 << shift) + 1);
#pragma unroll
    for (size_t i = 0; i < 8; ++i) {
      if ((i & shift) != 0) continue;
      const Bits difference = (sums[i] >> shift ^ sums[i + shift]) & mask;
      sums[i + shift] ^= difference;
      sums[i] ^= difference << shift;
    }
  }
  std::memcpy(output, &sums, sizeof(sums));
}

}  // namespace

CellCodes::CellCodes(const IvfModel& model)
    : is_l2_(model.metric == Metric::kL2),
      cell_count_(model.GetCellCount()),
      tile_count_((cell_count_ + kTileCellCount - 1) / kTileCellCount),
      axis_(model.centroids.dimension),
      signs_(tile_count_ * (axis_.size() + 1) * sizeof(Bits)),
      factors_(tile_count_ * kTileCellCount / kLaneCount) {
  model.centroids.DecodeRow(model.GetOutlierCell(), axis_);
  NormalizeVector(axis_, axis_);
  std::vector<float> centroid(axis_.size());
  for (size_t cell = 0; cell < cell_count_; ++cell) {
    model.centroids.DecodeRow(cell, centroid);
    const float weight = SubtractCentroid(Metric::kDot, axis_, centroid);
    const float square = ComputeScore(Metric::kDot, centroid, centroid);
    uint8_t* const bytes = signs_.GetData() +
                           cell / kTileCellCount * (axis_.size() + 1) * sizeof(Bits) +
                           cell % sizeof(Bits);
    float magnitude = 1e-30F;
    for (size_t i = 0; i < centroid.size(); ++i) {
      bytes[i * sizeof(Bits)] |= (centroid[i] > 0 ? 1 : 0) << cell / sizeof(Bits) % 8;
      magnitude += std::abs(centroid[i]);
    }
    const CellStatistics& statistics = model.cells[cell];
    const float factor = is_l2_ ? 2 : std::max(statistics.mean, 0.0F);
    const float bias =
        is_l2_ ? statistics.mean - square - weight * weight : statistics.residual_spread;
    Factors& factors = factors_.GetData()[cell / kLaneCount];
    factors.weights[cell % kLaneCount] = factor * weight;
    factors.scales_and_biases[cell % kLaneCount] =
        static_cast<int32_t>((std::bit_cast<uint32_t>(factor * square / magnitude) & 0xFFFF0000) |
                             std::bit_cast<uint32_t>(bias) >> 16);
  }
}

struct CellCodes::Query {
  std::vector<Chunk> chunks;
  float axis_product = 0;
  float bias_factor = 0;
};

void CellCodes::EstimateTile(InstructionSet instruction_set, const Query& query, size_t tile,
                             SortKey* keys) const {
  CallVectorized(instruction_set, [&] {
    const std::span chunks = query.chunks;
    std::array<std::array<uint8_t, kTileCellCount>, kMaxDimension / kChunkSize> sums;
    const Bits* const signs =
        reinterpret_cast<const Bits*>(signs_.GetData()) + tile * (axis_.size() + 1);
    float offset = 0;
    for (size_t i = 0; i < chunks.size(); ++i) {
      SumChunk(chunks[i], signs, sums[i].data());
      offset += chunks[i].offset;
    }
    const Factors* const factors = factors_.GetData() + tile * kTileCellCount / kLaneCount;
    // Local copies, which the stores cannot change.
    const auto [first_step, axis_product, bias_factor, output] =
        std::tuple(chunks[0].step, query.axis_product, query.bias_factor, keys);
    for (size_t first = 0; first < kTileCellCount; first += kLaneCount) {
      Floats products = LoadFloats(&sums[0][first]) * first_step + offset;
      for (size_t i = 1; i < chunks.size(); ++i)
        products += LoadFloats(&sums[i][first]) * chunks[i].step;
      const auto [weights, halves] = factors[first / kLaneCount];
      const auto bits = __builtin_bit_cast(
          Integers,
          __builtin_bit_cast(Floats, halves) * products +
              (weights * axis_product + __builtin_bit_cast(Floats, halves << 16) * bias_factor));
      const Integers lanes = bits ^ (bits >> 31 & INT32_MAX);
      std::memcpy(output + first, &lanes, sizeof(lanes));
    }
  });
}

void CellCodes::FindBestCells(InstructionSet instruction_set, std::span<const float> vector,
                              float spread_weight, size_t count, std::vector<uint32_t>& cells,
                              std::vector<SortKey>& keys) const {
  thread_local std::vector<float> residual;
  thread_local Query query;
  residual.assign(vector.begin(), vector.end());
  query.axis_product = SubtractCentroid(Metric::kDot, axis_, residual);
  query.bias_factor = is_l2_ ? 1 : spread_weight;
  query.chunks.resize((vector.size() + kChunkSize - 1) / kChunkSize);
  for (size_t i = 0; i < query.chunks.size(); ++i)
    RoundComponents(residual, i * kChunkSize, query.chunks[i]);
  // The cells are in random order, so those of the first step are a sample.
  thread_local std::vector<SortKey> estimates;
  thread_local std::vector<uint32_t> indexes;
  const size_t step_size = (tile_count_ * kSampleRank / count + 1) * kTileCellCount;
  estimates.resize(step_size);
  indexes.resize(step_size + kSelectionPadding);
  cells.clear();
  keys.clear();
  SortKey min_key = kLowestKey;
  for (size_t first = 0; first < cell_count_; first += step_size) {
    const std::span step_keys =
        std::span(estimates).first(std::min(step_size, cell_count_ - first));
    for (size_t i = 0; i < step_keys.size(); i += kTileCellCount)
      EstimateTile(instruction_set, query, (first + i) / kTileCellCount, &step_keys[i]);
    if (first == 0)
      min_key =
          FindThreshold(instruction_set, step_keys, count * step_keys.size() / cell_count_ + 1, 1);
    for (const uint32_t index : std::span(indexes).first(
             SelectKeys(instruction_set, step_keys, min_key, 0, indexes.data()))) {
      cells.push_back(first + index);
      keys.push_back(step_keys[index]);
    }
  }
}

}  // namespace lockstep::index
