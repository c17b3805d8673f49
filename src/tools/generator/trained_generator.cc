// The model follows what training learns from scripts/benchmarks/train_marketplace.py. Users browse
// the catalog in three sort orders, so an item's vector is a sum of three smooth functions of its
// positions in them, plus noise. A user's vector is a mixture of one to four such items. The
// constants are fitted to models of 1.5M, 6M and 45M items; see journal/trained-generator.md.

#include "tools/generator/trained_generator.h"

#include <array>
#include <cmath>
#include <numbers>

#include "tools/generator/seeded_rows.h"

namespace lockstep::generator {
namespace {

// A larger output dimension embeds these components, which keeps the cost of a row linear in it.
constexpr uint32_t kMaxRank = 128;

// A random curve in one sort order: Gaussian knots, evenly spaced and interpolated.
struct CurveShape {
  uint32_t sort_order;
  uint32_t knot_count;
  float variance;
};
constexpr size_t kSortOrderCount = 3;
constexpr std::array<CurveShape, 7> kCurveShapes = {{{0, 20, 0.2F},
                                                     {0, 90, 0.11F},
                                                     {0, 4000, 0.08F},
                                                     {1, 90, 0.08F},
                                                     {1, 4000, 0.05F},
                                                     {2, 90, 0.07F},
                                                     {2, 4000, 0.05F}}};

// A row is a mean of size `bias` along the first axis, plus a centered part of size `norm`.
struct RowStatistics {
  float bias;
  float bias_deviation;
  float norm;
  float log_norm_deviation;
  float noise_variance;
};
constexpr RowStatistics kItemStatistics = {2.19F, 0.37F, 3.68F, 0.03F, 0.56F};
constexpr RowStatistics kQueryStatistics = {-1.71F, 0.16F, 3.24F, 0.1F, 0.2F};
constexpr uint32_t kMaxInterestCount = 4;
// The share of the variance of an item's bias that follows its position, and so its direction.
constexpr float kPositionalBiasShare = 0.7F;
constexpr float kCurveVariance = [] {
  float sum = 0;
  for (const CurveShape& shape : kCurveShapes) sum += shape.variance;
  return sum;
}();

class TrainedGenerator final : public Generator {
 public:
  TrainedGenerator(const GeneratorOptions& options, RowKind kind, uint64_t row_count)
      : Generator(options, kind, row_count),
        is_item_(kind == RowKind::kItem),
        basis_(DrawOrthonormalBasis({options.space_seed, Stream::kBasis}, options.dimension,
                                    std::min(kMaxRank, options.dimension))),
        scales_(basis_.cols()) {
    RandomEngine engine(options.seed, Stream::kModel);
    for (const CurveShape& shape : kCurveShapes) {
      const Eigen::MatrixXf knots = engine.DrawNormalMatrix(scales_.size(), shape.knot_count + 1);
      const Eigen::VectorXf mean = knots.rowwise().mean();
      curves_.emplace_back(std::sqrt(shape.variance) * (knots.colwise() - mean));
    }
    for (Eigen::Index axis = 0; axis < scales_.size(); ++axis) {
      const float position = static_cast<float>(axis) / static_cast<float>(scales_.size());
      scales_[axis] = std::sqrt(1 - 0.8F * position + 0.5F * std::exp(-20 * position));
    }
  }

 private:
  using Latent = Eigen::Matrix<float, Eigen::Dynamic, 1, 0, kMaxRank>;

  // Has unit variance. For items it is uniform: with a normal tail, the hits of a large catalog
  // would be its few rows of extreme bias or norm, which an index finds without a search.
  float DrawDeviate(RandomEngine& engine) const {
    if (!is_item_) return engine.DrawNormal();
    return std::numbers::sqrt3_v<float> * static_cast<float>(2 * engine.DrawUniform() - 1);
  }

  // Adds `weight` times the noise-free part of a random item.
  void AddItem(RandomEngine& engine, float weight, Latent& latent) const {
    std::array<double, kSortOrderCount> positions{};
    for (double& position : positions) position = engine.DrawUniform();
    for (size_t curve = 0; curve < curves_.size(); ++curve) {
      const CurveShape& shape = kCurveShapes[curve];
      const double offset = positions[shape.sort_order] * shape.knot_count;
      const auto knot = static_cast<Eigen::Index>(offset);
      // The squares of the two weights sum to 1, so the variance is the same all along the curve.
      const auto fraction = static_cast<float>(offset - static_cast<double>(knot));
      const float scale = weight / std::hypot(fraction, 1 - fraction);
      latent += scale * (1 - fraction) * curves_[curve].col(knot) +
                scale * fraction * curves_[curve].col(knot + 1);
    }
  }

  void DrawRow(RandomEngine& engine, std::span<float> output) const override {
    const RowStatistics& statistics = is_item_ ? kItemStatistics : kQueryStatistics;
    Latent latent = Latent::Zero(scales_.size());
    const uint32_t item_count = is_item_ ? 1 : 1 + engine() % kMaxInterestCount;
    for (uint32_t item = 0; item < item_count; ++item) {
      // As in the simulated traffic, the first interest is the strongest.
      const double share = (std::sqrt(item + 1) - std::sqrt(item)) / std::sqrt(item_count);
      AddItem(engine, static_cast<float>(share), latent);
    }
    const float bias_deviate = is_item_
                                   ? std::sqrt(kPositionalBiasShare / kCurveVariance) * latent[0] +
                                         std::sqrt(1 - kPositionalBiasShare) * DrawDeviate(engine)
                                   : DrawDeviate(engine);
    for (float& value : latent) value += std::sqrt(statistics.noise_variance) * engine.DrawNormal();
    latent = latent.cwiseProduct(scales_).normalized();
    latent *= statistics.norm * std::exp(statistics.log_norm_deviation * DrawDeviate(engine));
    latent[0] = statistics.bias + statistics.bias_deviation * bias_deviate;
    Eigen::Map<Eigen::VectorXf>(output.data(), std::ssize(output)).noalias() = basis_ * latent;
  }

  bool is_item_;
  Eigen::MatrixXf basis_;
  // The standard deviation of each component, up to a common factor.
  Eigen::VectorXf scales_;
  // One column per knot.
  std::vector<Eigen::MatrixXf> curves_;
};

}  // namespace

std::unique_ptr<builder::RowSource> CreateTrainedGenerator(const GeneratorOptions& options,
                                                           RowKind kind, uint64_t row_count) {
  return std::make_unique<TrainedGenerator>(options, kind, row_count);
}

}  // namespace lockstep::generator
