// The syntax of the file that --config names: TOML, or INI with unquoted values and ; comments.

#pragma once

#include <istream>
#include <string>
#include <vector>

namespace lockstep::config {

struct ConfigValue {
  // The content of a string, or any other value as it is written.
  std::string text;
  // The same, except that a number such as 1_000 or 0x10 is in plain decimal form.
  std::string decimal_text;

  bool operator==(const ConfigValue&) const = default;
};

struct ConfigEntry {
  std::vector<std::string> sections;
  std::string key;
  // One per element of an array.
  std::vector<ConfigValue> values;

  bool operator==(const ConfigEntry&) const = default;
};

// Throws CLI::ConfigError, which names the line.
std::vector<ConfigEntry> ReadConfigFile(std::istream& input);

}  // namespace lockstep::config
