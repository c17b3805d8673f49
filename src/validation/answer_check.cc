#include "validation/answer_check.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "index/kernels/score.h"

namespace lockstep::validation {
namespace {

// journal/content-gate.md has the measurements.
// The hits that a segment stores per query, and so the lowest rank whose score is known.
constexpr size_t kKnownHitCount = 10;
// k is one hit per 1,000 items up to this, so that a few promoted items are no fault.
constexpr size_t kMaxJudgedHitCount = 40;
// Of the distance from the median score to the last known hit. Drift moves a score by less.
constexpr double kScoreMargin = 0.1;
// Over the tail of the norms.
constexpr double kLargeNormFactor = 2;
constexpr double kExtremeNormFactor = 128;
// Of the standard normal distribution.
constexpr double kNinetiethPercentile = 1.28;

using ScoresById = absl::flat_hash_map<uint64_t, float>;

// An id that `scores` already has keeps the higher score.
void AddScores(const VectorsById& rows, index::Metric metric, std::span<const float> query,
               ScoresById& scores) {
  for (const auto& [id, vector] : rows) {
    const float score = index::ComputeScore(metric, query, vector);
    float& known_score = scores.try_emplace(id, score).first->second;
    known_score = std::max(known_score, score);
  }
}

std::vector<index::Hit> RankHits(const ScoresById& scores) {
  std::vector<index::Hit> hits;
  hits.reserve(scores.size());
  for (const auto& [id, score] : scores) hits.push_back({id, score});
  std::ranges::sort(hits, index::RanksBefore);
  return hits;
}

// Returns those that are not 0, ascending.
std::vector<double> ListNorms(const VectorsById& rows) {
  std::vector<double> norms;
  norms.reserve(rows.size());
  for (const auto& [id, vector] : rows) norms.push_back(index::ComputeNorm(vector));
  std::erase(norms, 0.0);
  std::ranges::sort(norms);
  return norms;
}

// Returns the norm that the largest rows of `profile` should have.
double PredictNormTail(const ContentProfile& profile, const ContentProfile& reference,
                       bool has_same_space) {
  const std::vector<double> norms = ListNorms(profile.sampled_vectors);
  const std::vector<double> sampled_norms = ListNorms(reference.sampled_vectors);
  const std::vector<double> known_norms = ListNorms(reference.known_vectors);
  if (norms.empty() || sampled_norms.empty()) return std::numeric_limits<double>::infinity();
  const double tail = known_norms.rbegin()[std::min(kMaxJudgedHitCount, known_norms.size() / 100)];
  if (has_same_space) return tail;
  // Another model has its own scale, and may spread its norms further, as if they were log-normal.
  const double median = norms[norms.size() / 2];
  const double exponent = std::sqrt(2 * std::log(profile.item_count)) / kNinetiethPercentile;
  return median * std::max(tail / sampled_norms[sampled_norms.size() / 2],
                           std::pow(norms[norms.size() * 9 / 10] / median, exponent));
}

}  // namespace

ImplausibleHits FindImplausibleHits(const ContentProfile& active, const ContentProfile& candidate,
                                    bool has_same_space) {
  ImplausibleHits result{
      .k = std::clamp<size_t>(candidate.item_count / 1000, kKnownHitCount, kMaxJudgedHitCount)};
  // The rows that a catalog grows by have their share of the best hits.
  const double growth = ComputeShare(candidate.item_count, active.item_count) - 1;
  if (has_same_space && growth > 0) result.k += std::lround(2 * kKnownHitCount * growth);
  const double max_norm = kLargeNormFactor * PredictNormTail(candidate, active, has_same_space);
  const ContentProfile& source = has_same_space ? active : candidate;
  for (const ContentProfile::Answer& answer : source.answers) {
    ScoresById scores;
    AddScores(candidate.known_vectors, source.metric, answer.query, scores);
    std::vector<index::Hit> hits = RankHits(scores);
    hits.resize(std::min(hits.size(), result.k));
    if (has_same_space) {
      ScoresById current_scores;
      AddScores(active.known_vectors, active.metric, answer.query, current_scores);
      scores = answer.scores;
      AddScores(active.known_vectors, active.metric, answer.query, scores);
      AddScores(active.replaced_vectors, active.metric, answer.query, scores);
      const std::vector<index::Hit> old_hits = RankHits(scores);
      if (old_hits.size() < 4 * kKnownHitCount) continue;
      const double last_score = old_hits[kKnownHitCount - 1].score;
      const double max_score =
          last_score + (kScoreMargin * (last_score - old_hits[old_hits.size() / 2].score));
      std::erase_if(hits, [&](const index::Hit& hit) {
        const auto current = current_scores.find(hit.id);
        return hit.score <= max_score || active.hit_ids.contains(hit.id) ||
               (current != current_scores.end() && current->second >= last_score);
      });
    } else {
      std::erase_if(hits, [&](const index::Hit& hit) {
        return candidate.metric != index::Metric::kDot ||
               index::ComputeNorm(candidate.known_vectors.at(hit.id)) <= max_norm;
      });
    }
    result.share += ComputeShare(hits.size(), result.k * source.answers.size());
  }
  return result;
}

size_t CountExtremeNorms(const ContentProfile& profile, const ContentProfile& reference,
                         bool has_same_space) {
  const double max_norm = kExtremeNormFactor * PredictNormTail(profile, reference, has_same_space);
  return std::ranges::count_if(ListNorms(profile.known_vectors),
                               [&](double norm) { return norm > max_norm; });
}

}  // namespace lockstep::validation
