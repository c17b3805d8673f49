#include "tools/generator/generator.h"

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <boost/random/discrete_distribution.hpp>
#include <cmath>

#include "index/types.h"
#include "tools/generator/seeded_rows.h"
#include "tools/generator/trained_generator.h"

namespace lockstep::generator {
namespace {

constexpr uint32_t kCentreCount = 20'000;
constexpr uint32_t kMaxLatentDimension = 48;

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

// Clustered items and queries in a low-rank subspace. Far easier than a trained model.
class EasyGenerator final : public Generator {
 public:
  EasyGenerator(const GeneratorOptions& options, RowKind kind, uint64_t row_count)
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
  if (name == "easy" || name == "two-tower") return Distribution::kEasy;
  if (name == "trained") return Distribution::kTrained;
  if (name == "gaussian") return Distribution::kGaussian;
  return absl::InvalidArgumentError(
      fmt::format("distribution \"{}\" is unknown; expected easy, trained or gaussian", name));
}

std::optional<uint64_t> FindChangedRowSeed(const GeneratorOptions& options, uint64_t row) {
  if (options.change_seed == 0) return std::nullopt;
  for (uint64_t change = options.change_count; change-- > 0;) {
    RandomEngine engine(options.change_seed + change, Stream::kChange, row);
    if (engine.DrawUniform() < options.change_fraction) return engine();
  }
  return std::nullopt;
}

std::span<const std::string_view> ListRowTags(const GeneratorOptions& options, uint64_t row) {
  static constexpr std::array<std::string_view, 4> kNames = {"random-50", "random-10", "random-1",
                                                             "random-0.1"};
  constexpr std::array kFractions = {0.5, 0.1, 0.01, 0.001};
  const double draw = RandomEngine(options.seed, Stream::kTags, row).DrawUniform();
  return std::span(kNames).first(
      std::ranges::count_if(kFractions, [draw](double fraction) { return draw < fraction; }));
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
  if (options.distribution == Distribution::kTrained) {
    return CreateTrainedGenerator(options, kind, row_count);
  }
  return std::make_unique<EasyGenerator>(options, kind, row_count);
}

}  // namespace lockstep::generator
