// Turns the profile of the active version into that of the catalog at a candidate's export.

#pragma once

#include <cstddef>

#include "common/status.h"
#include "store/store.h"
#include "validation/content_profile.h"
#include "validation/written_items.h"

namespace lockstep::validation {

// Applies to `active_profile` each item's changes up to its export position in `candidate`.
// Removes from both profiles what later changes replace: the candidate never serves its own value
// of that, and the export may have caught any of those changes. If the written items take over
// `max_size_bytes`, the counts become estimates from the same sample of ids in both profiles.
// A missing or corrupt blob gives DATA_LOSS for `active`, and FAILED_PRECONDITION for `candidate`.
absl::Status ApplyLogToProfiles(store::Store& store, const internal::Manifest& active,
                                const internal::Manifest& candidate, const LogReplayer& replay_log,
                                size_t max_size_bytes, ContentProfile& active_profile,
                                ContentProfile& candidate_profile);

}  // namespace lockstep::validation
