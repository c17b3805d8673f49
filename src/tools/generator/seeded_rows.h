// What the distributions share: a random stream for each row, and the basis of a space.

#pragma once

#include <Eigen/Core>
#include <boost/random/normal_distribution.hpp>
#include <limits>

#include "tools/generator/generator.h"
#include "version/id_hash.h"

namespace lockstep::generator {

// Independent random streams of one seed, after those of RowKind.
enum class Stream : uint8_t { kModel = 16, kBasis, kChange, kTags };

// SplitMix64. Unlike the standard engines, it is cheap enough to seed for every row. Boost's
// distributions are used because their output is the same with every standard library.
class RandomEngine {
 public:
  using result_type = uint64_t;

  template <typename StreamName>
  RandomEngine(uint64_t seed, StreamName stream, uint64_t row = 0)
      : state_(version::HashId(
            version::HashId(version::HashId(seed) + static_cast<uint64_t>(stream)) + row)) {}

  // NOLINTBEGIN(readability-identifier-naming): required of a random bit generator.
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  // NOLINTEND(readability-identifier-naming)
  uint64_t operator()() { return version::HashId(state_ += version::kSplitMixIncrement); }

  float DrawNormal() { return boost::random::normal_distribution<float>()(*this); }
  double DrawUniform() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  Eigen::MatrixXf DrawNormalMatrix(Eigen::Index row_count, Eigen::Index column_count) {
    Eigen::MatrixXf matrix(row_count, column_count);
    for (float& value : matrix.reshaped()) value = DrawNormal();
    return matrix;
  }

 private:
  uint64_t state_;
};

class Generator : public builder::RowSource {
 public:
  Generator(const GeneratorOptions& options, RowKind kind, uint64_t row_count)
      : options_(options), kind_(kind), row_count_(row_count) {}

  uint64_t GetRowCount() const final { return row_count_; }
  uint32_t GetDimension() const final { return options_.dimension; }

  absl::Status ReadRows(uint64_t first_row, std::span<float> output) const final {
    for (uint64_t row = first_row; !output.empty(); ++row) {
      RandomEngine engine(GetRowSeed(row), kind_, row);
      DrawRow(engine, output.first(options_.dimension));
      output = output.subspan(options_.dimension);
    }
    return absl::OkStatus();
  }

 private:
  virtual void DrawRow(RandomEngine& engine, std::span<float> output) const = 0;

  uint64_t GetRowSeed(uint64_t row) const {
    if (kind_ != RowKind::kItem) return options_.seed;
    return FindChangedRowSeed(options_, row).value_or(options_.seed);
  }

  GeneratorOptions options_;
  RowKind kind_;
  uint64_t row_count_;
};

// Gram-Schmidt on Gaussian columns gives a uniformly distributed basis.
inline Eigen::MatrixXf DrawOrthonormalBasis(RandomEngine engine, uint32_t row_count,
                                            uint32_t column_count) {
  Eigen::MatrixXd basis = engine.DrawNormalMatrix(row_count, column_count).cast<double>();
  for (uint32_t column = 0; column < column_count; ++column) {
    for (uint32_t earlier = 0; earlier < column; ++earlier) {
      basis.col(column) -= basis.col(earlier).dot(basis.col(column)) * basis.col(earlier);
    }
    basis.col(column).normalize();
  }
  return basis.cast<float>();
}

}  // namespace lockstep::generator
