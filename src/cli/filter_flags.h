// The flags that describe a filter.

#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace lockstep::cli {

// Adds a repeatable flag whose values have the syntax of a line of a tag file. `tags` must outlive
// `command`.
void AddTagFlag(CLI::App& command, const std::string& name, std::vector<std::string>& tags,
                const std::string& description);

}  // namespace lockstep::cli
