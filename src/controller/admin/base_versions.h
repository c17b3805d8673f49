#pragma once

#include "cluster/alias.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::controller {

// Fills `version.earlier_bases` from the manifests that the store still has.
absl::Status ReadEarlierBases(store::Store& store, const cluster::Alias& alias,
                              internal::VersionEntry& version);

}  // namespace lockstep::controller
