// Any file gives entries or a CLI::ConfigError, and the same result with a byte order mark and
// CRLF.

#include <CLI/Error.hpp>
#include <optional>
#include <sstream>

#include "absl/strings/str_replace.h"
#include "common/status.h"
#include "config/config_file.h"

namespace {

std::optional<std::vector<lockstep::config::ConfigEntry>> TryReadEntries(const std::string& text) {
  std::istringstream input(text);
  try {
    return lockstep::config::ReadConfigFile(input);
  } catch (const CLI::ConfigError&) {
    return std::nullopt;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  const auto entries = TryReadEntries(text);
  if (text.find('\r') == std::string::npos && !text.starts_with("\ufeff")) {
    LOCKSTEP_CHECK(entries ==
                   TryReadEntries("\ufeff" + absl::StrReplaceAll(text, {{"\n", "\r\n"}})));
  }
  return 0;
}
