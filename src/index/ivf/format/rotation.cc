#include "index/ivf/format/rotation.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>

#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"
#include "index/types.h"

namespace lockstep::index {
namespace {

constexpr int kRoundCount = 3;

// `values` has a power of two, and at least 32, elements. `scratch` has as many.
[[gnu::always_inline]] inline void TransformByHadamard(std::span<float> values, float* scratch) {
  const size_t size = values.size();
  float* input = values.data();
  float* output = scratch;
  for (size_t width = 1; width < size; width *= 2) {
    for (size_t i = 0; i < size / 2; i += kLaneCount) {
      const Floats first = LoadFloats(input + 2 * i);
      const Floats second = LoadFloats(input + 2 * i + kLaneCount);
      const Floats even = GetEvenLanes(first, second);
      const Floats odd = GetOddLanes(first, second);
      StoreFloats(even + odd, output + i);
      StoreFloats(even - odd, output + size / 2 + i);
    }
    std::swap(input, output);
  }
  const float factor = 1 / std::sqrt(static_cast<float>(size));
  for (size_t i = 0; i < size; i += kLaneCount) {
    StoreFloats(LoadFloats(input + i) * factor, &values[i]);
  }
}

// The same for one row per lane, and without the normalizing factor. Returns the array, of the two,
// that has the result.
[[gnu::always_inline]] inline Floats* TransformLanes(Floats* input, Floats* output, size_t size) {
  for (size_t width = 1; width < size; width *= 2) {
    for (size_t i = 0; i < size / 2; ++i) {
      const Floats even = input[2 * i];
      const Floats odd = input[2 * i + 1];
      output[i] = even + odd;
      output[size / 2 + i] = even - odd;
    }
    std::swap(input, output);
  }
  return input;
}

}  // namespace

Rotation::Rotation(uint32_t dimension) : rounds_(kRoundCount) {
  // The standard fixes this engine's output, but not that of std::shuffle.
  std::mt19937_64 random(1);
  for (Round& round : rounds_) {
    round.sources.resize(GetRotatedDimension(dimension));
    std::iota(round.sources.begin(), round.sources.end(), 0);
    for (size_t i = 0; i < round.sources.size(); ++i) {
      std::swap(round.sources[i], round.sources[random() % (i + 1)]);
      round.signs.push_back(random() % 2 == 0 ? 1 : -1);
    }
  }
}

void Rotation::RotateVector(std::span<float> values) const {
  CallVectorized(GetInstructionSet(), [&] {
    std::array<float, kMaxDimension> scratch;
    const size_t size = std::bit_floor(values.size());
    for (const Round& round : rounds_) {
      std::ranges::copy(values, scratch.begin());
      for (size_t i = 0; i < values.size(); ++i) {
        values[i] = scratch[round.sources[i]] * round.signs[i];
      }
      TransformByHadamard(values.first(size), scratch.data());
      if (size < values.size()) TransformByHadamard(values.last(size), scratch.data());
    }
  });
}

void Rotation::RotateRows(std::span<float> values) const {
  const size_t dimension = rounds_.front().sources.size();
  const size_t size = std::bit_floor(dimension);
  const float factor = 1 / std::sqrt(static_cast<float>(size));
  thread_local std::vector<Floats> buffer;
  buffer.resize(3 * dimension);
  for (; values.size() >= kLaneCount * dimension; values = values.subspan(kLaneCount * dimension)) {
    CallVectorized(GetInstructionSet(), [&, columns = buffer.data()] {
      Floats* const permuted = columns + dimension;
      Floats* const scratch = permuted + dimension;
      for (size_t i = 0; i < dimension; i += kLaneCount) {
        TransposeSquare(&values[i], dimension, reinterpret_cast<float*>(columns + i), kLaneCount);
      }
      for (const Round& round : rounds_) {
        for (size_t i = 0; i < dimension; ++i)
          permuted[i] = columns[round.sources[i]] * round.signs[i];
        std::copy(permuted + size, permuted + dimension, columns + size);
        const Floats* result = TransformLanes(permuted, scratch, size);
        for (size_t i = 0; i < size; ++i) columns[i] = result[i] * factor;
        if (size == dimension) continue;
        result = TransformLanes(columns + dimension - size, scratch, size);
        for (size_t i = 0; i < size; ++i) columns[dimension - size + i] = result[i] * factor;
      }
      for (size_t i = 0; i < dimension; i += kLaneCount) {
        TransposeSquare(reinterpret_cast<const float*>(columns + i), kLaneCount, &values[i],
                        dimension);
      }
    });
  }
  for (size_t i = 0; i < values.size(); i += dimension) RotateVector(values.subspan(i, dimension));
}

}  // namespace lockstep::index
