#include "index/ivf/format1/ivf_planner.h"

#include <algorithm>
#include <cmath>

#include "index/filter/filter_matcher.h"
#include "index/ivf/format1/hit_model.h"
#include "index/kernels/score.h"

namespace lockstep::index::format1 {
namespace {

constexpr float kMaxEffortMultiplier = 1e5F;
// The projection keeps the queries' subspace. Estimates do not rank the neighbours of an item
// vector with more than this fraction of its squared norm outside that subspace.
constexpr float kMaxResidualFraction = 0.04F;

bool IsOutsideSubspace(const Projection& projection, std::span<const float> item) {
  std::vector<float> normalized(item.size());
  std::vector<float> projected(projection.rank);
  projection.NormalizeItem(item, normalized);
  projection.ProjectItem(item, projected);
  return ComputeScore(Metric::kDot, projected, projected) <
         (1 - kMaxResidualFraction) * ComputeScore(Metric::kDot, normalized, normalized);
}

// For a query that scores all rows alike, such as the zero vector.
std::vector<Probe> ProbeFirstCells(const Quantizer& quantizer, std::span<const uint32_t> cells,
                                   uint32_t k) {
  std::vector<Probe> probes;
  double row_count = 0;
  for (size_t i = 0; i < cells.size() && row_count < 4.0 * k; ++i) {
    probes.push_back({cells[i], static_cast<uint32_t>(quantizer.GetBands().size())});
    row_count += quantizer.GetCells()[cells[i]].row_count;
  }
  return probes;
}

}  // namespace

void ChooseProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                  std::span<Plan> plans) {
  std::vector<CellSearch> searches;
  for (const Plan& plan : plans) {
    if (plan.mode != ScanMode::kProbes) continue;
    searches.push_back({&plan.query, static_cast<size_t>(plan.effort.candidate_cell_count)});
  }
  if (searches.empty()) return;
  quantizer.GetCellRanker().SearchCells(instruction_set, searches);
  auto search = searches.begin();
  for (Plan& plan : plans) {
    if (plan.mode != ScanMode::kProbes) continue;
    plan.probes = SelectProbes(instruction_set, quantizer, plan.effort.spread_factor, *search,
                               [&](HitModel& model) {
                                 model.FitThreshold(plan.effort.k);
                                 return model.ChooseLogDensity(plan.effort.log_tolerance);
                               });
    if (plan.probes.empty()) plan.probes = ProbeFirstCells(quantizer, search->cells, plan.effort.k);
    ++search;
  }
}

Plan IvfPlanner::StartPlan(const PlanRequest& request) const {
  const float multiplier = std::clamp(request.search_depth_factor, 1e-3F, kMaxEffortMultiplier);
  Plan plan = {.effort = GetEffort(levels_, request.k),
               .query = quantizer_->GetProjection().ProjectQuery(request.vector)};
  plan.effort.log_tolerance =
      std::min(plan.effort.log_tolerance - 2 * ApproximateLog2(multiplier), 0.0F);
  plan.effort.k *= std::max(multiplier, 1.0F);
  if (request.is_item_vector && IsOutsideSubspace(quantizer_->GetProjection(), request.vector)) {
    plan.mode = ScanMode::kExhaustive;
    plan.effort.rescore_factor = kMaxRescoreFactor;
  } else if (2.0 * plan.effort.k >= quantizer_->GetRowCount() ||
             multiplier == kMaxEffortMultiplier) {
    plan.mode = ScanMode::kExhaustive;
  } else if (HasConditions(request.filter)) {
    plan.mode = ScanMode::kFiltered;
  }
  return plan;
}

std::vector<QueryPlan> IvfPlanner::PlanQueries(std::span<const PlanRequest> requests) const {
  std::vector<Plan> plans;
  plans.reserve(requests.size());
  for (const PlanRequest& request : requests) plans.push_back(StartPlan(request));
  ChooseProbes(GetInstructionSet(), *quantizer_, plans);
  std::vector<QueryPlan> results;
  results.reserve(plans.size());
  // A filtered search continues until it has enough hits or has scanned every passing row.
  for (const Plan& plan : plans)
    results.push_back({SerializePlan(plan), plan.mode != ScanMode::kProbes});
  return results;
}

}  // namespace lockstep::index::format1
