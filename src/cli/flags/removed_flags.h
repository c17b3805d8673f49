#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace lockstep::cli {

// Makes the flag `name`, with or without a value, a usage error that quotes `replacement`. --help
// does not list it.
inline void AddRemovedFlag(CLI::App& command, const std::string& name,
                           const std::string& replacement) {
  std::string message = "this flag was removed; " + replacement;
  // CLI11 omits the name of a hidden flag from the error of a validator, so the callback throws.
  command
      .add_option(name,
                  [=](const CLI::results_t&) -> bool { throw CLI::ValidationError(name, message); })
      ->expected(0, 1)
      ->group("")
      ->trigger_on_parse();
}

}  // namespace lockstep::cli
