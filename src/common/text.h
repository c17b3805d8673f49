// Tags, ids and numbers as users type or export them.

#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace lockstep {

// Every integer of a smaller magnitude is a double, and no other integer rounds to it.
inline constexpr double kExactDoubleLimit = 0x1p53;

// Returns the form in which tags are stored and compared, so that tags which look the same are
// equal: Unicode NFC with U+0020 for every kind of space, without surrounding whitespace, and
// without the invisible code points that select no glyph. Invalid UTF-8 is returned unchanged.
// `strips_selectors` also removes those that select a glyph.
std::string NormalizeText(std::string_view text, bool strips_selectors = false);

// Returns `text` without the whitespace and the byte order marks around it.
std::string_view TrimText(std::string_view text);

// Reads a decimal number, "nan" or "inf". The result is the nearest double or, from
// kExactDoubleLimit on, has 64 significant bits, so that every int64 and uint64 is exact.
std::optional<long double> ParseNumber(std::string_view text);

// Returns whether `number`, which was read from `text`, is an integer with all of its digits.
// 1.23457E+18 is not, because its writer has rounded it.
bool IsExactInteger(long double number, std::string_view text);

// Returns the start of `text` in double quotes, escaped for an error message.
std::string QuoteText(std::string_view text);

}  // namespace lockstep
