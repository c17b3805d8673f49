#include "validation/displacement.h"

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "version/id_hash.h"
#include "version/manifest.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

// See journal/space-check.md for the ratios of noise, drift and rotation.
constexpr double kMaxDisplacementRatio = 1.0 / 3;
// Keeps a tolerance when the sampled items are all alike.
constexpr double kMinSpreadPerNorm = 0.1;
// Bounds the vector samples that MeasureCatalogSpread reads.
constexpr int kMaxSpreadShardCount = 64;

Eigen::VectorXd ConvertVector(const std::vector<float>& values, bool normalize) {
  Eigen::VectorXd vector =
      Eigen::Map<const Eigen::VectorXf>(values.data(), std::ssize(values)).cast<double>();
  if (normalize) vector.normalize();
  return vector;
}

// `values[i]` belongs to `pairs[i]`. Returns the upper median, if there are two.
double ComputeWeightedMedian(std::span<const double> values, std::span<const VectorPair> pairs) {
  std::vector<size_t> order(values.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return values[index]; });
  double remaining_weight = 0;
  for (const VectorPair& pair : pairs) remaining_weight += pair.weight / 2;
  for (const size_t index : order) {
    remaining_weight -= pairs[index].weight;
    if (remaining_weight < 0) return values[index];
  }
  return values[order.back()];
}

std::vector<float> CopyVector(const internal::VectorSample& vector_sample, int row,
                              int64_t dimension) {
  const auto begin = vector_sample.values().begin() + row * dimension;
  return {begin, begin + dimension};
}

// Sets `spread` and `norm` for the items of all shards of `manifest`, or to 0 if it has none.
absl::StatusOr<Displacements> MeasureCatalogSpread(store::Store& store,
                                                   const internal::Manifest& manifest,
                                                   bool normalize) {
  std::vector<VectorPair> pairs;
  const int stride = ((manifest.segments_size() - 1) / kMaxSpreadShardCount) + 1;
  for (int shard = 0; shard < manifest.segments_size(); shard += stride) {
    if (manifest.segments(shard).row_count() == 0) continue;
    const auto vector_sample = version::ReadVectorSample(store, manifest, shard);
    // The remaining shards estimate the spread as well.
    if (absl::IsDataLoss(vector_sample.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(vector_sample.status());
    const double weight = GetSampleWeight(manifest.segments(shard), *vector_sample);
    for (int row = 0; row < vector_sample->ids_size(); ++row) {
      const std::vector<float> vector = CopyVector(*vector_sample, row, manifest.dimension());
      pairs.push_back({vector, vector, vector_sample->ids(row), weight});
    }
  }
  if (pairs.empty()) return Displacements{};
  SortPairs(pairs);
  return MeasureDisplacements(pairs, normalize);
}

absl::Status CheckPooledPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate, std::vector<VectorPair> pairs,
                              std::string_view location) {
  const bool normalize = version::GetSchema(reference).metric == index::Metric::kCosine ||
                         version::GetSchema(candidate).metric == index::Metric::kCosine;
  SortPairs(pairs);
  // A cosine similarity would not do: it is near 1 for any two vectors of a model whose embeddings
  // share a large mean.
  Displacements displacements = MeasureDisplacements(pairs, normalize);
  const double distance = ComputeWeightedMedian(displacements.distances, pairs);
  if (distance <= kMaxDisplacementRatio * displacements.spread) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const Displacements catalog,
                            MeasureCatalogSpread(store, reference, normalize));
  displacements.WidenSpread(catalog);
  const double ratio = distance / displacements.spread;
  if (ratio <= kMaxDisplacementRatio) return absl::OkStatus();
  return MakeMislabelledError(
      reference, candidate,
      fmt::format("in {}, the vectors of {} common ids moved by a median of {:.2f} times the "
                  "distance between different items (limit {:.2f})",
                  location, pairs.size(), ratio, kMaxDisplacementRatio));
}

}  // namespace

void Displacements::WidenSpread(const Displacements& catalog) {
  spread = std::max(spread, catalog.spread * (norm < catalog.norm ? norm / catalog.norm : 1));
}

void SortPairs(std::vector<VectorPair>& pairs) {
  std::ranges::sort(pairs, {},
                    [](const VectorPair& pair) { return version::GetSamplingHash(pair.id); });
}

Displacements MeasureDisplacements(std::span<const VectorPair> pairs, bool normalize) {
  std::vector<double> distances;
  std::vector<double> spreads;
  std::vector<double> norms;
  Eigen::VectorXd previous = ConvertVector(pairs.back().reference, normalize);
  for (const VectorPair& pair : pairs) {
    Eigen::VectorXd reference = ConvertVector(pair.reference, normalize);
    distances.push_back((reference - ConvertVector(pair.candidate, normalize)).norm());
    spreads.push_back(
        std::max((reference - previous).norm(), kMinSpreadPerNorm * reference.norm()));
    norms.push_back(reference.norm());
    previous = std::move(reference);
  }
  return {std::move(distances), ComputeWeightedMedian(spreads, pairs),
          ComputeWeightedMedian(norms, pairs)};
}

double GetSampleWeight(const internal::SegmentReference& segment,
                       const internal::VectorSample& vector_sample) {
  return static_cast<double>(segment.row_count()) / std::max(vector_sample.ids_size(), 1);
}

void AddVectors(const internal::VectorSample& vector_sample, uint32_t dimension,
                VectorsById& vectors) {
  for (int row = 0; row < vector_sample.ids_size(); ++row) {
    vectors.try_emplace(vector_sample.ids(row), CopyVector(vector_sample, row, dimension));
  }
}

absl::Status CheckVectorPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate,
                              std::vector<std::vector<VectorPair>> shard_pairs,
                              size_t min_pooled_count) {
  std::vector<VectorPair> pooled_pairs;
  for (size_t shard = 0; shard < shard_pairs.size(); ++shard) {
    if (shard_pairs[shard].size() >= kMinPairCount) {
      LOCKSTEP_RETURN_IF_ERROR(CheckPooledPairs(store, reference, candidate,
                                                std::move(shard_pairs[shard]),
                                                fmt::format("shard {}", shard)));
    } else {
      std::ranges::move(shard_pairs[shard], std::back_inserter(pooled_pairs));
    }
  }
  if (pooled_pairs.empty() || pooled_pairs.size() < min_pooled_count) return absl::OkStatus();
  return CheckPooledPairs(store, reference, candidate, std::move(pooled_pairs),
                          "the shards with few common ids");
}

absl::Status MakeMislabelledError(const internal::Manifest& reference,
                                  const internal::Manifest& candidate, std::string_view cause) {
  return absl::FailedPreconditionError(fmt::format(
      "version \"{}\" claims space \"{}\" but is in another space than version \"{}\": {}; the "
      "vectors of a new model need a new space name and a full build",
      candidate.name(), candidate.space(), reference.name(), cause));
}

}  // namespace lockstep::validation
