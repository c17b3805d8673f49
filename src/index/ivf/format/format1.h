// What is read of a quantizer of format 1. A search of such a version scores every row.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/query_planner.h"
#include "index/types.h"

namespace lockstep::index {

struct Format1Projection {
  // `bytes` follow the format version. Damaged ones give DATA_LOSS.
  static absl::StatusOr<Format1Projection> Parse(std::string_view bytes);

  // Returns a plan with which a node that has the engine of format 1 scans every row. A router
  // needs it during a rolling upgrade.
  std::string PlanQuery(const PlanRequest& request) const;

  Schema schema;
  uint32_t rank = 0;
  float input_scale = 1;
  std::vector<float> mean;
  // `rank` values per dimension.
  std::vector<float> matrix;
};

}  // namespace lockstep::index
