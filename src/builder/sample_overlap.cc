#include "builder/sample_overlap.h"

#include <Eigen/Core>
#include <algorithm>
#include <atomic>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "manifest/id_list.h"

namespace lockstep::builder {
namespace {

// Rows are compared with a prefix of the sample that has about this many of them.
constexpr uint64_t kExpectedMatchCount = 64;
constexpr uint64_t kMinPrefixRowCount = 1024;
// A sample of 32 MB.
constexpr size_t kMaxSampleValueCount = 8 << 20;
// Of a vector's distance from the origin or from the sample's mean, whichever is nearer. Another
// run of the model, or a narrower number type, moves it by less.
constexpr float kMatchRadius = 0.05F;
// A shard needs one match per this many expected ones, because the sample may be of an older
// export.
constexpr double kExpectedPerRequiredMatch = 16;
constexpr size_t kMaxBlockRowCount = 256;
constexpr size_t kMaxProductCount = 4 << 20;

// Finds the sampled vector that a row is a copy of. Thread-safe.
class SampleMatcher {
 public:
  SampleMatcher(const internal::Fingerprint& sample, const BuildInput& input, index::Metric metric)
      : input_(input),
        metric_(metric),
        vectors_(Eigen::Map<const Eigen::MatrixXf>(
            sample.values().data(), input.vectors->GetDimension(), sample.ids_size())),
        mean_(vectors_.rowwise().mean()),
        squared_radii_(vectors_.colwise().squaredNorm()) {
    vectors_.colwise() -= mean_;
    squared_norms_ = vectors_.colwise().squaredNorm();
    squared_radii_ = kMatchRadius * kMatchRadius * squared_radii_.cwiseMin(squared_norms_);
  }

  // Returns whether `rows` have `required_count` different ones of the first `prefix_size` sampled
  // vectors. Reads no further rows.
  absl::StatusOr<bool> HasMatches(std::span<const uint32_t> rows, Eigen::Index prefix_size,
                                  size_t required_count) const {
    const size_t block_row_count =
        std::clamp<size_t>(kMaxProductCount / prefix_size, 1, kMaxBlockRowCount);
    absl::flat_hash_set<Eigen::Index> matches;
    while (matches.size() < required_count && !rows.empty()) {
      const auto block_rows = rows.first(std::min(rows.size(), block_row_count));
      rows = rows.subspan(block_rows.size());
      LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> values,
                                ReadVectors(input_, metric_, block_rows));
      Eigen::Map<Eigen::MatrixXf> block(values.data(), mean_.size(), std::ssize(block_rows));
      block.colwise() -= mean_;
      const Eigen::MatrixXf products = vectors_.leftCols(prefix_size).transpose() * block;
      for (Eigen::Index row = 0; row < block.cols(); ++row) {
        Eigen::Index nearest = 0;
        const float squared_distance =
            (squared_norms_.head(prefix_size) - 2 * products.col(row)).minCoeff(&nearest) +
            block.col(row).squaredNorm();
        if (squared_distance <= squared_radii_[nearest]) matches.insert(nearest);
      }
    }
    return matches.size() >= required_count;
  }

 private:
  const BuildInput& input_;
  index::Metric metric_;
  // One column per sampled vector, minus `mean_`.
  Eigen::MatrixXf vectors_;
  Eigen::VectorXf mean_;
  Eigen::VectorXf squared_radii_;
  Eigen::VectorXf squared_norms_;
};

}  // namespace

size_t GetMaxPlanSampleRowCount(uint32_t dimension) { return kMaxSampleValueCount / dimension; }

size_t CountRequiredMatches(size_t row_count, size_t sample_row_count, uint64_t total_row_count) {
  const double share = static_cast<double>(row_count) / static_cast<double>(total_row_count);
  return static_cast<size_t>(share * static_cast<double>(sample_row_count) /
                             kExpectedPerRequiredMatch);
}

absl::StatusOr<internal::Fingerprint> SelectOverlapSample(const BuildInput& input,
                                                          index::Metric metric) {
  const uint32_t dimension = input.vectors->GetDimension();
  const std::vector<uint32_t> rows =
      manifest::SelectSample(input.ids, GetMaxPlanSampleRowCount(dimension));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
  // Items without an embedding may have the zero vector in every space.
  absl::flat_hash_set<std::vector<float>> listed_vectors;
  listed_vectors.insert(std::vector<float>(dimension));
  internal::Fingerprint sample;
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, dimension}.GetRow(index);
    if (!listed_vectors.emplace(vector.begin(), vector.end()).second) continue;
    sample.add_ids(rows[index]);
    sample.mutable_values()->Add(vector.begin(), vector.end());
  }
  return sample;
}

absl::StatusOr<bool> OverlapsSample(const BuildInput& input, index::Metric metric,
                                    const internal::Fingerprint& sample, uint64_t total_row_count) {
  if (sample.ids().empty()) return false;
  const SampleMatcher matcher(sample, input, metric);
  // Each large shard, and the others together.
  std::vector<std::span<const uint32_t>> groups;
  std::vector<uint32_t> pooled_rows;
  for (const std::vector<uint32_t>& rows : input.shard_rows) {
    if (CountRequiredMatches(rows.size(), sample.ids_size(), total_row_count) > 0) {
      groups.emplace_back(rows);
    } else {
      pooled_rows.insert(pooled_rows.end(), rows.begin(), rows.end());
    }
  }
  const size_t min_match_count = groups.empty() ? 1 : 0;
  groups.emplace_back(pooled_rows);
  std::atomic<bool> overlaps = true;
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(groups.size(), [&](size_t group) -> absl::Status {
    const std::span<const uint32_t> rows = groups[group];
    const uint64_t prefix_size = std::min<uint64_t>(
        sample.ids_size(), std::max(kMinPrefixRowCount, kExpectedMatchCount * total_row_count /
                                                            std::max<size_t>(rows.size(), 1)));
    const size_t match_count =
        std::max(min_match_count, CountRequiredMatches(rows.size(), prefix_size, total_row_count));
    LOCKSTEP_ASSIGN_OR_RETURN(
        const bool has_matches,
        matcher.HasMatches(rows, static_cast<Eigen::Index>(prefix_size), match_count));
    if (!has_matches) overlaps = false;
    return absl::OkStatus();
  }));
  return overlaps.load();
}

}  // namespace lockstep::builder
