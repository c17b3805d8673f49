// The checks that a started cluster must pass before cluster.json is written.

#pragma once

#include <vector>

#include "common/status.h"
#include "lockstep/v1/admin.pb.h"
#include "tools/launcher/process_spec.h"
#include "tools/launcher/secrets.h"

namespace lockstep::launcher {

// Requests the process's readiness endpoint. Blocks for up to 2 s.
absl::Status CheckProcessReadiness(const ProcessSpec& spec, const SecretPaths& secrets);

// Fails unless `status` shows every node and router of `specs` as live.
absl::Status CheckMembership(const v1::ClusterStatus& status,
                             const std::vector<ProcessSpec>& specs);

// Returns whether each active version has min_replicas serving replicas of every shard.
bool IsActiveVersionServing(const v1::ClusterStatus& status);

// Returns `wait`, unless `status` shows that only an operator can end it. The result is then the
// leader's refusal, or OK for a cluster that needs `lockstep restore`, which reads cluster.json.
absl::Status ExplainWait(const absl::Status& wait, const v1::ClusterStatus& status);

}  // namespace lockstep::launcher
