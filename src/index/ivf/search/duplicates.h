#pragma once

#include <cstddef>

#include "index/ivf/search/candidate_buffer.h"
#include "index/ivf/search/row_set.h"

namespace lockstep::index {

// Equal rows rank by id, so of any number of them only the `hit_count` with the lowest ids can be
// hits. Erases the others from `candidates`, which spares reading their vectors.
void EraseSurplusDuplicates(size_t hit_count, const RowSet& rows, CandidateBuffer& candidates);

}  // namespace lockstep::index
