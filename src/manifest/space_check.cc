#include "manifest/space_check.h"

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "common/median.h"
#include "manifest/cell_shards.h"
#include "manifest/id_hash.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

// See journal/space-check.md for the ratios of noise, drift and rotation.
constexpr double kMaxDisplacementRatio = 1.0 / 3;
// Keeps a tolerance when the sampled items are all alike.
constexpr double kMinSpreadPerNorm = 0.1;

Eigen::VectorXd ConvertVector(const std::vector<float>& values, bool normalize) {
  Eigen::VectorXd vector =
      Eigen::Map<const Eigen::VectorXf>(values.data(), std::ssize(values)).cast<double>();
  if (normalize) vector.normalize();
  return vector;
}

// Returns the median distance that an item moved, over the median distance between different
// items. A cosine similarity would not do: it is near 1 for any two vectors of a model whose
// embeddings share a large mean.
double ComputeDisplacementRatio(std::span<const VectorPair> pairs, bool normalize) {
  const Displacements displacements = MeasureDisplacements(pairs, normalize);
  const double distance = ComputeMedian(displacements.distances);
  return distance == 0 ? 0 : distance / displacements.spread;
}

absl::Status MakeMislabelledError(const internal::Manifest& reference,
                                  const internal::Manifest& candidate, std::string_view cause) {
  return absl::FailedPreconditionError(fmt::format(
      "version \"{}\" claims space \"{}\" but is in another space than version \"{}\": {}; the "
      "vectors of a new model need a new space name and a full build",
      candidate.name(), candidate.space(), reference.name(), cause));
}

std::vector<float> CopyVector(const internal::Fingerprint& fingerprint, int row,
                              int64_t dimension) {
  const auto begin = fingerprint.values().begin() + row * dimension;
  return {begin, begin + dimension};
}

}  // namespace

void SortPairs(std::vector<VectorPair>& pairs) {
  std::ranges::sort(pairs, {}, [](const VectorPair& pair) { return GetSamplingHash(pair.id); });
}

Displacements MeasureDisplacements(std::span<const VectorPair> pairs, bool normalize) {
  std::vector<double> distances;
  std::vector<double> spreads;
  Eigen::VectorXd previous = ConvertVector(pairs.back().reference, normalize);
  for (const VectorPair& pair : pairs) {
    Eigen::VectorXd reference = ConvertVector(pair.reference, normalize);
    distances.push_back((reference - ConvertVector(pair.candidate, normalize)).norm());
    spreads.push_back(
        std::max((reference - previous).norm(), kMinSpreadPerNorm * reference.norm()));
    previous = std::move(reference);
  }
  return {std::move(distances), ComputeMedian(std::move(spreads))};
}

void AddVectors(const internal::Fingerprint& fingerprint, uint32_t dimension,
                VectorsById& vectors) {
  for (int row = 0; row < fingerprint.ids_size(); ++row) {
    vectors.try_emplace(fingerprint.ids(row), CopyVector(fingerprint, row, dimension));
  }
}

absl::StatusOr<VectorsById> ReadFingerprints(store::Store& store,
                                             const internal::Manifest& manifest,
                                             std::span<const uint32_t> shards) {
  VectorsById vectors;
  for (const uint32_t shard : shards) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto fingerprint, ReadFingerprint(store, manifest, shard));
    AddVectors(fingerprint, manifest.dimension(), vectors);
  }
  return vectors;
}

absl::Status CheckPooledPairs(const internal::Manifest& reference,
                              const internal::Manifest& candidate, std::vector<VectorPair> pairs,
                              std::string_view location) {
  const bool normalize = GetSchema(reference).metric == index::Metric::kCosine ||
                         GetSchema(candidate).metric == index::Metric::kCosine;
  SortPairs(pairs);
  const double ratio = ComputeDisplacementRatio(pairs, normalize);
  if (ratio <= kMaxDisplacementRatio) return absl::OkStatus();
  return MakeMislabelledError(
      reference, candidate,
      fmt::format("in {}, the vectors of {} common ids moved by a median of {:.2f} times the "
                  "distance between different items (limit {:.2f})",
                  location, pairs.size(), ratio, kMaxDisplacementRatio));
}

absl::Status CheckVectorPairs(const internal::Manifest& reference,
                              const internal::Manifest& candidate,
                              std::vector<std::vector<VectorPair>> shard_pairs,
                              size_t min_pooled_count) {
  std::vector<VectorPair> pooled_pairs;
  for (size_t shard = 0; shard < shard_pairs.size(); ++shard) {
    if (shard_pairs[shard].size() >= kMinPairCount) {
      LOCKSTEP_RETURN_IF_ERROR(CheckPooledPairs(reference, candidate, std::move(shard_pairs[shard]),
                                                fmt::format("shard {}", shard)));
    } else {
      std::ranges::move(shard_pairs[shard], std::back_inserter(pooled_pairs));
    }
  }
  if (pooled_pairs.empty() || pooled_pairs.size() < min_pooled_count) return absl::OkStatus();
  return CheckPooledPairs(reference, candidate, std::move(pooled_pairs),
                          "the shards with few common ids");
}

std::vector<uint32_t> ListComparedShards(const internal::Manifest& manifest,
                                         const internal::Manifest& other) {
  std::vector<uint32_t> shards = ListUnsharedShards(manifest, other);
  if (!HasCellShards(manifest) || shards.empty()) return shards;
  shards.resize(manifest.segments_size());
  std::iota(shards.begin(), shards.end(), 0);
  return shards;
}

absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate) {
  if (reference.space() != candidate.space()) return absl::OkStatus();
  if (reference.dimension() != candidate.dimension()) {
    return MakeMislabelledError(
        reference, candidate,
        fmt::format("its dimension is {}, not {}", candidate.dimension(), reference.dimension()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      VectorsById reference_vectors,
      ReadFingerprints(store, reference, ListComparedShards(reference, candidate)));
  // The pairs of shards of cells are judged together, or by the shards that a refresh lists.
  const bool is_hashed_refresh = candidate.refreshes_by_hash() && IsRefresh(candidate);
  const bool is_pooled = HasCellShards(candidate) && !is_hashed_refresh;
  std::vector<std::vector<VectorPair>> shard_pairs(candidate.segments_size());
  bool sampled_all_rows = true;
  for (const uint32_t shard : ListComparedShards(candidate, reference)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto fingerprint, ReadFingerprint(store, candidate, shard));
    sampled_all_rows &= GetLiveRowCount(candidate.segments(shard)) <= kFingerprintRowCount;
    for (int row = 0; row < fingerprint.ids_size(); ++row) {
      const uint64_t id = fingerprint.ids(row);
      auto entry = reference_vectors.extract(id);
      if (!entry) continue;
      const uint32_t group = is_hashed_refresh ? GetDefaultShard(id, shard_pairs.size()) : shard;
      shard_pairs[is_pooled ? 0 : group].push_back(
          {std::move(entry.mapped()), CopyVector(fingerprint, row, candidate.dimension()), id});
    }
  }
  const size_t min_pooled_count = sampled_all_rows ? 1 : kMinPairCount;
  if (is_pooled && shard_pairs[0].size() >= min_pooled_count) {
    return CheckPooledPairs(reference, candidate, std::move(shard_pairs[0]), "all shards");
  }
  return CheckVectorPairs(reference, candidate, std::move(shard_pairs), min_pooled_count);
}

}  // namespace lockstep::manifest
