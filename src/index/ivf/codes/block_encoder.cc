#include "index/ivf/codes/block_encoder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "index/ivf/codes/codeword_search.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

constexpr float kMaxByte = 255;
// Limits the scale of a row that the codewords hardly describe.
constexpr float kMinCodeProduct = 0.02F;
// A factor's step is at least this fraction of the terms that it is added to, so that the step also
// bounds the rounding errors of floats.
constexpr float kMinRelativeStep = 2e-5F;
// A block's error is the root mean square of its rows', or this fraction of the largest one.
constexpr float kMaxErrorFraction = 0.8F;
// Limits the corrections of a fine code's last components, in mean squares of a component.
constexpr float kFeedbackDamping = 2;
// Blocks share a header unless that multiplies a step of one of them by more than this.
constexpr float kMaxStepGrowth = 2;
// Nor do they if a weight is this many times the largest scale. In so tight a cell, the steps of
// the bias and the weight are much of a fine estimate's error.
constexpr float kMaxSharedWeightRatio = 1.5F;

using SlotValues = std::array<float, kMaxEncodedRowCount>;
using LaneBytes = uint8_t __attribute__((ext_vector_type(kLaneCount)));

// Reused by all blocks that a thread encodes.
struct EncoderMemory {
  std::vector<float> residuals;
  std::vector<Floats> columns;
  // By group and code: the codeword's square, and its product with the unit center.
  std::vector<float> squares;
  std::vector<float> center_products;
  std::vector<float> rotated_center;
  std::vector<float> feedback_gains;
};

class BlockEncoder {
 public:
  BlockEncoder(const Codebook& codebook, std::span<const float> center, const BlockRows& rows,
               EncoderMemory& memory)
      : codebook_(codebook),
        center_(center),
        rows_(rows),
        memory_(memory),
        dimension_(codebook.layout.dimension),
        row_count_(rows.norms.size()),
        padded_row_count_((row_count_ + kLaneCount - 1) / kLaneCount * kLaneCount) {}

  [[gnu::always_inline]] void EncodeBlocks(uint8_t* blocks, uint8_t* fine_codes) {
    PrepareCenter();
    blocks_ = blocks;
    const size_t block_count = (row_count_ + kBlockSlotCount - 1) / kBlockSlotCount;
    std::memset(blocks, 0, block_count * codebook_.layout.GetBlockSizeBytes());
    for (size_t row = 0; row < row_count_; ++row) {
      const PointSplit split = SplitPoint(&rows_.points[row * dimension_], center_,
                                          inverse_center_norm_, GetResidual(row));
      weights_[row] = rows_.norms[row] * split.center_product;
      residual_norms_[row] = rows_.norms[row] * split.residual_norm;
    }
    std::fill(GetResidual(row_count_), GetResidual(padded_row_count_), 0);
    for (size_t row = 0; row < row_count_; row += kLaneCount) WriteCoarseCodes(row);
    for (size_t row = 0; row < row_count_; ++row) {
      scales_[row] = residual_norms_[row] / std::max(code_residual_products_[row], kMinCodeProduct);
    }
    for (size_t begin = 0, end = 0; begin < row_count_; begin = end) {
      end = FindSharedEnd(begin);
      WriteFactors(begin, end);
      for (size_t row = begin + kBlockSlotCount; row < end; row += kBlockSlotCount) {
        std::memcpy(&GetFactors(row), &GetFactors(begin), offsetof(BlockFactors, scales));
      }
    }
    for (size_t begin = 0; begin < row_count_; begin += kBlockSlotCount) {
      const size_t end = std::min(begin + kBlockSlotCount, padded_row_count_);
      codebook_.fine_rotation.RotateRows({GetResidual(begin), GetResidual(end)});
      for (size_t row = begin; row < end; row += kLaneCount) WriteFineCodes(row, fine_codes);
      GetFactors(begin).fine_error = ComputeBlockError(begin, std::min(end, row_count_));
    }
  }

 private:
  BlockFactors& GetFactors(size_t row) const {
    return *reinterpret_cast<BlockFactors*>(blocks_ + row / kBlockSlotCount *
                                                          codebook_.layout.GetBlockSizeBytes());
  }
  float* GetResidual(size_t row) const { return memory_.residuals.data() + row * dimension_; }

  [[gnu::always_inline]] void PrepareCenter() {
    inverse_center_norm_ = ComputeInverseNorm(center_);
    std::vector<float>& center = memory_.rotated_center;
    for (size_t i = 0; i < dimension_; ++i) center[i] = center_[i] * inverse_center_norm_;
    for (uint32_t group = 0; group < codebook_.layout.group_count; ++group) {
      StoreFloats(SquareCodewords(codebook_, group), &memory_.squares[group * kCodewordCount]);
      StoreFloats(MultiplyCodewords(codebook_, group, center.data()),
                  &memory_.center_products[group * kCodewordCount]);
    }
    codebook_.fine_rotation.RotateVector(center);
    // The remaining components share the correction of an error along the center. The initial value
    // limits the corrections of the last ones.
    float remaining_square = kFeedbackDamping / static_cast<float>(dimension_);
    for (size_t i = dimension_; i-- > 0;) {
      remaining_square += center[i] * center[i];
      memory_.feedback_gains[i] = center[i] / remaining_square;
    }
  }

  [[gnu::always_inline]] void WriteCoarseCodes(size_t first_row) {
    uint8_t* const lines =
        reinterpret_cast<uint8_t*>(&GetFactors(first_row) + 1) + first_row % kBlockSlotCount;
    TransposeRows(GetResidual(first_row), dimension_, memory_.columns.data());
    Floats gains = 0;
    Floats squares = 0;
    Floats center_products = 0;
    Integers packed_codes = 0;
    for (uint32_t group = 0; group < codebook_.layout.group_count; ++group) {
      const float* const group_squares = &memory_.squares[group * kCodewordCount];
      const float* const group_products = &memory_.center_products[group * kCodewordCount];
      const Integers codes =
          FindCodewords(codebook_, group, group_squares, memory_.columns.data(), gains);
      squares += LookUpLanes(group_squares, codes);
      center_products += LookUpLanes(group_products, codes);
      packed_codes = packed_codes >> 4 | codes << 4;
      if (group % 2 == 0) continue;
      const LaneBytes bytes = __builtin_convertvector(packed_codes, LaneBytes);
      std::memcpy(lines + group / 2 * kBlockSlotCount, &bytes, sizeof(bytes));
    }
    StoreFloats(gains + 0.5F * squares, &code_residual_products_[first_row]);
    StoreFloats(squares, &code_squares_[first_row]);
    StoreFloats(center_products, &code_center_products_[first_row]);
  }

  [[gnu::always_inline]] static Floats LookUpLanes(const float* table, const Integers& indexes) {
    Floats values;
    for (size_t lane = 0; lane < kLaneCount; ++lane) values[lane] = table[indexes[lane]];
    return values;
  }

  // Returns the end of the rows whose blocks share the header of the block at row `begin`.
  [[gnu::always_inline]] size_t FindSharedEnd(size_t begin) const {
    // The scale, whose minimum is 0, the bias and the weight.
    using Factors = float __attribute__((ext_vector_type(3)));
    constexpr float kInfinity = std::numeric_limits<float>::infinity();
    Factors minimums = kInfinity;
    Factors maximums = -kInfinity;
    Factors min_spans = kInfinity;
    for (size_t first = begin; first < row_count_; first += kBlockSlotCount) {
      Factors block_minimums = {0, kInfinity, kInfinity};
      Factors block_maximums = -kInfinity;
      for (size_t row = first; row < std::min(first + kBlockSlotCount, row_count_); ++row) {
        const Factors factors = {scales_[row], rows_.biases[row], weights_[row]};
        block_minimums = factors < block_minimums ? factors : block_minimums;
        block_maximums = factors > block_maximums ? factors : block_maximums;
      }
      minimums = __builtin_elementwise_min(minimums, block_minimums);
      maximums = __builtin_elementwise_max(maximums, block_maximums);
      min_spans = __builtin_elementwise_min(min_spans, block_maximums - block_minimums);
      const bool is_tight = maximums[2] > kMaxSharedWeightRatio * maximums[0];
      const bool has_grown =
          __builtin_reduce_or(maximums - minimums > kMaxStepGrowth * min_spans) != 0;
      if (first > begin && (is_tight || has_grown)) return first;
    }
    return row_count_;
  }

  // Writes the header of the first block, and the bytes of all rows.
  [[gnu::always_inline]] void WriteFactors(size_t begin, size_t end) {
    BlockFactors& factors = GetFactors(begin);
    const size_t count = end - begin;
    float max_scale = kMinCodeDivisor;
    for (size_t row = begin; row < end; ++row) {
      max_scale = std::max({max_scale, scales_[row], std::abs(weights_[row]) * kMinRelativeStep});
    }
    size_t scale_sum = 0;
    factors.scale_step = max_scale / kMaxByte;
    for (size_t row = begin; row < end; ++row) {
      // Upwards, so that t stays within the range of the fine code.
      const float multiple = ClampByte(std::ceil(scales_[row] / factors.scale_step));
      scale_sum += GetFactors(row).scales[row % kBlockSlotCount] = static_cast<uint8_t>(multiple);
      const float scale = multiple * factors.scale_step;
      const float length = multiple > 0 ? residual_norms_[row] / scale : 0;
      residual_norms_[row] = length;
      weights_[row] -= scale * code_center_products_[row];
      squared_errors_[row] = length * (length - 2 * code_residual_products_[row]) +
                             code_squares_[row] -
                             code_center_products_[row] * code_center_products_[row];
    }
    factors.mean_bytes[0] = std::max<size_t>((scale_sum + count / 2) / count, 1);
    factors.coarse_error = ComputeBlockError(begin, end);
    RoundTerms(begin, rows_.biases.subspan(begin, count), 0, factors.min_bias, factors.bias_step);
    RoundTerms(begin, std::span(weights_).subspan(begin, count), 1, factors.min_weight,
               factors.weight_step);
  }

  // NaN becomes 0.
  static float ClampByte(float value) { return value > 0 ? std::min(value, kMaxByte) : 0; }

  [[gnu::always_inline]] void RoundTerms(size_t begin, std::span<const float> values, size_t term,
                                         float& minimum, float& step) {
    minimum = std::ranges::min(values);
    step = std::max({(std::ranges::max(values) - minimum) / kMaxByte,
                     std::abs(minimum) * kMinRelativeStep, kMinCodeDivisor});
    size_t sum = 0;
    for (uint32_t row = 0; row < values.size(); ++row) {
      sum += GetFactors(begin + row).terms[GetTermIndex(row % kBlockSlotCount)][term] =
          static_cast<uint8_t>(ClampByte((values[row] - minimum) / step + 0.5F));
    }
    GetFactors(begin).mean_bytes[1 + term] = (sum + values.size() / 2) / values.size();
  }

  // Summarizes `squared_errors_` over the rows that have a residual.
  [[gnu::always_inline]] float ComputeBlockError(size_t begin, size_t end) const {
    float sum = 0;
    float maximum = 0;
    float count = kMinCodeDivisor;
    for (size_t row = begin; row < end; ++row) {
      if (GetFactors(row).scales[row % kBlockSlotCount] == 0) continue;
      sum += squared_errors_[row];
      maximum = std::max(maximum, squared_errors_[row]);
      ++count;
    }
    return std::sqrt(std::max(maximum * kMaxErrorFraction * kMaxErrorFraction, sum / count));
  }

  // Each component's rounding compensates for the earlier ones' errors along the center and along
  // the residual, because a query that has the row as a hit is long in both directions.
  [[gnu::always_inline]] void WriteFineCodes(size_t first_row, uint8_t* fine_codes) {
    Floats* const columns = memory_.columns.data();
    TransposeRows(GetResidual(first_row), dimension_, columns);
    const Floats lengths = LoadFloats(&residual_norms_[first_row]) / codebook_.fine_step;
    const Floats center_multiples =
        LoadFloats(&code_center_products_[first_row]) / codebook_.fine_step;
    const float* const center = memory_.rotated_center.data();
    const float* const feedback_gains = memory_.feedback_gains.data();
    Floats center_errors = 0;
    Floats residual_errors = 0;
    Floats remaining_squares = 1 + kFeedbackDamping / static_cast<float>(dimension_);
    Floats squared_errors = 0;
    for (size_t i = 0; i < dimension_; ++i) {
      const Floats residual = columns[i];
      const Floats values = residual * lengths + center_multiples * center[i];
      const Floats targets =
          values + (kFineCodeCenter + 0.5F) -
          (center_errors * feedback_gains[i] + residual_errors * (residual / remaining_squares));
      const Integers levels = __builtin_convertvector(ClampLanes(targets, 0, 15), Integers);
      const Floats errors = __builtin_convertvector(levels, Floats) - (values + kFineCodeCenter);
      center_errors += errors * center[i];
      residual_errors += errors * residual;
      remaining_squares -= residual * residual;
      squared_errors += errors * errors;
      columns[i] = __builtin_bit_cast(Floats, levels);
    }
    StoreFloats(squared_errors * (codebook_.fine_step * codebook_.fine_step),
                &squared_errors_[first_row]);
    const size_t code_size = codebook_.layout.GetFineCodeSizeBytes();
    const size_t lane_count = std::min(kLaneCount, row_count_ - first_row);
    for (size_t byte = 0; byte < code_size; byte += sizeof(uint32_t)) {
      Integers words = 0;
      for (size_t i = 0; i < sizeof(uint32_t); ++i) {
        words |= (__builtin_bit_cast(Integers, columns[byte + i]) |
                  __builtin_bit_cast(Integers, columns[code_size + byte + i]) << 4)
                 << static_cast<int>(8 * i);
      }
      const auto lane_words = __builtin_bit_cast(std::array<uint32_t, kLaneCount>, words);
      for (size_t lane = 0; lane < lane_count; ++lane) {
        std::memcpy(fine_codes + (first_row + lane) * code_size + byte, &lane_words[lane],
                    sizeof(uint32_t));
      }
    }
  }

  const Codebook& codebook_;
  const std::span<const float> center_;
  const BlockRows rows_;
  EncoderMemory& memory_;
  const size_t dimension_;
  const size_t row_count_;
  const size_t padded_row_count_;
  float inverse_center_norm_ = 0;
  uint8_t* blocks_ = nullptr;
  SlotValues scales_ = {};
  SlotValues weights_ = {};
  // Of x, and after WriteFactors of t.
  SlotValues residual_norms_ = {};
  // Of the coarse code of the unit residual.
  SlotValues code_squares_ = {};
  SlotValues code_residual_products_ = {};
  SlotValues code_center_products_ = {};
  // Of the code that was written last.
  SlotValues squared_errors_ = {};
};

}  // namespace

void EncodeCodeBlock(const Codebook& codebook, std::span<const float> center, const BlockRows& rows,
                     uint8_t* block, uint8_t* fine_codes) {
  thread_local EncoderMemory memory;
  const auto [dimension, group_count] = codebook.layout;
  memory.residuals.resize(
      std::max(memory.residuals.size(), (rows.norms.size() + kLaneCount) * dimension));
  memory.columns.resize(dimension);
  memory.squares.resize(size_t{kCodewordCount} * group_count);
  memory.center_products.resize(memory.squares.size());
  memory.rotated_center.resize(dimension);
  memory.feedback_gains.resize(dimension);
  BlockEncoder encoder(codebook, center, rows, memory);
  CallVectorized(GetInstructionSet(), [&] { encoder.EncodeBlocks(block, fine_codes); });
}

}  // namespace lockstep::index
