// The router plans an `ivf` search once for all its nodes (journal/ivf-plan-once.md).

#pragma once

#include <memory>

#include "index/catalog_planner.h"
#include "index/ivf/planning/search_parameters.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// What the plans of one version are made from. Immutable.
struct PlanningModel {
  std::shared_ptr<const index::Quantizer> quantizer;
  index::CalibratedParameters calibration;
};

// Returns true if it has made a plan in `query.planner`. Otherwise each node plans for itself.
bool PlanSearch(Query& query);

}  // namespace lockstep::router
