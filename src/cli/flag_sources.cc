#include "cli/flag_sources.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <sstream>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"

namespace lockstep::cli {
namespace {

std::string GetVariableName(const std::string& flag_name) {
  return "LOCKSTEP_" + absl::AsciiStrToUpper(absl::StrReplaceAll(flag_name, {{"-", "_"}}));
}

// Binds each long flag below `command` to its variable, and adds its name to `flag_names`.
void BindVariables(CLI::App& command, std::set<std::string>& flag_names) {
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    subcommand->fallthrough();
    for (CLI::Option* flag : subcommand->get_options()) {
      if (flag->get_lnames().empty() || flag == subcommand->get_help_ptr()) continue;
      flag->envname(GetVariableName(flag->get_lnames().front()));
      flag_names.insert(flag->get_lnames().front());
    }
    BindVariables(*subcommand, flag_names);
  }
}

// Returns `line` up to its comment. Fails for text that CLI11 would silently make part of a value.
std::string RemoveComment(const std::string& line, int line_number) {
  std::string content;
  for (size_t index = 0; index < line.size() && line[index] != '#'; ++index) {
    const auto make_error = [&](const char* cause) {
      return CLI::ConfigError(fmt::format("--config: line {}: {}: {:?}", line_number, cause, line));
    };
    const char previous = content.empty() ? ' ' : content.back();
    const bool starts_token = absl::StrContains(" \t=[,", previous);
    if (starts_token && line[index] == ';') break;
    if (starts_token && (line[index] == '"' || line[index] == '\'')) {
      const size_t end = line.find(line[index], index + 1);
      if (end == std::string::npos) throw make_error("a quote is not closed");
      content += line.substr(index, end + 1 - index);
      index = end;
    } else if (const std::string_view rest = std::string_view(line).substr(index);
               rest.starts_with("\u00a0") || rest.starts_with("\u201c") ||
               rest.starts_with("\u2018")) {
      throw make_error("replace the non-ASCII space or quotes by ASCII ones");
    } else {
      content += line[index];
    }
  }
  return std::string(absl::StripAsciiWhitespace(content));
}

// Returns one line for each key and section, without comments. CLI11 2.1 cuts a quoted value at #,
// and misreads comments after a section or inside an array.
std::string NormalizeConfig(std::istream& input) {
  const std::string text(std::istreambuf_iterator<char>(input), {});
  const std::string lines =
      absl::StrReplaceAll(absl::StripPrefix(text, "\xEF\xBB\xBF"), {{"\r\n", "\n"}, {"\r", "\n"}});
  std::string result;
  int line_number = 0;
  int open_array_line_number = 0;
  for (const absl::string_view raw_line : absl::StrSplit(lines, '\n')) {
    std::string line = RemoveComment(std::string(raw_line), ++line_number);
    if (open_array_line_number == 0) {
      if (line.starts_with('[')) std::erase(line, ' ');
      const std::pair<std::string, std::string> entry =
          absl::StrSplit(line, absl::MaxSplits('=', 1));
      const absl::string_view value = absl::StripAsciiWhitespace(entry.second);
      if (absl::StartsWith(value, "[")) open_array_line_number = line_number;
    } else if (line.starts_with('[')) {
      break;
    }
    if (line.ends_with(']')) open_array_line_number = 0;
    result += line + (open_array_line_number == 0 ? "\n" : "");
  }
  if (open_array_line_number == 0) return result;
  throw CLI::ConfigError(
      fmt::format("--config: line {}: the array is not closed", open_array_line_number));
}

// Reads TOML or INI. A key outside any section applies to every command that has that flag, so one
// file can serve all commands. A key in a [command] section takes precedence.
class SharedConfig final : public CLI::ConfigTOML {
 public:
  SharedConfig(const CLI::App& program, std::set<std::string> flag_names)
      : program_(program), flag_names_(std::move(flag_names)) {
    // NormalizeConfig removes the comments.
    comment('\0');
  }

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    std::istringstream normalized(NormalizeConfig(input));
    std::vector<CLI::ConfigItem> items = CLI::ConfigTOML::from_config(normalized);
    // CLI11 keeps the first value that a flag gets.
    std::ranges::stable_partition(items, [](const auto& item) { return !item.parents.empty(); });
    std::vector<CLI::ConfigItem> applicable_items;
    for (CLI::ConfigItem& item : items) {
      // CLI11 marks the start and the end of a section with these names.
      if (item.name == "++" || item.name == "--") continue;
      item.name = absl::StrReplaceAll(item.name, {{"_", "-"}});
      CheckItem(item);
      if (std::getenv(GetVariableName(item.name).c_str()) == nullptr && AssignCommand(item)) {
        applicable_items.push_back(std::move(item));
      }
    }
    return applicable_items;
  }

 private:
  void CheckItem(const CLI::ConfigItem& item) const {
    const auto is_section = [&](const CLI::App* command) {
      return command->get_name() == item.parents.front();
    };
    if (!flag_names_.contains(item.name) ||
        (!item.parents.empty() && program_.get_subcommands(is_section).empty())) {
      throw CLI::ConfigError(fmt::format("--config: unknown key {:?}", item.fullname()));
    }
  }

  // Points `item` at the running command or subcommand that has its flag, if there is one.
  bool AssignCommand(CLI::ConfigItem& item) const {
    std::vector<std::string> path;
    for (const CLI::App* command = &program_; !command->get_subcommands().empty();) {
      command = command->get_subcommands().front();
      path.push_back(command->get_name());
      const bool is_in_section =
          std::ranges::mismatch(item.parents, path).in1 == item.parents.end();
      if (is_in_section && command->get_option_no_throw("--" + item.name) != nullptr) {
        item.parents = path;
        return true;
      }
    }
    return false;
  }

  const CLI::App& program_;
  std::set<std::string> flag_names_;
};

}  // namespace

void AddFlagSources(CLI::App& program) {
  std::set<std::string> flag_names;
  BindVariables(program, flag_names);
  program.set_config("--config", "", "A TOML or INI file of flag values");
  program.config_formatter(std::make_shared<SharedConfig>(program, std::move(flag_names)));
}

}  // namespace lockstep::cli
