// Records which version each activation replaced, and from which versions a refresh derives. These
// facts decide the target of a rollback.

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/alias.h"

namespace lockstep::controller {

// More than a day of hourly refreshes.
inline constexpr int kMaxRefreshRecordCount = 32;

// Starts the digest in the record of a migrated activation whose manifest is unknown. Such a
// version can be withdrawn, but no rollback activates it.
inline constexpr std::string_view kUnknownDigestPrefix = "unknown:";

// Must precede the change of the active version to `version`. `state` is that of the alias's table.
void RecordActivatedVersion(const cluster::Alias& alias, const internal::VersionEntry& version,
                            bool is_rollback, internal::ControllerState& state);

// Returns the alias in which version `name` is resident, else the one in which it was last active,
// else `default`.
cluster::Alias FindAliasOfVersion(const internal::RoutingTable& table, const std::string& name);

// Returns whether the active version is `name`, or derives from it through refreshes.
bool IsInActiveLineage(const cluster::Alias& alias, const std::string& name);

// Returns the manifest digest of that version `name`.
std::optional<std::string> FindDigestInActiveLineage(const cluster::Alias& alias,
                                                     const std::string& name);

// Returns whether the active version derives from that one through at least one refresh.
bool IsBaseOfActive(const cluster::Alias& alias, const std::string& manifest_digest);

// Returns the oldest version of the active lineage, if it has an unknown base that may derive from
// version `name`.
std::optional<std::string> FindPossibleRefresh(const cluster::Alias& alias,
                                               const std::string& name);

bool HasActivationRecord(const cluster::Alias& alias, const std::string& manifest_digest);

// Returns the version that `rollback --from name` activates. Unset if `name` is not in the active
// lineage, or has replaced no version.
std::optional<internal::VersionReference> FindReplacedVersion(const cluster::Alias& alias,
                                                              const std::string& name);

// Unset unless the table shows that `name` has been active, and with which manifest.
std::optional<internal::VersionReference> FindEarlierVersion(const cluster::Alias& alias,
                                                             const std::string& name);

// Returns the name of every version that FindReplacedVersion can return or withdraw.
std::vector<std::string> ListRollbackTargets(const cluster::Alias& alias);

}  // namespace lockstep::controller
