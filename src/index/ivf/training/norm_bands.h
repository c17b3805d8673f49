#pragma once

#include <vector>

#include "index/ivf/format/ivf_model.h"

namespace lockstep::index {

// Returns bands for a sample of `norms`, which is not empty. They are narrowest among the longest
// rows, which hold most hits, and a few rows of a much higher norm get a band of their own.
NormBands ChooseNormBands(std::vector<float> norms);

}  // namespace lockstep::index
