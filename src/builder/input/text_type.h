// The type of an attribute whose text file declares none.

#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "index/columns/columns.h"

namespace lockstep::builder {

// For the text of a number: whether it is a code such as 007, +49 or 12E4, which as a number could
// equal another code.
bool IsCode(std::string_view text);

// Codes and integers of 30 digits stay strings. Integers with a decimal point are float64, unless
// that would round one. Empty lines are missing values.
index::ValueType InferTextType(const index::ValueList& lines);

// For `lines` whose inferred type is string: if they seem to be numbers nevertheless, returns the
// first row that is no plain number, such as n/a or 1,250.0 among prices.
std::optional<size_t> FindIrregularNumber(const index::ValueList& lines);

}  // namespace lockstep::builder
