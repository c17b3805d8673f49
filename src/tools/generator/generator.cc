#include "tools/generator/generator.h"

#include <Eigen/Core>
#include <algorithm>
#include <boost/random/discrete_distribution.hpp>
#include <boost/random/normal_distribution.hpp>
#include <cmath>
#include <limits>

#include "index/types.h"
#include "manifest/id_hash.h"

namespace lockstep::generator {
namespace {

constexpr uint32_t kCentreCount = 20'000;
constexpr uint32_t kMaxLatentDimension = 48;

// Independent random streams of one seed, after those of RowKind.
enum class Stream : uint8_t { kModel = 16, kBasis, kChange };

// SplitMix64. Unlike the standard engines, it is cheap enough to seed for every row. Boost's
// distributions are used because their output is the same with every standard library.
class RandomEngine {
 public:
  using result_type = uint64_t;

  template <typename StreamName>
  RandomEngine(uint64_t seed, StreamName stream, uint64_t row = 0)
      : state_(manifest::HashId(
            manifest::HashId(manifest::HashId(seed) + static_cast<uint64_t>(stream)) + row)) {}

  // NOLINTBEGIN(readability-identifier-naming): required of a random bit generator.
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  // NOLINTEND(readability-identifier-naming)
  uint64_t operator()() { return manifest::HashId(state_ += manifest::kSplitMixIncrement); }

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
    if (kind_ != RowKind::kItem || options_.change_seed == 0) return options_.seed;
    RandomEngine engine(options_.change_seed, Stream::kChange, row);
    return engine.DrawUniform() < options_.change_fraction ? engine() : options_.seed;
  }

  GeneratorOptions options_;
  RowKind kind_;
  uint64_t row_count_;
};

// The space is a signed permutation of the dimensions: orthonormal, and linear in time.
class GaussianGenerator final : public Generator {
 public:
  GaussianGenerator(const GeneratorOptions& options, RowKind kind, uint64_t row_count)
      : Generator(options, kind, row_count) {
    RandomEngine engine(options.space_seed, Stream::kBasis);
    for (uint32_t column = 0; column < options.dimension; ++column) {
      axes_.push_back({column, engine() % 2 == 0 ? 1.0F : -1.0F});
      std::swap(axes_.back(), axes_[engine() % axes_.size()]);
    }
  }

 private:
  struct Axis {
    uint32_t column;
    float sign;
  };

  void DrawRow(RandomEngine& engine, std::span<float> output) const override {
    for (const Axis& axis : axes_) output[axis.column] = axis.sign * engine.DrawNormal();
  }

  std::vector<Axis> axes_;
};

// Gram-Schmidt on Gaussian columns gives a uniformly distributed basis.
Eigen::MatrixXf DrawOrthonormalBasis(RandomEngine engine, uint32_t row_count,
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

// Clustered items and queries in a low-rank subspace, like the output of a two-tower model.
class TwoTowerGenerator final : public Generator {
 public:
  TwoTowerGenerator(const GeneratorOptions& options, RowKind kind, uint64_t row_count)
      : Generator(options, kind, row_count),
        is_item_(kind == RowKind::kItem),
        centre_distribution_(kCentreCount, 0.5, kCentreCount + 0.5,
                             [](double rank) { return std::pow(rank, -0.7); }) {
    const uint32_t latent_dimension = std::min(kMaxLatentDimension, options.dimension);
    basis_ = DrawOrthonormalBasis({options.space_seed, Stream::kBasis}, options.dimension,
                                  latent_dimension);
    RandomEngine engine(options.seed, Stream::kModel);
    centres_ = engine.DrawNormalMatrix(latent_dimension, kCentreCount);
    for (uint32_t column = 0; column < latent_dimension; ++column) {
      const float decay = std::pow(static_cast<float>(column + 1), -0.25F);
      scales_.push_back(is_item_ ? decay : decay * std::exp(0.3F * engine.DrawNormal()));
      offsets_.push_back(is_item_ ? 0 : decay * 0.3F * engine.DrawNormal());
    }
  }

 private:
  void DrawRow(RandomEngine& engine, std::span<float> output) const override {
    const auto centre = centres_.col(centre_distribution_(engine));
    Eigen::Matrix<float, Eigen::Dynamic, 1, 0, kMaxLatentDimension> latent(centre.size());
    for (Eigen::Index column = 0; column < latent.size(); ++column) {
      latent[column] =
          (centre[column] + 0.5F * engine.DrawNormal()) * scales_[column] + offsets_[column];
    }
    latent.normalize();
    const float norm = is_item_ ? std::exp(0.1F * engine.DrawNormal()) : 1;
    Eigen::Map<Eigen::VectorXf>(output.data(), std::ssize(output)).noalias() = basis_ * latent;
    for (float& value : output) value = (value + 0.02F * engine.DrawNormal()) * norm;
  }

  bool is_item_;
  boost::random::discrete_distribution<int> centre_distribution_;
  Eigen::MatrixXf basis_;
  Eigen::MatrixXf centres_;
  std::vector<float> scales_;
  std::vector<float> offsets_;
};

}  // namespace

absl::StatusOr<Distribution> ParseDistribution(std::string_view name) {
  if (name == "two-tower") return Distribution::kTwoTower;
  if (name == "gaussian") return Distribution::kGaussian;
  return absl::InvalidArgumentError(
      fmt::format("distribution \"{}\" is unknown; expected two-tower or gaussian", name));
}

absl::StatusOr<std::unique_ptr<builder::RowSource>> CreateGenerator(const GeneratorOptions& options,
                                                                    RowKind kind,
                                                                    uint64_t row_count) {
  if (options.dimension < 1 || options.dimension > index::kMaxDimension) {
    return absl::InvalidArgumentError(
        fmt::format("dimension is {}, expected 1 to {}", options.dimension, index::kMaxDimension));
  }
  if (options.distribution == Distribution::kGaussian) {
    return std::make_unique<GaussianGenerator>(options, kind, row_count);
  }
  return std::make_unique<TwoTowerGenerator>(options, kind, row_count);
}

}  // namespace lockstep::generator
