#include "index/ivf/codes/codebook.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <random>

#include "index/binary_format.h"
#include "index/ivf/codes/codeword_search.h"
#include "index/kernels/instruction_set.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kMeanGroupAxisCount = 4;
constexpr uint32_t kMaxGroupAxisCount = 32;
constexpr uint32_t kMinGroupCount = 16;
constexpr int kIterationCount = 16;
// Limits the time and the memory of training in high dimensions.
constexpr size_t kMaxSampleValueCount = size_t{1} << 23;
// Random residuals join the sample, so that the codewords span the axes that the sample leaves out.
constexpr size_t kRandomRowCount = 128;
// Above the best step of 16 levels for a normal variable, 0.335, because the norm of t varies.
constexpr double kFineStepPerDeviation = 0.375;

// Unit residuals in tiles of kLaneCount rows, each with one column per axis.
struct ResidualSample {
  const Floats* GetTile(size_t tile) const { return &columns[tile * dimension]; }

  size_t dimension = 0;
  size_t tile_count = 0;
  // The first tiles, whose statistics describe the catalog.
  size_t measured_tile_count = 0;
  std::vector<Floats> columns;
};

ResidualSample PrepareResiduals(MatrixView points, MatrixView centers) {
  const size_t dimension = points.dimension;
  const size_t row_count = std::min(points.GetRowCount(), kMaxSampleValueCount / dimension);
  std::vector<float> rows((row_count + kRandomRowCount) * dimension);
  size_t residual_count = 0;
  const auto append_residual = [&](const float* point, std::span<const float> center) {
    float* const residual = &rows[residual_count * dimension];
    const PointSplit split = SplitPoint(point, center, ComputeInverseNorm(center), residual);
    residual_count += split.residual_norm > 0;
  };
  for (size_t i = 0; i < row_count; ++i) {
    const size_t row = i * points.GetRowCount() / row_count;
    append_residual(points.GetRow(row).data(), centers.GetRow(row));
  }
  const size_t real_count = residual_count;
  // The standard fixes this engine's output, but not that of a distribution.
  std::mt19937 random(1);
  std::vector<float> point(dimension);
  const std::vector<float> origin(dimension);
  for (size_t i = 0; i < kRandomRowCount; ++i) {
    for (float& value : point) value = static_cast<float>(std::popcount(random())) - 16;
    append_residual(point.data(), origin);
  }
  ResidualSample sample = {.dimension = dimension, .tile_count = residual_count / kLaneCount};
  sample.measured_tile_count =
      real_count < kRandomRowCount ? sample.tile_count : real_count / kLaneCount;
  sample.columns.resize(sample.tile_count * dimension);
  for (size_t i = 0; i < sample.columns.size(); i += dimension) {
    TransposeRows(&rows[i * kLaneCount], dimension, &sample.columns[i]);
  }
  return sample;
}

// Returns the starts of the groups of consecutive axes with the least total error, and the end.
std::vector<uint32_t> SplitAxes(std::span<const float> variances, uint32_t group_count) {
  // A fit to the relative error of kCodewordCount codewords on normal variables.
  std::array<float, kMaxGroupAxisCount + 1> relative_errors = {};
  for (uint32_t size = 1; size <= kMaxGroupAxisCount; ++size) {
    relative_errors[size] = std::exp(-4.4F / static_cast<float>(size));
  }
  const size_t end_count = variances.size() + 1;
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  // By end axis: the least error of the groups so far, and the size of the last one.
  std::vector<float> errors(end_count, kInfinity);
  std::vector<uint8_t> sizes(group_count * end_count);
  errors[0] = 0;
  for (size_t group = 0; group < group_count; ++group) {
    for (size_t end = end_count; end-- > 0;) {
      errors[end] = kInfinity;
      float variance = 0;
      for (size_t size = 1; size <= std::min<size_t>(kMaxGroupAxisCount, end); ++size) {
        variance += variances[end - size];
        const float error = errors[end - size] + variance * relative_errors[size];
        if (error >= errors[end]) continue;
        errors[end] = error;
        sizes[group * end_count + end] = size;
      }
    }
  }
  std::vector<uint32_t> starts(group_count + 1, variances.size());
  for (size_t group = group_count; group-- > 0;) {
    starts[group] = starts[group + 1] - sizes[group * end_count + starts[group + 1]];
  }
  return starts;
}

// Calls `visit` with the code, the tile and the lane of each row of the first `tile_count` tiles.
template <typename Visitor>
void VisitCodes(const ResidualSample& sample, size_t tile_count, const Codebook& codebook,
                uint32_t group, const Visitor& visit) {
  std::array<float, kCodewordCount> squares;
  StoreFloats(SquareCodewords(codebook, group), squares.data());
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t tile = 0; tile < tile_count; ++tile) {
      Floats gains = 0;
      const Floats* const columns = sample.GetTile(tile);
      const Integers codes = FindCodewords(codebook, group, squares.data(), columns, gains);
      for (size_t lane = 0; lane < kLaneCount; ++lane) visit(codes[lane], columns, lane);
    }
  });
}

// Runs k-means, and sets the `variances` of the group's axes, and `error_shares` to their errors.
void TrainGroup(const ResidualSample& sample, uint32_t group, Codebook& codebook) {
  const size_t begin_axis = codebook.group_starts[group];
  const size_t axis_count = codebook.group_starts[group + 1] - begin_axis;
  const auto codewords = std::span(codebook.codewords).subspan(begin_axis, axis_count);
  std::mt19937 random(group);
  std::array<float, kCodewordCount> counts = {};
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    for (size_t code = 0; code < kCodewordCount; ++code) {
      if (counts[code] > 0) continue;
      const Floats* const columns = sample.GetTile(random() % sample.tile_count) + begin_axis;
      for (size_t i = 0; i < axis_count; ++i) codewords[i][code] = columns[i][code];
    }
    counts.fill(0);
    float sums[kCodewordCount][kMaxGroupAxisCount] = {};
    VisitCodes(sample, sample.tile_count, codebook, group,
               [&](int code, const Floats* columns, size_t lane) {
                 ++counts[code];
                 for (size_t i = 0; i < axis_count; ++i) {
                   sums[code][i] += columns[begin_axis + i][lane];
                 }
               });
    for (size_t code = 0; code < kCodewordCount; ++code) {
      for (size_t i = 0; counts[code] > 0 && i < axis_count; ++i) {
        codewords[i][code] = sums[code][i] / counts[code];
      }
    }
  }
  std::array<double, kMaxGroupAxisCount> squares = {};
  std::array<double, kMaxGroupAxisCount> squared_errors = {};
  VisitCodes(sample, sample.measured_tile_count, codebook, group,
             [&](int code, const Floats* columns, size_t lane) {
               for (size_t i = 0; i < axis_count; ++i) {
                 const float error = columns[begin_axis + i][lane] - codewords[i][code];
                 squares[i] += codewords[i][code] * codewords[i][code];
                 squared_errors[i] += error * error;
               }
             });
  const auto row_count = static_cast<double>(sample.measured_tile_count * kLaneCount);
  for (size_t i = 0; i < axis_count; ++i) {
    codebook.variances[begin_axis + i] = static_cast<float>(squares[i] / row_count);
    codebook.error_shares[begin_axis + i] = static_cast<float>(squared_errors[i] / row_count);
  }
}

// Returns whether all values are between `minimum` and that of a unit vector's component.
bool IsInRange(std::span<const float> values, float minimum) {
  return std::ranges::all_of(values,
                             [&](float value) { return value >= minimum && value <= 1.01F; });
}

}  // namespace

absl::StatusOr<Codebook> Codebook::Parse(std::string_view& bytes) {
  Codebook codebook;
  const auto& [dimension, group_count] = codebook.layout;
  const std::vector<uint32_t>& starts = codebook.group_starts;
  const bool is_valid =
      ReadValue(bytes, codebook.layout) && dimension % 32 == 0 && dimension <= kMaxDimension &&
      group_count % 4 == 0 && group_count > 0 && group_count <= dimension &&
      ReadArray(bytes, group_count + 1, codebook.group_starts) && starts.front() == 0 &&
      starts.back() == dimension && std::ranges::is_sorted(starts) &&
      ReadArray(bytes, dimension, codebook.codewords) &&
      std::ranges::all_of(codebook.codewords,
                          [](const auto& values) { return IsInRange(values, -1.01F); }) &&
      ReadArray(bytes, dimension, codebook.variances) && IsInRange(codebook.variances, 0) &&
      ReadArray(bytes, dimension, codebook.error_shares) && IsInRange(codebook.error_shares, 0) &&
      ReadValue(bytes, codebook.fine_step) && IsInRange({&codebook.fine_step, 1}, 1e-6F);
  if (!is_valid) {
    return MakeDataLoss("the quantizer's codebook is invalid: dimension {}, {} groups", dimension,
                        group_count);
  }
  codebook.fine_rotation = Rotation(dimension);
  return codebook;
}

void Codebook::AppendTo(std::string& bytes) const {
  AppendValue(bytes, layout);
  AppendArray(bytes, group_starts);
  AppendArray(bytes, codewords);
  AppendArray(bytes, variances);
  AppendArray(bytes, error_shares);
  AppendValue(bytes, fine_step);
}

Codebook TrainCodebook(MatrixView points, MatrixView centers,
                       std::span<const float> query_variances) {
  const uint32_t dimension = points.dimension;
  const ResidualSample sample = PrepareResiduals(points, centers);
  std::vector<float> score_variances(dimension);
  for (size_t i = 0; i < sample.columns.size(); ++i) {
    score_variances[i % dimension] += SumLanes(sample.columns[i] * sample.columns[i]);
  }
  if (const double total = std::reduce(query_variances.begin(), query_variances.end(), 0.0);
      total > 0) {
    // The constant serves queries that are unlike the sample's.
    for (size_t axis = 0; axis < dimension; ++axis) {
      score_variances[axis] *= static_cast<float>(query_variances[axis] / total * dimension + 0.05);
    }
  }
  const uint32_t group_count = std::max(dimension / kMeanGroupAxisCount, kMinGroupCount);
  Codebook codebook = {.layout = {dimension, group_count},
                       .group_starts = SplitAxes(score_variances, group_count),
                       .codewords = std::vector<std::array<float, kCodewordCount>>(dimension),
                       .variances = std::vector<float>(dimension),
                       .error_shares = std::vector<float>(dimension),
                       .fine_rotation = Rotation(dimension)};
  tbb::parallel_for(uint32_t{0}, group_count,
                    [&](uint32_t group) { TrainGroup(sample, group, codebook); });
  const auto add_values = [](std::span<const float> values) {
    return std::accumulate(values.begin(), values.end(), double{kMinCodeDivisor});
  };
  const double squared_error = add_values(codebook.error_shares);
  for (float& share : codebook.error_shares) share = static_cast<float>(share / squared_error);
  // The norm of t is the product of a unit residual with its code, which is the code's square.
  codebook.fine_step = static_cast<float>(
      kFineStepPerDeviation * std::max(add_values(codebook.variances), 0.1) / std::sqrt(dimension));
  return codebook;
}

}  // namespace lockstep::index
