#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace lockstep::index {

// The dimension after a Rotation: the next multiple of 32.
constexpr uint32_t GetRotatedDimension(uint32_t dimension) { return (dimension + 31) / 32 * 32; }

// A fixed pseudo-random orthogonal transform. It makes the components of any vector look Gaussian,
// so the error of a row's code is unbiased and of a known size for every query. Stored centroids
// depend on it. Thread-safe.
class Rotation {
 public:
  explicit Rotation(uint32_t dimension);

  // `values` has the rotated dimension, and is zero after the original one.
  void RotateVector(std::span<float> values) const;
  // The same for each row of the row-major `values`, several times faster.
  void RotateRows(std::span<float> values) const;

 private:
  // A signed permutation, which precedes Hadamard transforms of the first and the last components.
  struct Round {
    std::vector<uint16_t> sources;
    std::vector<float> signs;
  };

  std::vector<Round> rounds_;
};

}  // namespace lockstep::index
