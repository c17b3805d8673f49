#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/codes/codebook.h"

namespace lockstep::index {

// What a ListScanner needs of a query, for every list of one codebook. Its memory can be reused.
struct QueryTables {
  // `alpha` and `vector`, which is p, are defined in code_layout.h.
  void BuildTables(const Codebook& codebook, float alpha, std::span<const float> vector);
};

}  // namespace lockstep::index
