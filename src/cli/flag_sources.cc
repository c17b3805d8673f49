#include "cli/flag_sources.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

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

// Reads TOML or INI. A key outside any section applies to every command that has that flag, so one
// file can serve all commands. A key in a [command] section takes precedence.
class SharedConfig final : public CLI::ConfigTOML {
 public:
  SharedConfig(const CLI::App& program, std::set<std::string> flag_names)
      : program_(program), flag_names_(std::move(flag_names)) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    std::vector<CLI::ConfigItem> items = CLI::ConfigTOML::from_config(input);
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
