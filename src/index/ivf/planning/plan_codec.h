// The encoding of the one pass that a router plans for all nodes (journal/ivf-plan-once.md).

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "index/ivf/planning/search_planner.h"
#include "index/quantizer.h"

namespace lockstep::index {

// The cells that a query's vector would have as a row, its second cell included, in ascending
// order. The written rows of a new topic are there, however unlikely the model finds them.
using NearestCells = std::array<uint32_t, 3>;

NearestCells FindNearestCells(InstructionSet instruction_set, const Quantizer& quantizer,
                              std::span<const float> vector);

// Replaces `bytes`. `pass` is a first pass, and no probe.
void EncodePlan(const Quantizer& quantizer, const PassPlan& pass,
                const std::optional<NearestCells>& nearest_cells, std::string& bytes);
// Returns false, and leaves any values in `pass`, unless `bytes` is a valid plan of this format for
// `quantizer`. Only then does it set `nearest_cells`.
[[nodiscard]] bool DecodePlan(std::string_view bytes, const Quantizer& quantizer, PassPlan& pass,
                              std::optional<NearestCells>& nearest_cells);

// The plan of a query with several vectors is a sequence of theirs. The second removes the first of
// those from `plans`, or returns `plans` itself if that is no such sequence, as an empty one is
// not.
void AppendVectorPlan(std::string_view plan, std::string& plans);
std::string_view TakeVectorPlan(std::string_view& plans);

}  // namespace lockstep::index
