#pragma once

#include "common/status.h"
#include "launcher/process_spec.h"
#include "launcher/secrets.h"

namespace lockstep::launcher {

// Returns whether `spec` is an etcd member that has a log on disk.
bool HasEtcdData(const ProcessSpec& spec);

// Asks `running_member` to remove `lost_member` and to add it again under a new id, so that the
// votes that it has forgotten do not count. Safe to repeat. Fails with UNAVAILABLE until the
// running members have been connected for 5 s.
absl::Status ReplaceEtcdMember(const ProcessSpec& lost_member, const ProcessSpec& running_member,
                               const SecretPaths& secrets);

}  // namespace lockstep::launcher
