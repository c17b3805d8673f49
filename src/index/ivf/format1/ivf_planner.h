#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/format1/effort.h"
#include "index/ivf/format1/plan.h"
#include "index/ivf/format1/quantizer.h"
#include "index/kernels/instruction_set.h"
#include "index/query_planner.h"

namespace lockstep::index::format1 {

// Sets the probes of the `plans` in mode kProbes from their queries and efforts.
void ChooseProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                  std::span<Plan> plans);

class IvfPlanner final : public QueryPlanner {
 public:
  IvfPlanner(std::shared_ptr<const Quantizer> quantizer, std::vector<Effort> levels)
      : quantizer_(std::move(quantizer)), levels_(std::move(levels)) {}

  std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const override;

 private:
  Plan StartPlan(const PlanRequest& request) const;

  std::shared_ptr<const Quantizer> quantizer_;
  std::vector<Effort> levels_;
};

}  // namespace lockstep::index::format1
