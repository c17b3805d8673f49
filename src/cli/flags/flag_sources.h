#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>

namespace lockstep::cli {

// Lets LOCKSTEP_* variables and --config FILE set the long flags of all subcommands of `program`.
// The command line takes precedence over a variable, and a variable over the file. Also
// restricts every numeric flag to finite decimal values, whatever their source.
void AddFlagSources(CLI::App& program);

// In ascending order of precedence.
enum class FlagSource : uint8_t { kNone, kConfigFile, kVariable, kCommandLine };

// Returns where the parsed `command` got the value of its flag `name` from.
FlagSource GetFlagSource(const CLI::App& command, const std::string& name);

}  // namespace lockstep::cli
