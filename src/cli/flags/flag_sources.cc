#include "cli/flags/flag_sources.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "common/text.h"
#include "config/config_file.h"

namespace lockstep::cli {
namespace {

std::string GetVariableName(const std::string& flag_name) {
  return "LOCKSTEP_" + absl::AsciiStrToUpper(absl::StrReplaceAll(flag_name, {{"-", "_"}}));
}

// An empty variable counts as unset, as it does for CLI11.
std::string ReadVariable(const std::string& flag_name) {
  const char* const value = std::getenv(GetVariableName(flag_name).c_str());
  return value == nullptr ? "" : value;
}

// CLI11 reads 010 as octal, wraps -1 around and saturates on overflow. This rewrites `text` to the
// decimal form that it reads correctly, or returns an error message.
template <typename Integer>
std::string NormalizeInteger(std::string& text) {
  Integer value = 0;
  if (!absl::SimpleAtoi(text, &value)) {
    return fmt::format("expected a decimal integer from {} to {}, got {}",
                       std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max(),
                       QuoteText(text));
  }
  text = fmt::to_string(value);
  return "";
}

// NaN would pass every range check, and CLI11 reads an empty value as 0.
std::string CheckFinite(const std::string& text) {
  double value = 0;
  if (absl::SimpleAtod(text, &value) && std::isfinite(value)) return "";
  return fmt::format("expected a finite number, got {}", QuoteText(text));
}

// CLI11 reads any text that starts with a positive number, such as 1h, as true.
std::string CheckBoolean(const std::string& text) {
  bool value = false;
  const std::string word = absl::AsciiStrToLower(text);
  if (absl::SimpleAtob(word, &value) || word == "on" || word == "off") return "";
  return fmt::format("expected true or false, got {}", QuoteText(text));
}

void AddValueCheck(CLI::Option& flag) {
  if (flag.get_expected_max() == 0) {
    flag.check(CLI::Validator(CheckBoolean, ""));
    return;
  }
  const std::string type_name = flag.get_type_name();
  if (type_name.starts_with("UINT")) flag.transform(CLI::Validator(NormalizeInteger<uint64_t>, ""));
  if (type_name.starts_with("INT")) flag.transform(CLI::Validator(NormalizeInteger<int64_t>, ""));
  if (type_name.starts_with("FLOAT")) flag.check(CLI::Validator(CheckFinite, ""));
}

// Binds each long flag below `command` to its variable, and adds its name to `flag_names`.
void BindVariables(CLI::App& command, std::set<std::string>& flag_names) {
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    subcommand->fallthrough();
    for (CLI::Option* flag : subcommand->get_options()) {
      AddValueCheck(*flag);
      if (flag->get_lnames().empty() || flag == subcommand->get_help_ptr()) continue;
      flag->envname(GetVariableName(flag->get_lnames().front()));
      flag_names.insert(flag->get_lnames().front());
    }
    BindVariables(*subcommand, flag_names);
  }
}

// Reads TOML or INI. A key outside any section applies to every command that has that flag, so one
// file can serve all commands. A key in a [command] section takes precedence.
class SharedConfig final : public CLI::ConfigTOML {
 public:
  SharedConfig(const CLI::App& program, std::set<std::string> flag_names)
      : program_(program), flag_names_(std::move(flag_names)) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    std::vector<config::ConfigEntry> entries = config::ReadConfigFile(input);
    // CLI11 keeps the first value that a flag gets.
    std::ranges::stable_partition(entries,
                                  [](const auto& entry) { return !entry.sections.empty(); });
    std::vector<CLI::ConfigItem> applicable_items;
    for (const config::ConfigEntry& entry : entries) {
      CLI::ConfigItem item{entry.sections, absl::StrReplaceAll(entry.key, {{"_", "-"}})};
      CheckItem(item);
      if (!ReadVariable(item.name).empty()) continue;
      const CLI::Option* const flag = AssignCommand(item);
      if (flag == nullptr || entry.values.empty()) continue;
      // `version = 1.10` names the version "1.10", not the number 1.1.
      const bool is_text = flag->get_type_name().starts_with("TEXT");
      for (const config::ConfigValue& value : entry.values) {
        if (flag->get_expected_min() == 0 && value.text.empty()) {
          throw CLI::ConfigError(
              fmt::format("--config: {} is empty, expected true or false", item.name));
        }
        item.inputs.push_back(is_text ? value.text : value.decimal_text);
      }
      applicable_items.push_back(std::move(item));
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

  // Points `item` at the running command or subcommand that has its flag, and returns the flag or
  // null.
  const CLI::Option* AssignCommand(CLI::ConfigItem& item) const {
    std::vector<std::string> path;
    for (const CLI::App* command = &program_; !command->get_subcommands().empty();) {
      command = command->get_subcommands().front();
      path.push_back(command->get_name());
      const bool is_in_section =
          std::ranges::mismatch(item.parents, path).in1 == item.parents.end();
      const CLI::Option* const flag = command->get_option_no_throw("--" + item.name);
      if (is_in_section && flag != nullptr) {
        item.parents = path;
        return flag;
      }
    }
    return nullptr;
  }

  const CLI::App& program_;
  std::set<std::string> flag_names_;
};

}  // namespace

void AddFlagSources(CLI::App& program) {
  std::set<std::string> flag_names;
  BindVariables(program, flag_names);
  // CLI11 reads the file before any variable, so LOCKSTEP_CONFIG is a required default.
  const std::string config_path = ReadVariable("config");
  program.set_config("--config", config_path, "A TOML or INI file of flag values",
                     /*config_required=*/!config_path.empty());
  program.config_formatter(std::make_shared<SharedConfig>(program, std::move(flag_names)));
}

FlagSource GetFlagSource(const CLI::App& command, const std::string& name) {
  const CLI::Option* const flag = command.get_option("--" + name);
  if (flag->empty()) return FlagSource::kNone;
  if (std::ranges::count(command.parse_order(), flag) > 0) return FlagSource::kCommandLine;
  return ReadVariable(name).empty() ? FlagSource::kConfigFile : FlagSource::kVariable;
}

}  // namespace lockstep::cli
