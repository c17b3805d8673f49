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
      const Floats even = __builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18,
                                                  20, 22, 24, 26, 28, 30);
      const Floats odd = __builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19,
                                                 21, 23, 25, 27, 29, 31);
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

}  // namespace lockstep::index
