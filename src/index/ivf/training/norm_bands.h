#pragma once

#include <span>

#include "index/ivf/format/ivf_model.h"

namespace lockstep::index {

// Returns bands for a descending sample of priorities, `norms`, which is not empty. They are
// narrowest among the first rows, which hold most hits, but each has at least `min_fraction` of the
// rows.
Bands ChooseBands(std::span<const float> norms, double min_fraction);

}  // namespace lockstep::index
