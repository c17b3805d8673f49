// The ids that `blocklist` and `get` take as arguments or in a text file.

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/command.h"
#include "cluster/blocklist/blocklist.h"
#include "common/status.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::cli {

// Adds the positional arguments.
void AddIdArguments(CLI::App& command, std::vector<std::string>& ids);

// The kinds of ids that a text may name.
struct IdTypes {
  bool has_unsigned = false;
  bool has_signed = false;
  bool has_strings = false;
  // Another spelling of an integer, such as "007", names only a string.
  bool requires_canonical_integers = false;
};

inline constexpr IdTypes kAllIdTypes = {true, true, true};

// Returns the types of the active, previous and staged versions, or all if there is no version.
IdTypes GetIdTypes(const v1::ClusterStatus& status);

// Appends what `text` names in each of `types`, or fails if that is nothing. A string that is a
// plain number becomes an integer, which is its id in every type of version.
absl::Status AppendId(std::string_view text, IdTypes types, cluster::BlockedItems& items);

// Reads one id per line, and skips empty lines. The path "-" is standard input.
absl::Status ReadIdFile(const std::string& path, IdTypes types, cluster::BlockedItems& items);

}  // namespace lockstep::cli
