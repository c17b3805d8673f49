// Verifies a space name: the items common to two versions of one space have similar vectors.

#pragma once

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "store/store.h"
#include "validation/displacement.h"
#include "validation/written_items.h"

namespace lockstep::validation {

// Indexed by shard.
using ShardPairs = std::vector<std::vector<VectorPair>>;

// Makes `reference` that of `pair` if it is closer to the candidate vector.
void KeepCloserReference(const std::vector<float>& reference, VectorPair& pair);

// Returns the result of `check_pairs`. Before a FAILED_PRECONDITION, it reads the vectors that the
// log has written after `position`, and checks again. Each serves as the reference of its pair if
// it is the closer one. A pair is dropped if the log has removed its vector, or has replaced it
// after the candidate's export.
absl::Status CheckPairsWithLog(const internal::Manifest& reference,
                               const internal::Manifest& candidate, ShardPairs shard_pairs,
                               absl::FunctionRef<absl::Status(const ShardPairs&)> check_pairs,
                               const LogReplayer& replay_log, uint64_t position);

// Fails with FAILED_PRECONDITION if `candidate` has the space label of `reference` and the
// readable rows contradict it, or else with DATA_LOSS if a vector sample is missing or corrupt.
// Other errors are transient. Versions with other labels, or without common sampled ids, pass.
absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate, const LogReplayer& replay_log);

}  // namespace lockstep::validation
