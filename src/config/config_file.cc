#include "config/config_file.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <CLI/Error.hpp>
#include <algorithm>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"

namespace lockstep::config {
namespace {

constexpr size_t kMaxConfigBytes = 64 << 10;
constexpr size_t kMaxSectionDepth = 4;

CLI::ConfigError MakeLineError(size_t line_number, std::string_view cause) {
  return CLI::ConfigError(fmt::format("--config: line {}: {}", line_number, cause));
}

std::optional<toml::table> TryParseToml(const std::string& text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error&) {
    return std::nullopt;
  }
}

// Returns `line` up to a # or ; comment outside quotes.
absl::string_view RemoveComment(absl::string_view line) {
  char open_quote = 0;
  for (size_t index = 0; index < line.size(); ++index) {
    const char character = line[index];
    const bool starts_token = index == 0 || absl::StrContains(" \t=[,", line[index - 1]);
    if (open_quote != 0) {
      if (character == open_quote) open_quote = 0;
      if (character == '\\' && open_quote == '"') ++index;
    } else if (character == '#' || (character == ';' && starts_token)) {
      return line.substr(0, index);
    } else if (starts_token && (character == '"' || character == '\'')) {
      open_quote = character;
    }
  }
  return line;
}

// Quotes the value of an INI line. A key without a value is true.
std::string ConvertIniLine(absl::string_view raw_line, size_t line_number) {
  std::string line(absl::StripAsciiWhitespace(RemoveComment(raw_line)));
  if (line.empty() || !absl::ascii_isalpha(line.front()) || TryParseToml(line)) return line;
  const size_t separator = line.find('=');
  if (separator == std::string::npos) return line + " = true";
  absl::string_view value =
      absl::StripAsciiWhitespace(absl::string_view(line).substr(separator + 1));
  for (const char* character : {"\u00a0", "\u201c", "\u2018"}) {
    if (absl::StartsWith(value, character)) {
      throw MakeLineError(line_number, "replace the non-ASCII space or quotes by ASCII ones");
    }
  }
  const bool is_array = absl::StartsWith(value, "[") && absl::EndsWith(value, "]");
  if (is_array) value = value.substr(1, value.size() - 2);
  if (value.find_first_of("\"'") < (is_array ? value.size() : 1) ||
      (!is_array && absl::StartsWith(value, "[") && !absl::StrContains(value, "]"))) {
    return line;
  }
  std::vector<std::string> elements;
  for (const absl::string_view element :
       absl::StrSplit(value, absl::ByAnyChar(", \t"), absl::SkipEmpty())) {
    elements.push_back(absl::StrReplaceAll(element, {{"\\", "\\\\"}, {"\"", "\\\""}}));
  }
  return fmt::format("{} = [\"{}\"]", line.substr(0, separator), fmt::join(elements, "\", \""));
}

// Returns the source text of a value that is on one line. Columns count code points from 1.
std::string GetSourceText(const toml::node& node, const std::vector<std::string>& lines) {
  const toml::source_region& source = node.source();
  std::string text;
  size_t column = 0;
  for (const char byte : lines.at(source.begin.line - 1)) {
    if ((byte & 0xC0) != 0x80) ++column;
    if (column >= source.begin.column && column < source.end.column) text += byte;
  }
  return text;
}

ConfigValue ConvertValue(const toml::node& node, const std::vector<std::string>& lines) {
  if (!node.is_value()) {
    throw MakeLineError(node.source().begin.line, "an array may not hold arrays or tables");
  }
  if (const auto* string = node.as_string()) return {string->get(), string->get()};
  const std::string text = GetSourceText(node, lines);
  if (const auto* integer = node.as_integer()) return {text, fmt::to_string(integer->get())};
  return {text, absl::StrReplaceAll(text, {{"_", ""}})};
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxSectionDepth bounds it.
void CollectEntries(const toml::table& table, const std::vector<std::string>& sections,
                    const std::vector<std::string>& lines, std::vector<ConfigEntry>& entries) {
  if (sections.size() > kMaxSectionDepth) {
    throw MakeLineError(table.source().begin.line, "the section name has too many parts");
  }
  for (const auto& [key, node] : table) {
    if (const toml::table* section = node.as_table()) {
      std::vector<std::string> path = sections;
      if (!absl::EqualsIgnoreCase(std::string(key), "default")) path.emplace_back(key);
      CollectEntries(*section, path, lines, entries);
      continue;
    }
    ConfigEntry& entry = entries.emplace_back(ConfigEntry{sections, std::string(key)});
    if (const toml::array* array = node.as_array()) {
      for (const toml::node& element : *array) entry.values.push_back(ConvertValue(element, lines));
    } else {
      entry.values.push_back(ConvertValue(node, lines));
    }
  }
}

}  // namespace

std::vector<ConfigEntry> ReadConfigFile(std::istream& input) {
  std::string text(kMaxConfigBytes + 1, '\0');
  text.resize(input.read(text.data(), std::ssize(text)).gcount());
  if (text.size() > kMaxConfigBytes) {
    throw CLI::ConfigError(fmt::format("--config: the file exceeds {} bytes", kMaxConfigBytes));
  }
  text = absl::StrReplaceAll(absl::StripPrefix(text, "\ufeff"), {{"\r\n", "\n"}, {"\r", "\n"}});
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  std::optional<toml::table> table = TryParseToml(text + "\n");
  if (!table) {
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index] = ConvertIniLine(lines[index], index + 1);
    }
    try {
      table = toml::parse(fmt::format("{}\n", fmt::join(lines, "\n")));
    } catch (const toml::parse_error& error) {
      throw MakeLineError(error.source().begin.line, error.description());
    }
  }
  std::vector<ConfigEntry> entries;
  CollectEntries(*table, {}, lines, entries);
  return entries;
}

}  // namespace lockstep::config
