// The conditions that `status`, the page and the alerts report. docs/operations/monitoring.md lists
// them.

#pragma once

#include <string>

#include "controller/core/rollouts/rollout.h"
#include "controller/core/snapshot.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

enum class Severity : uint8_t { kWarning, kCritical };

// Adds to `problems`, which keeps the critical ones first, and to `warnings`.
void AddProblem(v1::ClusterStatus& status, const std::string& name, Severity severity,
                const std::string& message);

// Adds the problems that the table and the reports show. `status` is otherwise complete.
void AddClusterProblems(const Snapshot& snapshot, const Progress& progress,
                        v1::ClusterStatus& status);

}  // namespace lockstep::controller
