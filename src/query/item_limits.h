// The limits of one GetItems call.

#pragma once

#include <cstddef>

namespace lockstep::query {

inline constexpr int kMaxItemCount = 1000;
// Of the encoded items. Twice the size of that many vectors of the highest dimension.
inline constexpr size_t kMaxItemBytes = 32 << 20;

}  // namespace lockstep::query
