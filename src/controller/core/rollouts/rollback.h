// `rollback --from` and `rollback --to`. The response has a rollout id only if there is an
// activation to wait for.

#pragma once

#include <optional>
#include <span>
#include <string>

#include "controller/core/rollouts/validations.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

enum class RollbackDirection : uint8_t { kFrom, kTo };

// Returns the version that the rollback would activate if `table` has no entry for it. The caller
// then reads that entry from the store, and passes it as `stored`. Otherwise `stored` is ignored.
std::optional<internal::VersionReference> FindUnlistedRollbackTarget(
    const internal::RoutingTable& table, const std::string& version, RollbackDirection direction);

CommandResult StartRollbackFrom(TableUpdate& update, std::span<const Validation> validations,
                                const std::string& version, const internal::VersionEntry& stored);
CommandResult StartRollbackTo(TableUpdate& update, const std::string& version,
                              const internal::VersionEntry& stored);

}  // namespace lockstep::controller
