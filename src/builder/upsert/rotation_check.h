#pragma once

#include <span>

#include "manifest/space_check.h"

namespace lockstep::builder {

inline constexpr size_t kMinRotationPairCount = 32;

// Returns whether the candidate vectors are unrelated to the reference vectors of the same items,
// although the items are as similar to one another as before. That distinguishes another model from
// items that changed, which an upsert consists of. Fewer than kMinRotationPairCount pairs give
// false.
bool IsFromAnotherModel(std::span<const manifest::VectorPair> pairs);

}  // namespace lockstep::builder
