// Estimates the scores of single rows from their fine codes (fine_codes.h). The results are
// identical on every instruction set.

#pragma once

#include <cstdint>
#include <span>

#include "index/ivf/search/query_codes.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// Rows of one list.
struct FineList {
  // The fine codes of a table, whose first row has the number `first_row`.
  const uint8_t* codes;
  uint32_t first_row;
  ListTerms terms;
};

struct FineScan {
  const QueryCodes* query_codes;
  const FineList* lists;
  // Of each row: its number, and its index in `lists`.
  std::span<const uint32_t> rows;
  const uint32_t* list_indexes;
};

// Writes each row's estimate, and the standard deviation of its error.
void EstimateFineScores(InstructionSet instruction_set, const FineScan& scan, float* estimates,
                        float* errors);

}  // namespace lockstep::index
