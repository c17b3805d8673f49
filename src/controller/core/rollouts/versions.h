// Changes of an alias's active, previous and staged versions.

#pragma once

#include <set>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "controller/core/table_update.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// An activation raises the table number to the epoch times this, so that a report's table number
// alone reveals a process that knows a later epoch than the leader.
inline constexpr uint64_t kTableNumbersPerEpoch = 1'000'000'000;

// The keys point into the version.
using ShardsByDigest = absl::flat_hash_map<std::string_view, uint32_t>;
ShardsByDigest IndexShards(const internal::VersionEntry& version);
// Returns the digests of the segments of all active and previous versions.
absl::flat_hash_set<std::string_view> ListSegmentsInUse(const internal::RoutingTable& table);

// Of one replica of every shard.
uint64_t SumIndexBytes(const internal::VersionEntry& version);

internal::VersionEntry MakeVersionEntry(const internal::Manifest& manifest,
                                        const internal::BlobReference& manifest_blob);

std::set<uint64_t> ListExportPositions(const internal::Manifest& manifest);

bool IsSameVersion(const internal::VersionEntry& left, const internal::VersionEntry& right);

// Returns the staged version or, if there is none, the previous one.
const internal::VersionEntry& GetTargetVersion(const cluster::Alias& alias);

// Starts a new epoch with the target version of `rollout`.
void ActivateVersion(TableUpdate& update, v1::Rollout& rollout);

void RetirePreviousVersion(TableUpdate& update);

// Returns whether the previous version became that within idle_period.
bool IsPreviousVersionRecent(const TableUpdate& update);
// Requires a previous version. Returns whether the reports show no query for it within idle_period.
bool IsPreviousVersionIdle(const TableUpdate& update);

// Returns the time with which to compare the times of `retention`. It follows the monotonic clock.
int64_t GetRetentionTimeMs(const TableUpdate& update, const internal::Retention& retention);
// Saves that time in the table at intervals, so that a new leader continues from it.
void AdvanceRetentionClock(TableUpdate& update);

// Retires the previous version if its retention has ended, or returns what that waits for.
std::string ApplyRetention(TableUpdate& update);

}  // namespace lockstep::controller
