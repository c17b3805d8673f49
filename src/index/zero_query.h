#pragma once

#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

// Returns whether `vector` gives every row the score 0. Encoders produce one for an unknown user.
bool ScoresAllRowsZero(Metric metric, std::span<const float> vector);

// Returns the true hits of a valid query with such a vector and at least one segment, of any index
// type. Reads only the rows with the lowest ids.
SearchResult ScoreLowestIds(const SearchQuery& query, InstructionSet instruction_set);

}  // namespace lockstep::index
