#include "index/ivf/format/code_scanner.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

namespace lockstep::index {
namespace {

// Two entries fit a byte.
constexpr float kTableCenter = 63;
constexpr float kMaxFactor = 127;
// In cache lines. Memory is the limit of both kernels, and these keep all miss buffers busy.
constexpr size_t kScanPrefetchDistance = 120;
constexpr size_t kRefinePrefetchDistance = 80;

using Bytes = uint8_t __attribute__((ext_vector_type(64)));
using Unsigned = uint32_t __attribute__((ext_vector_type(kLaneCount)));
using Words = uint16_t __attribute__((ext_vector_type(32)));

template <typename Vector>
[[gnu::always_inline]] inline Vector LoadVector(const void* address) {
  Vector vector;
  std::memcpy(&vector, address, sizeof(vector));
  return vector;
}

[[gnu::always_inline]] inline float DecodeHighHalf(uint32_t half) {
  return std::bit_cast<float>(half << 16);
}

[[gnu::always_inline]] inline void PrefetchBytes(const uint8_t* bytes, size_t size_bytes) {
  for (size_t i = 0; i < size_bytes; i += kCacheLineBytes) __builtin_prefetch(bytes + i);
}

size_t CountBlocks(const RowRange& range) {
  return GetBlockCount(range.end_row) - range.first_row / kBlockRowCount;
}

// The operations that compilers do not derive from portable vectors.
struct PortableOperations {
  // Replaces each of `indexes` with that element of its own 16 bytes of `table`.
  static void LookUpBytes(const uint8_t* table, Bytes& indexes) {
    for (int i = 0; i < 64; ++i) indexes[i] = table[i / 16 * 16 + indexes[i]];
  }

  // Adds to each of `sums` the products of four `values`, which are below 16, with their `factors`.
  static void AddProducts(const Bytes& values, const int8_t* factors, Integers& sums) {
    for (int i = 0; i < 64; ++i) sums[i / 4] += values[i] * factors[i];
  }

  // Writes the lanes of `mask` next to each other, and may write all others after them.
  static void StoreLanes(const Integers& lanes, uint32_t mask, void* output) {
    const auto values = __builtin_bit_cast(std::array<int32_t, kLaneCount>, lanes);
    for (auto* next = static_cast<int32_t*>(output); mask != 0; mask &= mask - 1) {
      *next++ = values[std::countr_zero(mask)];
    }
  }
};

struct Avx2Operations : PortableOperations {
  LOCKSTEP_TARGET_AVX2 static void LookUpBytes(const uint8_t* table, Bytes& indexes) {
    auto* const halves = reinterpret_cast<__m256i*>(&indexes);
    for (size_t i = 0; i < 2; ++i) {
      halves[i] = _mm256_shuffle_epi8(
          _mm256_loadu_si256(reinterpret_cast<const __m256i*>(table) + i), halves[i]);
    }
  }

  LOCKSTEP_TARGET_AVX2 static void AddProducts(const Bytes& values, const int8_t* factors,
                                               Integers& sums) {
    auto* const halves = reinterpret_cast<__m256i*>(&sums);
    for (size_t i = 0; i < 2; ++i) {
      const __m256i pairs =
          _mm256_maddubs_epi16(reinterpret_cast<const __m256i*>(&values)[i],
                               _mm256_loadu_si256(reinterpret_cast<const __m256i*>(factors) + i));
      halves[i] = _mm256_add_epi32(halves[i], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
    }
  }
};

struct Avx512Operations {
  LOCKSTEP_TARGET_AVX512 static void LookUpBytes(const uint8_t* table, Bytes& indexes) {
    indexes = __builtin_bit_cast(Bytes, _mm512_shuffle_epi8(_mm512_loadu_si512(table),
                                                            __builtin_bit_cast(__m512i, indexes)));
  }

  LOCKSTEP_TARGET_AVX512 static void AddProducts(const Bytes& values, const int8_t* factors,
                                                 Integers& sums) {
    sums = __builtin_bit_cast(Integers, _mm512_dpbusd_epi32(__builtin_bit_cast(__m512i, sums),
                                                            __builtin_bit_cast(__m512i, values),
                                                            _mm512_loadu_si512(factors)));
  }

  LOCKSTEP_TARGET_AVX512 static void StoreLanes(const Integers& lanes, uint32_t mask,
                                                void* output) {
    const auto values = __builtin_bit_cast(__m512i, lanes);
    // The zeroing form has a false dependency on its destination on AMD processors.
    _mm512_storeu_si512(output, _mm512_mask_compress_epi32(values, mask, values));
  }
};

// Calls `function` with the operations of `instruction_set`, and compiles it for that set.
template <typename Function>
void CallWithOperations(InstructionSet instruction_set, const Function& function) {
  if (instruction_set == InstructionSet::kAvx512) {
    return CallWithAvx512([&] { [[clang::always_inline]] function(Avx512Operations()); });
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return CallWithAvx2([&] { [[clang::always_inline]] function(Avx2Operations()); });
  }
  function(PortableOperations());
}

// The arrays of Candidates, in registers.
struct CandidateWriter {
  explicit CandidateWriter(Candidates& candidates)
      : keys(candidates.keys.data()),
        rows(candidates.rows.data()),
        scales(candidates.scales.data()) {}

  template <typename Operations>
  [[gnu::always_inline]] size_t WriteLanes(size_t index, uint32_t mask, const Integers& key_lanes,
                                           const Integers& row_lanes,
                                           const Integers& scale_lanes) const {
    Operations::StoreLanes(key_lanes, mask, keys + index);
    Operations::StoreLanes(row_lanes, mask, rows + index);
    Operations::StoreLanes(scale_lanes, mask, scales + index);
    return index + std::popcount(mask);
  }

  SortKey* keys;
  uint32_t* rows;
  uint32_t* scales;
};

// Converts between the bits of floats and their SortKey, in either direction.
[[gnu::always_inline]] inline Integers FlipNegativeLanes(const Integers& bits) {
  return bits ^ (bits >> 31 & INT32_MAX);
}

// Returns the sum of the lanes of each of `vectors`, which it overwrites.
[[gnu::always_inline]] inline Integers SumEachVector(std::array<Integers, kLaneCount>& vectors) {
#pragma unroll
  for (size_t count = kLaneCount / 2; count > 0; count /= 2) {
#pragma unroll
    for (size_t i = 0; i < count; ++i) {
      using Pair = int32_t __attribute__((ext_vector_type(2 * kLaneCount)));
      const auto pair = LoadVector<Pair>(&vectors[2 * i]);
      vectors[i] = pair.even + pair.odd;
    }
  }
  return vectors[0];
}

// Returns the sum of each row's table entries.
template <typename Operations>
[[gnu::always_inline]] inline Floats SumEntries(const uint8_t* signs, const uint8_t* tables,
                                                size_t size_bytes) {
  // A word holds an entry of one of the first 8 rows and, in its high byte, one of the last 8.
  Words mixed_sums = 0;
  Words high_sums = 0;
#pragma unroll 4
  for (size_t i = 0; i < size_bytes; i += kCacheLineBytes) {
    const auto bytes = LoadVector<Bytes>(signs + i);
    Bytes low = bytes & 15;
    Bytes high = bytes >> 4;
    Operations::LookUpBytes(tables + 2 * i, low);
    Operations::LookUpBytes(tables + 2 * i + kCacheLineBytes, high);
    const auto entries = __builtin_bit_cast(Words, low + high);
    mixed_sums += entries;
    high_sums += entries >> 8;
  }
  const Words low_sums = mixed_sums - (high_sums << 8);
  const auto low = low_sums.lo + low_sums.hi;
  const auto high = high_sums.lo + high_sums.hi;
  const auto first =
      __builtin_shufflevector(low, high, 0, 1, 2, 3, 4, 5, 6, 7, 16, 17, 18, 19, 20, 21, 22, 23);
  const auto second = __builtin_shufflevector(low, high, 8, 9, 10, 11, 12, 13, 14, 15, 24, 25, 26,
                                              27, 28, 29, 30, 31);
  return __builtin_convertvector(
      __builtin_convertvector(first, Integers) + __builtin_convertvector(second, Integers), Floats);
}

}  // namespace

void Candidates::Reserve(size_t added_count) {
  const size_t size = count + added_count + kLaneCount;
  if (size <= keys.size()) return;
  keys.resize(2 * size);
  rows.resize(2 * size);
  scales.resize(2 * size);
}

void Candidates::SelectRows(InstructionSet instruction_set, SortKey min_key, SortKey end_key,
                            Candidates& output) {
  const size_t input_count = count;
  output.count = 0;
  output.Reserve(input_count);
  CallWithOperations(instruction_set, [=, this, &output]<typename Operations>(Operations) {
    const CandidateWriter input(*this);
    const CandidateWriter writer(output);
    size_t output_count = 0;
    for (size_t i = 0; i < input_count; i += kLaneCount) {
      const auto key_lanes = LoadVector<Integers>(input.keys + i);
      const uint32_t mask = GetLaneBits(key_lanes >= min_key & key_lanes < end_key) &
                            ((1U << std::min(input_count - i, kLaneCount)) - 1);
      output_count = writer.WriteLanes<Operations>(output_count, mask, key_lanes,
                                                   LoadVector<Integers>(input.rows + i),
                                                   LoadVector<Integers>(input.scales + i));
    }
    output.count = output_count;
  });
}

void CodeScanner::StartQuery(Metric metric, std::span<const float> vector, float alpha,
                             float coarse_margin, float fine_margin) {
  dimension_ = vector.size();
  alpha_ = metric == Metric::kL2 ? 1 : alpha;
  coarse_margin_ = coarse_margin * kCoarseError;
  fine_margin_ = fine_margin * kFineError;
  tables_.resize(4 * dimension_);
  factors_.assign((dimension_ + 127) / 128 * 128, 0);
  float max_sum = 1e-30F;
  float max_value = max_sum;
  for (const float value : vector) max_value = std::max(max_value, std::abs(value));
  for (size_t i = 0; i < dimension_; i += 4) {
    max_sum = std::max(max_sum, std::abs(vector[i]) + std::abs(vector[i + 1]) +
                                    std::abs(vector[i + 2]) + std::abs(vector[i + 3]));
  }
  const float query_factor = metric == Metric::kL2 ? 2 : 1;
  table_step_ = query_factor * max_sum / kTableCenter;
  factor_step_ = query_factor * max_value / kMaxFactor * kFineStep;
  CallVectorized(instruction_set_, [&] {
    using Entries = uint8_t __attribute__((ext_vector_type(kLaneCount)));
    const Integers bits = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    for (size_t i = 0; i < dimension_; i += 4) {
      Floats sums = 0;
      for (int j = 0; j < 4; ++j) {
        sums += (bits >> j & 1) != 0 ? Floats(vector[i + j]) : Floats(-vector[i + j]);
      }
      const Integers entries = __builtin_convertvector(
          sums * (kTableCenter / max_sum) + (kTableCenter + 0.5F), Integers);
      const Entries bytes = __builtin_convertvector(entries, Entries);
      std::memcpy(&tables_[i / 32 * 128 + i / 4 % 2 * 64 + i % 32 / 8 * 16], &bytes, sizeof(bytes));
    }
    Integers sums = 0;
    for (size_t i = 0; i < dimension_; i += kLaneCount) {
      const Floats shifted =
          LoadFloats(&vector[i]) * (kMaxFactor / max_value) + (kMaxFactor + 0.5F);
      const Integers factors =
          __builtin_convertvector(shifted, Integers) - static_cast<int>(kMaxFactor);
      sums += factors;
      const Entries bytes = __builtin_convertvector(factors, Entries);
      std::memcpy(&factors_[i / 128 * 128 + i / 16 % 2 * 64 + i / 32 % 4 * 16], &bytes,
                  sizeof(bytes));
    }
    factor_sum_ = static_cast<float>(__builtin_reduce_add(sums));
  });
}

template <typename Operations>
[[gnu::always_inline]] inline void CodeScanner::ScanBlocksWith(size_t dimension,
                                                               std::span<const RowRange> ranges,
                                                               float threshold,
                                                               Candidates& output) const {
  const CandidateWriter writer(output);
  const size_t size_bytes = GetBlockSizeBytes(dimension);
  const uint8_t* const tables = tables_.data();
  const float alpha = alpha_;
  const float step = table_step_;
  const float center = step * kTableCenter * static_cast<float>(dimension) / 4;
  const Integers lanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  auto prefetch_block = [=, next = ranges.begin(), block = tables,
                         left_count = size_t{0}]() mutable {
    if (left_count == 0) {
      if (next == ranges.end()) return;
      block = next->block;
      left_count = CountBlocks(*next++);
    }
    PrefetchBytes(block, size_bytes);
    block += size_bytes;
    --left_count;
  };
  for (size_t i = 0; i < kScanPrefetchDistance * kCacheLineBytes; i += size_bytes) prefetch_block();
  size_t count = output.count;
  for (const RowRange range : ranges) {
    const CellTerms& cell = range.cell;
    const float offset = coarse_margin_ * cell.residual_weight - center;
    const uint8_t* block = range.block;
    for (uint32_t row = range.first_row / kBlockRowCount * kBlockRowCount; row < range.end_row;
         row += kBlockRowCount, block += size_bytes) {
      prefetch_block();
      const Floats sums =
          SumEntries<Operations>(block + sizeof(BlockHeader), tables, 2 * dimension);
      const auto& header = *reinterpret_cast<const BlockHeader*>(block);
      const float bias_step = alpha * DecodeHighHalf(header.bias_step);
      const float weight_step = cell.centroid_product * DecodeHighHalf(header.weight_step);
      // The last term bounds the rounding of the biases and the weights.
      const float base = (cell.offset + alpha * header.min_bias) +
                         cell.centroid_product * header.min_weight +
                         0.5F * (std::abs(bias_step) + std::abs(weight_step));
      const Floats scales = LoadFloats(header.scales.data()) * DecodeHighHalf(header.scale_step);
      const Floats keys = (LoadFloats(header.biases.data()) * bias_step +
                           LoadFloats(header.weights.data()) * weight_step) +
                          (scales * (sums * step + offset) + base);
      const Integers rows = lanes + static_cast<int32_t>(row);
      const Integers is_in_range =
          __builtin_bit_cast(Unsigned, rows) - range.first_row < range.end_row - range.first_row;
      count = writer.WriteLanes<Operations>(
          count, range.row_mask & GetLaneBits(is_in_range & ~(keys < threshold)),
          FlipNegativeLanes(__builtin_bit_cast(Integers, keys)), rows,
          (__builtin_bit_cast(Integers, scales) & ~0xFFFF) |
              __builtin_bit_cast(Integers, scales * cell.residual_weight) >> 16);
    }
  }
  output.count = count;
}

void CodeScanner::ScanBlocks(std::span<const RowRange> ranges, float threshold,
                             Candidates& output) const {
  size_t block_count = 0;
  for (const RowRange& range : ranges) block_count += CountBlocks(range);
  output.Reserve(block_count * kBlockRowCount);
  CallWithOperations(instruction_set_, [&]<typename Operations>(Operations) {
    // A constant lets the tables stay in registers.
    if (dimension_ == 128) return ScanBlocksWith<Operations>(128, ranges, threshold, output);
    ScanBlocksWith<Operations>(dimension_, ranges, threshold, output);
  });
}

template <typename Operations>
[[gnu::always_inline]] inline void CodeScanner::RefineRowsWith(size_t dimension,
                                                               const uint8_t* const* pages,
                                                               const Candidates& candidates,
                                                               float threshold,
                                                               Candidates& output) const {
  const CandidateWriter writer(output);
  const size_t size_bytes = GetFineCodeSizeBytes(dimension);
  // A code of another size may end in one more cache line.
  const size_t prefetched_bytes = size_bytes + (size_bytes % kCacheLineBytes != 0 ? 48 : 0);
  const size_t distance = kRefinePrefetchDistance * kCacheLineBytes / prefetched_bytes + 1;
  const int8_t* const factors = factors_.data();
  const uint32_t* const rows = candidates.rows.data();
  const size_t row_count = candidates.count;
  const auto find_code = [&](size_t index) {
    const uint32_t row = rows[std::min(index, row_count - 1)];
    return pages[row / kPageRowCount] + row % kPageRowCount * size_bytes;
  };
  for (size_t i = 0; i < std::min(distance, row_count); ++i) {
    PrefetchBytes(find_code(i), prefetched_bytes);
  }
  for (size_t first = 0; first < row_count; first += kLaneCount) {
    std::array<Integers, kLaneCount> sums;
#pragma unroll
    for (size_t i = 0; i < kLaneCount; ++i) {
      PrefetchBytes(find_code(first + i + distance), prefetched_bytes);
      const uint8_t* const code = find_code(first + i);
      sums[i] = 0;
      for (size_t j = 0; j < size_bytes; j += kCacheLineBytes) {
        const auto bytes = LoadVector<Bytes>(code + j);
        Operations::AddProducts(bytes & 15, factors + 2 * j, sums[i]);
        Operations::AddProducts(bytes >> 4, factors + 2 * j + kCacheLineBytes, sums[i]);
      }
    }
    const Floats products =
        (__builtin_convertvector(SumEachVector(sums), Floats) - kFineCenter * factor_sum_) *
        factor_step_;
    const auto scales = LoadVector<Integers>(&candidates.scales[first]);
    const Floats keys =
        __builtin_bit_cast(Floats,
                           FlipNegativeLanes(LoadVector<Integers>(&candidates.keys[first]))) +
        products * __builtin_bit_cast(Floats, scales & ~0xFFFF) +
        (fine_margin_ - coarse_margin_) * __builtin_bit_cast(Floats, scales << 16);
    const uint32_t mask = (1U << std::min(row_count - first, kLaneCount)) - 1;
    output.count =
        writer.WriteLanes<Operations>(output.count, mask & ~GetLaneBits(keys < threshold),
                                      FlipNegativeLanes(__builtin_bit_cast(Integers, keys)),
                                      LoadVector<Integers>(rows + first), scales);
  }
}

void CodeScanner::RefineRows(std::span<const uint8_t* const> pages, const Candidates& candidates,
                             float threshold, Candidates& output) const {
  output.Reserve(candidates.count);
  CallWithOperations(instruction_set_, [&]<typename Operations>(Operations) {
    if (dimension_ == 128)
      return RefineRowsWith<Operations>(128, pages.data(), candidates, threshold, output);
    RefineRowsWith<Operations>(dimension_, pages.data(), candidates, threshold, output);
  });
}

}  // namespace lockstep::index
