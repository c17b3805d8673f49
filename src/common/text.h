// The canonical form of text that users type or export.

#pragma once

#include <string>
#include <string_view>

namespace lockstep {

// Returns the form in which tags are stored and compared, so that tags which look the same are
// equal: Unicode NFC without default-ignorable code points (byte order marks, zero-width spaces,
// direction marks), with U+0020 for every kind of space, and without surrounding whitespace.
// Invalid UTF-8 is returned unchanged.
std::string NormalizeText(std::string_view text);

// Returns `text` without the whitespace and the default-ignorable code points around it.
std::string_view TrimText(std::string_view text);

// Returns the start of `text` in double quotes, escaped for an error message.
std::string QuoteText(std::string_view text);

}  // namespace lockstep
