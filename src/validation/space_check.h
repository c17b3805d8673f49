// Verifies a space name: the items common to two versions of one space have similar vectors. This
// finds another model in most of a shard. Only probes (version/probes.h) find it in fewer rows.

#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "store/store.h"
#include "validation/displacement.h"
#include "validation/written_items.h"

namespace lockstep::validation {

// Like CheckVectorPairs. Before a refusal, it reads the vectors that the log has written after
// `position`. Each serves as the reference of its pair if it is the closer one. A pair is dropped
// if the log has removed its vector, or has replaced it after the candidate's export.
absl::Status CheckPairsWithLog(store::Store& store, const internal::Manifest& reference,
                               const internal::Manifest& candidate,
                               std::vector<std::vector<VectorPair>> shard_pairs,
                               size_t min_pooled_count, const LogReplayer& replay_log,
                               uint64_t position);

// Fails with FAILED_PRECONDITION if `candidate` has the space label of `reference` and the
// readable rows contradict it, or else with DATA_LOSS if a vector sample is missing or corrupt.
// Other errors are transient. Versions with other labels, or without common sampled ids, pass.
absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate, const LogReplayer& replay_log);

}  // namespace lockstep::validation
