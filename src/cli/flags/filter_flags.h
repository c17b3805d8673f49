// The flags that describe a filter.

#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "lockstep/v1/search.pb.h"

namespace lockstep::cli {

// Adds a flag that calls `add_value` for each of its values, exactly as it was written.
void AddRepeatableFlag(CLI::App& command, const std::string& name,
                       std::function<void(const std::string&)> add_value,
                       const std::string& description);

// Adds the flags for tags, --range, --group-limit and --return-attributes, which set the fields of
// `request`. That must outlive `command`.
void AddFilterFlags(CLI::App& command, v1::SearchRequest& request);

}  // namespace lockstep::cli
