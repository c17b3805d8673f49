// Mutual exclusion between the writers of one key, for a server that ignores If-None-Match.
//
// A writer creates an object below claims/<key>/ and then lists that prefix. Listings are strongly
// consistent, so of two writers at least one sees the other. The one with the greater claim key
// withdraws, and the other waits for that. The claim of a killed writer expires by the clock of the
// store.

#pragma once

#include <string>

#include "common/status.h"
#include "common/time.h"
#include "store/store.h"

namespace lockstep::store {

inline constexpr Duration kClaimTimeout = std::chrono::minutes(1);

// Not thread-safe.
class WriteClaim {
 public:
  WriteClaim(Store& store, const std::string& key);

  // Fails with UNAVAILABLE while another writer has a claim; the call may then be repeated.
  absl::Status AcquireClaim();
  // Fails with UNAVAILABLE once a write that starts now could outlast the claim.
  absl::Status CheckHeld() const;
  // Must not be called while a write may still take effect, as after a lost response.
  void ReleaseClaim();

 private:
  Store& store_;
  const std::string prefix_;
  const std::string claim_key_;
  TimePoint claim_time_;
};

}  // namespace lockstep::store
