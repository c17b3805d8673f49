#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace lockstep::cli {

// Makes the flag `name`, with or without a value, a usage error that quotes `replacement`. --help
// does not list it.
inline void AddRemovedFlag(CLI::App& command, const std::string& name,
                           const std::string& replacement) {
  command.add_option(name)->expected(0, 1)->group("")->trigger_on_parse()->transform(
      [replacement](const std::string&) -> std::string {
        throw CLI::ValidationError("this flag was removed; " + replacement);
      });
}

}  // namespace lockstep::cli
