// Numbers that a column's type does not have, and conversions between float types.

#pragma once

#include <string>
#include <string_view>

#include "index/columns/value.h"

namespace lockstep::index {

// Of a number with a fractional part in an int64 column. Only writes produce one.
inline constexpr size_t kFractionBytes = 2 * kNumberBytes;

// Encodes `number`, from -2^63 to below 2^63, for an int64 column. A fraction is its floor and then
// its float64 encoding, so it sorts between the neighbouring integers.
std::string EncodeIntegerOrFraction(double number);
// `bytes` has kFractionBytes.
double DecodeFraction(std::string_view bytes);

// Returns `number` in the precision of the float type `type`; infinite beyond its range.
double RoundFloat(double number, ValueType type);

// Returns the double with the shortest decimal form of `value`, such as 9.99 for 9.99F.
double WidenFloat(float value);

}  // namespace lockstep::index
