#pragma once

#include <set>
#include <string>
#include <vector>

#include "controller/leader/leader.h"

namespace lockstep::controller {

// Writes again the names of the versions in use that the store lacks. `gc` deletes a name before it
// learns that a rollout of that version has just started, and may crash before it has written the
// name again. Blocks.
absl::Status RestoreVersionNames(const Leader& leader, store::Store& store);

// Returns whether the store is reachable and lacks the manifest of `version`, as after it was
// restored from an earlier backup. Blocks.
bool IsVersionLost(store::Store& store, const internal::VersionEntry& version);

// Finds the resident versions of which the store lacks a blob. Not thread-safe.
class LostVersionFinder {
 public:
  // Returns their names; none on a standby. Blocks.
  std::vector<std::string> ListLostVersions(const Leader& leader, store::Store& store);

 private:
  // The manifests whose blobs the store had in `term_`. A restore of the store begins a new term.
  std::set<std::string> complete_digests_;
  int64_t term_ = 0;
};

}  // namespace lockstep::controller
