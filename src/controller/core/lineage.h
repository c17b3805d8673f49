// Records which version each activation replaced, and from which versions a refresh derives. These
// facts decide the target of a rollback.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::controller {

// Must precede the change of `table.active()` to `version`.
void RecordActivatedVersion(internal::RoutingTable& table, const internal::VersionEntry& version,
                            bool is_rollback);

// Returns whether the active version is `name`, or derives from it through refreshes.
bool IsInActiveLineage(const internal::RoutingTable& table, const std::string& name);

// Returns the version that `rollback --from name` activates. Unset if `name` is not in the active
// lineage, or has replaced no version.
std::optional<internal::VersionReference> FindReplacedVersion(const internal::RoutingTable& table,
                                                              const std::string& name);

// Unset unless the table shows that `name` has been active. The digest is empty if it is unknown.
std::optional<internal::VersionReference> FindEarlierVersion(const internal::RoutingTable& table,
                                                             const std::string& name);

// Returns the name of every version that FindReplacedVersion can return.
std::vector<std::string> ListRollbackTargets(const internal::RoutingTable& table);

}  // namespace lockstep::controller
