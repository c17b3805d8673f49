#include "index/query_planner.h"

#include "index/ivf/planning/ivf_planner.h"

namespace lockstep::index {
namespace {

class ExactPlanner final : public QueryPlanner {
 public:
  std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const override {
    return std::vector<QueryPlan>(requests.size());
  }
};

}  // namespace

absl::StatusOr<std::unique_ptr<QueryPlanner>> QueryPlanner::Create(
    const Schema& schema, const std::shared_ptr<const Quantizer>& quantizer,
    std::string_view calibration) {
  if (schema.type == IndexType::kExact) return std::make_unique<ExactPlanner>();
  LOCKSTEP_RETURN_IF_ERROR(CheckQuantizer(quantizer.get(), schema));
  return CreateIvfPlanner(quantizer, calibration);
}

}  // namespace lockstep::index
