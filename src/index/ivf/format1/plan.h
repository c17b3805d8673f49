// What the router decides once per query and sends to every node.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/format1/effort.h"
#include "index/ivf/format1/quantizer.h"

namespace lockstep::index::format1 {

// The first `band_count` lists of `cell`, which are adjacent in a segment.
struct Probe {
  uint32_t cell = 0;
  uint32_t band_count = 0;

  bool operator==(const Probe&) const = default;
};

enum class ScanMode : uint8_t {
  kProbes,
  // The node chooses the cells, because only it knows which rows pass the filter.
  kFiltered,
  kExhaustive,
};

struct Plan {
  ScanMode mode = ScanMode::kProbes;
  Effort effort;
  ProjectedQuery query;
  // In ascending order of cell.
  std::vector<Probe> probes;
};

// About 90 bytes at rank 56, and 2 per probe.
std::string SerializePlan(const Plan& plan);

// Reuses the memory of `plan`. Any bytes that a search could not follow give INVALID_ARGUMENT.
absl::Status ParsePlan(std::string_view bytes, const Quantizer& quantizer, Plan& plan);

}  // namespace lockstep::index::format1
