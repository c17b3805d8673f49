#include "index/canary.h"

#include <algorithm>
#include <functional>

#include "index/kernels/score.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

// The best hits of one segment may lie outside the cells that matter for the whole version.
constexpr float kSearchDepthFactor = 16;

bool IsTrueHit(const Segment& segment, std::span<const float> query, const Hit& hit) {
  const std::optional<size_t> row = segment.FindRow(hit.id);
  return row &&
         ComputeScore(segment.GetSchema().metric, query, segment.GetVector(*row)) == hit.score;
}

}  // namespace

absl::Status Canary::CheckSegment(Searcher& searcher, const Segment& segment,
                                  const Quantizer* quantizer,
                                  std::span<const std::vector<Hit>> expected_answers) const {
  if (expected_answers.size() * queries_.dimension > queries_.values.size() ||
      (queries_.values.empty() && !expected_answers.empty())) {
    return absl::DataLossError("an expected answer has no sample query");
  }
  const Segment* const searched = &segment;
  std::vector<SearchQuery> queries;
  queries.reserve(expected_answers.size());
  for (size_t i = 0; i < expected_answers.size(); ++i) {
    queries.push_back({.segments = {&searched, 1},
                       .vector = queries_.GetRow(i),
                       .calibration = calibration_,
                       .search_depth_factor = kSearchDepthFactor,
                       .limit = k_});
  }
  const auto results = searcher.Search(queries, quantizer);
  size_t expected_count = 0;
  size_t reproduced_count = 0;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (!results[i].ok()) {
      return absl::DataLossError(fmt::format("sample query {}: {}", i, results[i].status()));
    }
    const std::vector<Hit>& expected_hits = expected_answers[i];
    const std::vector<Hit>& hits = results[i]->hits;
    const auto is_true = std::bind_front(IsTrueHit, std::cref(segment), queries[i].vector);
    if (segment.GetSchema().type == IndexType::kExact
            ? hits != expected_hits
            : !std::ranges::all_of(expected_hits, is_true)) {
      return absl::DataLossError(
          fmt::format("sample query {} does not reproduce the manifest's expected answer", i));
    }
    expected_count += expected_hits.size();
    // By score, because an ivf search may choose other ids among ties.
    reproduced_count += std::ranges::count_if(hits, [&](const Hit& hit) {
      return !expected_hits.empty() && hit.score >= expected_hits.back().score;
    });
  }
  // An ivf search is approximate.
  if (reproduced_count < expected_count / 2) {
    return absl::DataLossError(
        fmt::format("the sample queries reproduce only {} of the {} hits of the expected answers",
                    reproduced_count, expected_count));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::index
