#include "index/maximum_merge.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "index/columns/hit_values.h"
#include "index/rescorer.h"

namespace lockstep::index {
namespace {

// The search with an item's best vector may have missed it, or omitted it for a full group.
void RescoreHits(const SearchQuery& query, std::span<Hit> hits) {
  const Metric metric = query.segments.front()->GetSchema().metric;
  const size_t dimension = query.vector.size();
  const std::vector<HitRow> rows = LocateHits(query.segments, hits);
  for (size_t i = 0; i < hits.size(); ++i) {
    const Segment& segment = *query.segments[rows[i].segment];
    const ScoreFunction compute_score =
        GetScoreFunction(metric, GetInstructionSet(), segment.GetVectorType());
    const std::byte* const item = segment.GetVectorBytes(rows[i].row).data();
    float& score = hits[i].score;
    score = std::max(score, compute_score(query.vector.data(), item, dimension));
    for (size_t offset = 0; offset < query.further_vectors.size(); offset += dimension) {
      score = std::max(score, compute_score(&query.further_vectors[offset], item, dimension));
    }
  }
  if (!std::ranges::is_sorted(hits, query.rank_order)) std::ranges::sort(hits, query.rank_order);
}

}  // namespace

SearchResult MergeByMaximum(const SearchQuery& query, std::span<SearchResult> results) {
  SearchResult merged;
  std::vector<Hit> hits;
  for (SearchResult& result : results) {
    std::vector<Hit> longer_hits(hits.size() + result.hits.size());
    std::ranges::merge(hits, std::exchange(result.hits, {}), longer_hits.begin(), query.rank_order);
    hits = std::move(longer_hits);
    MergeResults(query, std::move(result), merged);
  }
  absl::flat_hash_set<uint64_t> ids(std::min<size_t>(hits.size(), query.limit + 1));
  for (const Hit& hit : hits) {
    if (!ids.insert(hit.id).second) continue;
    if (ids.size() > query.limit) break;
    merged.hits.push_back(hit);
  }
  merged.truncated |= ids.size() > query.limit;
  RescoreHits(query, merged.hits);
  return merged;
}

}  // namespace lockstep::index
