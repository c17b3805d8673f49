// Changes of the table's active, previous and next versions.

#pragma once

#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "controller/core/draft.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// An activation raises the table number to the epoch times this, so that a report's table number
// alone reveals a process that knows a later epoch than the leader.
inline constexpr uint64_t kTableNumbersPerEpoch = 1'000'000'000;

// The keys point into the version.
using ShardsByDigest = absl::flat_hash_map<std::string_view, uint32_t>;
ShardsByDigest IndexShards(const internal::VersionEntry& version);

internal::VersionEntry MakeVersionEntry(const internal::Manifest& manifest,
                                        const internal::BlobReference& manifest_blob);

bool IsSameVersion(const internal::VersionEntry& left, const internal::VersionEntry& right);

// Starts a new epoch with the next version or, if there is none, with the previous one.
void ActivateVersion(Draft& draft, v1::Rollout& rollout);

void RetirePreviousVersion(Draft& draft);

// Requires a previous version. Returns whether there is evidence that no client depends on it.
bool IsPreviousVersionIdle(const Draft& draft);

// Retires the previous version if its retention has ended, or returns what that waits for.
std::string ApplyRetention(Draft& draft);

}  // namespace lockstep::controller
