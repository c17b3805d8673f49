// The log, and the escaping that keeps users' text from forging a line or driving a terminal.

#pragma once

#include <string>
#include <string_view>

namespace lockstep {

// Replaces each C0 and C1 control character, line separator and bidirectional override by \u{HEX}.
std::string EscapeControlCharacters(std::string_view text);

// Logs to standard error, one escaped line for each message, at the level of SPDLOG_LEVEL.
void ConfigureLogging();

}  // namespace lockstep
