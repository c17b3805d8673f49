#pragma once

#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

// Returns the true hits of a valid query with at least one segment, of any index type, by reading
// the vector of every row that passes its filter. Thread-safe.
SearchResult ScoreAllRows(const SearchQuery& query, InstructionSet instruction_set);

// Returns whether `vector` gives every row the score 0. Encoders produce one for an unknown user.
bool ScoresAllRowsZero(Metric metric, std::span<const float> vector);

// As ScoreAllRows for such a vector, but reads only the rows with the lowest ids.
SearchResult ScoreLowestIds(const SearchQuery& query, InstructionSet instruction_set);

}  // namespace lockstep::index
