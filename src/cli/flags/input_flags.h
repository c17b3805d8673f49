#pragma once

#include <CLI/CLI.hpp>

#include "builder/input/build_input.h"

namespace lockstep::cli {

// Adds the flags that name the files of the items. `files` must outlive `command`.
void AddInputFlags(CLI::App& command, builder::InputFiles& files);

}  // namespace lockstep::cli
