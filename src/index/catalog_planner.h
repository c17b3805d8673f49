// Plans an `ivf` search once for the whole catalog, so that the searches of its parts neither rank
// cells nor check their hits (journal/ivf-plan-once.md):
//
//   if (planner.PlanQuery(catalog, query)) query.plan = planner.GetPlan();
//   search each part with `query`, and merge the hits;
//   if (!query.plan.empty() && !planner.AcceptsHits(hits)) repeat that with kFailedPlan;

#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "index/types.h"

namespace lockstep::index {

class Quantizer;

// As SearchQuery::plan: each part plans for itself, and observes its scores before it trusts their
// prediction. A part has too few hits to notice what the check of all hits has.
inline constexpr std::string_view kFailedPlan = "!";

struct PlannedCatalog {
  const Quantizer* quantizer = nullptr;
  uint64_t row_count = 0;
  // The parts may have rows that were written after the build.
  bool has_written_rows = false;
};

// Takes the sums of SearchResult's counts over all parts, with or without a plan. Returns the
// unexpected rejections per hit if the search must be repeated for them with kFailedPlan, or else
// 0.
float FindUnplannedRejectedShare(float rejected_row_count, float expected_count, uint32_t k);

// The state of one query; reusable. Not thread-safe.
class CatalogPlanner {
 public:
  CatalogPlanner();
  ~CatalogPlanner();

  // Returns false if the query needs more than one pass, such as a probe. Uses only the valid
  // vectors, `calibration`, `k`, `search_depth_factor`, `is_item_vector` and the number of
  // exclusions of `query`, which has no filter. The quantizer and the calibration outlive
  // AcceptsHits.
  bool PlanQuery(const PlannedCatalog& catalog, const SearchQuery& query);
  // The value of SearchQuery::plan.
  std::string_view GetPlan() const;
  // Returns whether `hits`, which are at most the best k of all parts in their rank order, agree
  // with the plan.
  bool AcceptsHits(std::span<const Hit> hits);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace lockstep::index
