// Runs a version's sample queries on its vector samples, which hold their best hits, and finds hits
// that no ordinary change explains. A few hundred such rows fill every answer of any catalog.

#pragma once

#include <cstddef>

#include "validation/content_profile.h"

namespace lockstep::validation {

struct ImplausibleHits {
  // Of the `k` best hits, averaged over the queries.
  double share = 0;
  size_t k = 0;
};

// In one space, a hit is implausible if it is new and clearly outscores the active version's hits.
// In a new space, it is if its norm is far above the tail of the other norms.
ImplausibleHits FindImplausibleHits(const ContentProfile& active, const ContentProfile& candidate,
                                    bool has_same_space);

// Counts the known rows of `profile` whose norm is so far above the tail that one row is a fault.
// `reference` is the active version, which may be `profile`.
size_t CountExtremeNorms(const ContentProfile& profile, const ContentProfile& reference,
                         bool has_same_space);

}  // namespace lockstep::validation
