#pragma once

#include <bit>
#include <span>
#include <string_view>

namespace lockstep {

static_assert(std::endian::native == std::endian::little, "the file formats are little-endian");

// Returns the memory of a contiguous range of numbers.
template <typename Range>
std::string_view ViewBytes(const Range& values) {
  return {reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()};
}

}  // namespace lockstep
