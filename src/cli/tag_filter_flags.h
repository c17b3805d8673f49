#pragma once

#include "cli/filter_flags.h"

namespace lockstep::cli {

// Adds --all-of, --any-of and --none-of. `filter` has a vector of tags for each, and must outlive
// `command`.
template <typename Filter>
void AddTagFilterFlags(CLI::App& command, Filter& filter) {
  AddTagFlag(command, "--all-of", filter.all_of, "Require each of these tags");
  AddTagFlag(command, "--any-of", filter.any_of, "Require one of these tags");
  AddTagFlag(command, "--none-of", filter.none_of, "Omit items with one of these tags");
}

}  // namespace lockstep::cli
