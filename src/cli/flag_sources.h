#pragma once

#include <CLI/CLI.hpp>

namespace lockstep::cli {

// Lets LOCKSTEP_* variables and --config FILE set the long flags of all subcommands of `program`.
// The command line takes precedence over a variable, and a variable over the file. Also
// restricts every numeric flag to finite decimal values, whatever their source.
void AddFlagSources(CLI::App& program);

}  // namespace lockstep::cli
