#include "manifest/space_check.h"

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "manifest/cell_shards.h"
#include "manifest/id_hash.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

// See journal/space-check.md for the ratios of noise, drift and rotation.
constexpr double kMaxDisplacementRatio = 1.0 / 3;
// Keeps a tolerance when the sampled items are all alike.
constexpr double kMinSpreadPerNorm = 0.1;
// Bounds the fingerprints that MeasureCatalogSpread reads.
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

// Returns no rows for a missing or corrupt fingerprint, and keeps the first such error in `loss`.
absl::StatusOr<internal::Fingerprint> ReadFingerprintOrEmpty(store::Store& store,
                                                             const internal::Manifest& manifest,
                                                             uint32_t shard, absl::Status& loss) {
  absl::StatusOr<internal::Fingerprint> fingerprint = ReadFingerprint(store, manifest, shard);
  if (!absl::IsDataLoss(fingerprint.status())) return fingerprint;
  loss.Update(fingerprint.status());
  return internal::Fingerprint();
}

// Sets `spread` and `norm` for the items of all shards of `manifest`, or to 0 if it has none.
absl::StatusOr<Displacements> MeasureCatalogSpread(store::Store& store,
                                                   const internal::Manifest& manifest,
                                                   bool normalize) {
  // The remaining shards estimate the spread as well.
  absl::Status loss;
  std::vector<VectorPair> pairs;
  const int stride = ((manifest.segments_size() - 1) / kMaxSpreadShardCount) + 1;
  for (int shard = 0; shard < manifest.segments_size(); shard += stride) {
    if (GetLiveRowCount(manifest.segments(shard)) == 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto fingerprint,
                              ReadFingerprintOrEmpty(store, manifest, shard, loss));
    const double weight = GetSampleWeight(manifest.segments(shard), fingerprint);
    for (int row = 0; row < fingerprint.ids_size(); ++row) {
      const std::vector<float> vector = CopyVector(fingerprint, row, manifest.dimension());
      pairs.push_back({vector, vector, fingerprint.ids(row), weight});
    }
  }
  if (pairs.empty()) return Displacements{};
  SortPairs(pairs);
  return MeasureDisplacements(pairs, normalize);
}

using PairsById = absl::flat_hash_map<uint64_t, VectorPair>;

void AddReferenceRows(const internal::Manifest& reference, uint32_t shard,
                      const internal::Fingerprint& fingerprint, PairsById& rows) {
  for (int row = 0; row < fingerprint.ids_size(); ++row) {
    rows[fingerprint.ids(row)] = {
        .reference = CopyVector(fingerprint, row, reference.dimension()),
        .id = fingerprint.ids(row),
        .weight = GetSampleWeight(reference.segments(shard), fingerprint)};
  }
}

// Compares the fingerprints of `candidate` with `reference_rows`, which may lack shards if
// `has_loss`.
absl::Status CompareRows(store::Store& store, const internal::Manifest& reference,
                         const internal::Manifest& candidate, PairsById reference_rows,
                         bool has_loss) {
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
      auto entry = reference_rows.extract(id);
      if (!entry) continue;
      const uint32_t group = is_hashed_refresh ? GetDefaultShard(id, shard_pairs.size()) : shard;
      VectorPair& pair = shard_pairs[is_pooled ? 0 : group].emplace_back(std::move(entry.mapped()));
      pair.candidate = CopyVector(fingerprint, row, candidate.dimension());
      pair.weight = std::max(pair.weight, GetSampleWeight(candidate.segments(shard), fingerprint));
    }
  }
  const size_t min_pooled_count = sampled_all_rows && !has_loss ? 1 : kMinPairCount;
  return is_pooled && shard_pairs[0].size() >= min_pooled_count
             ? CheckPooledPairs(store, reference, candidate, std::move(shard_pairs[0]),
                                "all shards")
             : CheckVectorPairs(store, reference, candidate, std::move(shard_pairs),
                                min_pooled_count);
}

}  // namespace

void Displacements::WidenSpread(const Displacements& catalog) {
  spread = std::max(spread, catalog.spread * (norm < catalog.norm ? norm / catalog.norm : 1));
}

void SortPairs(std::vector<VectorPair>& pairs) {
  std::ranges::sort(pairs, {}, [](const VectorPair& pair) { return GetSamplingHash(pair.id); });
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
                       const internal::Fingerprint& fingerprint) {
  return static_cast<double>(GetLiveRowCount(segment)) / std::max(fingerprint.ids_size(), 1);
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

absl::Status CheckPooledPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate, std::vector<VectorPair> pairs,
                              std::string_view location) {
  const bool normalize = GetSchema(reference).metric == index::Metric::kCosine ||
                         GetSchema(candidate).metric == index::Metric::kCosine;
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
  absl::Status loss;
  PairsById reference_rows;
  std::vector<uint32_t> empty_shards;
  for (const uint32_t shard : ListComparedShards(reference, candidate)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto fingerprint,
                              ReadFingerprintOrEmpty(store, reference, shard, loss));
    if (fingerprint.ids().empty()) empty_shards.push_back(shard);
    AddReferenceRows(reference, shard, fingerprint, reference_rows);
  }
  if (loss.ok())
    return CompareRows(store, reference, candidate, std::move(reference_rows), /*has_loss=*/false);
  absl::Status status = CompareRows(store, reference, candidate, reference_rows, /*has_loss=*/true);
  if (absl::IsFailedPrecondition(status)) {
    // The remaining shards may hold only items that really changed. Segments are much larger than
    // fingerprints, so they are read only to confirm a refusal.
    for (const uint32_t shard : empty_shards) {
      const auto fingerprint = ResampleShard(store, reference, shard);
      if (absl::IsDataLoss(fingerprint.status())) continue;
      LOCKSTEP_RETURN_IF_ERROR(fingerprint.status());
      AddReferenceRows(reference, shard, *fingerprint, reference_rows);
    }
    status = CompareRows(store, reference, candidate, std::move(reference_rows), /*has_loss=*/true);
  }
  return status.ok() ? loss : status;
}

}  // namespace lockstep::manifest
