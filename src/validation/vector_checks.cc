// Checks that the candidate's vectors belong to its ids, and that none is degenerate.

#include <cmath>
#include <numeric>

#include "index/kernels/score.h"
#include "validation/answer_check.h"
#include "validation/content_checks.h"
#include "validation/neighbour_check.h"
#include "version/id_hash.h"
#include "version/id_list.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

constexpr double kMaxMovedShare = 0.25;
constexpr double kMaxScaledShare = 0.005;
constexpr double kToleratedScaledCount = 2;
// Retrained models, also of another kind, have up to 0.07.
constexpr double kMaxUnrelatedShare = 1.0 / 3;
constexpr size_t kMaxSimilarityPairCount = 1024;
constexpr double kMaxDegenerateShareIncrease = 0.1;
constexpr double kMaxImplausibleHitShare = 0.5;
constexpr double kMaxNormRatio = 4;
constexpr double kMinScaledCosine = 0.9;

struct PairCount {
  size_t count = 0;
  double weight = 0;

  void AddPair(const VectorPair& pair) {
    ++count;
    weight += pair.weight;
  }
};

// Returns whether a pair of one space keeps its direction while its norm changes.
bool IsScaledPair(const VectorPair& pair) {
  const auto [low_norm, high_norm] =
      std::minmax<double>({index::ComputeNorm(pair.reference), index::ComputeNorm(pair.candidate)});
  const double product =
      std::inner_product(pair.reference.begin(), pair.reference.end(), pair.candidate.begin(), 0.0,
                         std::plus(), std::multiplies<double>());
  return high_norm > kMaxNormRatio * low_norm && product > kMinScaledCosine * low_norm * high_norm;
}

// Sets `spread` and `norm` for all items of `profile`, whose sample is not empty.
Displacements MeasureSpread(const ContentProfile& profile, bool normalize) {
  std::vector<uint64_t> ids;
  ids.reserve(profile.sampled_vectors.size());
  for (const auto& [id, vector] : profile.sampled_vectors) ids.push_back(id);
  std::vector<VectorPair> pairs;
  // The lowest hashes are a uniform sample up to the size of one shard's.
  for (const uint32_t index : version::SelectSample(ids, version::kVectorSampleRowCount)) {
    const std::vector<float>& vector = profile.sampled_vectors.at(ids[index]);
    pairs.push_back({vector, vector});
  }
  return MeasureDisplacements(pairs, normalize);
}

// `id` is in both samples.
VectorPair MakePair(const ContentComparison& comparison, uint64_t id) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  return {active.sampled_vectors.at(id), candidate.sampled_vectors.at(id), id,
          std::max(active.sample_weights.at(id), candidate.sample_weights.at(id))};
}

// Requires one space.
void CompareVectors(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  std::vector<VectorPair> pairs;
  for (const ContentProfile::Shard& shard : candidate.shards) {
    if (!shard.is_changed) continue;
    for (const uint64_t id : shard.sampled_ids) {
      if (comparison.IsSampledInBoth(id)) pairs.push_back(MakePair(comparison, id));
    }
  }
  if (pairs.empty() || !comparison.IsSufficientSample(pairs.size())) return;
  SortPairs(pairs);
  const bool normalize = candidate.metric == index::Metric::kCosine;
  Displacements displacements = MeasureDisplacements(pairs, normalize);
  displacements.WidenSpread(MeasureSpread(active, normalize));
  PairCount total;
  PairCount moved;
  PairCount scaled;
  for (size_t index = 0; index < pairs.size(); ++index) {
    total.AddPair(pairs[index]);
    if (displacements.HasMoved(index)) moved.AddPair(pairs[index]);
    if (IsScaledPair(pairs[index])) scaled.AddPair(pairs[index]);
  }
  comparison.AddCheck(
      "changed_vectors", ComputeShare(moved.weight, total.weight), kMaxMovedShare,
      fmt::format("{} of {} sampled ids of the changed shards have an unrelated vector",
                  moved.count, pairs.size()));
  if (normalize) return;
  const double max_weight = std::ranges::max_element(pairs, {}, &VectorPair::weight)->weight;
  comparison.AddCheck(
      "scaled_vectors", ComputeShare(scaled.weight, total.weight),
      std::max(kMaxScaledShare, ComputeShare(kToleratedScaledCount * max_weight, total.weight)),
      fmt::format("{} of {} sampled ids keep their direction, and their norm changes over 4 "
                  "times",
                  scaled.count, pairs.size()));
}

void CompareNeighbours(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  std::vector<uint64_t> ids;
  for (const auto& [id, vector] : active.sampled_vectors) {
    if (candidate.sampled_vectors.contains(id)) ids.push_back(id);
  }
  std::vector<VectorPair> pairs;
  for (const uint32_t index : version::SelectSample(ids, kMaxSimilarityPairCount))
    pairs.push_back(MakePair(comparison, ids[index]));
  if (pairs.size() < ids.size()) {
    // No shard is sampled above the hash of the last pair.
    const double min_weight = std::ldexp(1 / (version::GetSamplingHash(pairs.back().id) + 1.0), 64);
    for (VectorPair& pair : pairs) pair.weight = std::max(pair.weight, min_weight);
  }
  if (const std::optional<double> share = EstimateUnrelatedShare(pairs)) {
    comparison.AddCheck(
        "lost_neighbours", *share, kMaxUnrelatedShare,
        fmt::format("of {} sampled ids, that share is similar to other items than before, "
                    "as if it had the vectors of other ids",
                    pairs.size()));
  }
}

void CompareDegenerateVectors(ContentComparison& comparison) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const double active_share = ComputeDegenerateShare(active);
  comparison.AddCheck(
      "degenerate_vectors", ComputeDegenerateShare(candidate),
      std::min(1.0, active_share + kMaxDegenerateShareIncrease),
      fmt::format("vectors that are zero or all equal; the active version has {:.1f}%",
                  100 * active_share));
}

void CompareAnswers(ContentComparison& comparison, bool has_same_space) {
  const ContentProfile& active = comparison.active;
  const ContentProfile& candidate = comparison.candidate;
  const ImplausibleHits hits = FindImplausibleHits(active, candidate, has_same_space);
  comparison.AddCheck(
      "implausible_hits", hits.share, kMaxImplausibleHitShare,
      fmt::format("that share of the best {} hits of the sample queries {}", hits.k,
                  has_same_space ? "is new and outscores those of the active version"
                                 : "has a far larger norm than the other items"));
  if (candidate.metric == index::Metric::kCosine) return;
  const size_t count = CountExtremeNorms(candidate, active, has_same_space);
  comparison.AddCheck(
      "extreme_norms", ComputeShare(count, candidate.item_count),
      ComputeShare(2.0 * CountExtremeNorms(active, active, true), candidate.item_count),
      fmt::format("{} known vectors have over 128 times the norm of the largest others", count));
}

}  // namespace

void AddVectorChecks(ContentComparison& comparison) {
  const internal::Manifest& active = comparison.active_manifest;
  const internal::Manifest& candidate = comparison.candidate_manifest;
  const bool has_same_space =
      active.space() == candidate.space() && active.dimension() == candidate.dimension();
  if (has_same_space) {
    comparison.AddCheck("changed_metric", active.metric() == candidate.metric() ? 0 : 1, 0,
                        fmt::format("its metric is {}, and that of the active version is {}",
                                    candidate.metric(), active.metric()));
    CompareVectors(comparison);
  } else {
    CompareNeighbours(comparison);
  }
  CompareDegenerateVectors(comparison);
  CompareAnswers(comparison, has_same_space);
}

}  // namespace lockstep::validation
