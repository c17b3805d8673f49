// What an engine records about its finished queries for operators, beyond counters.

#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/diagnostics.pb.h"
#include "lockstep/internal/version_entry.pb.h"

namespace lockstep::router {

inline constexpr std::array<const char*, 3> kQueryKinds = {"plain", "filtered", "item"};

// Of the versions of one alias and space.
struct VersionObservations {
  std::string alias;
  std::string space;
  // One per answered query.
  std::vector<float> latency_seconds;
  uint64_t failed_count = 0;
};

// Covers the period of one Statistics. Not thread-safe.
struct QueryObservations {
  std::vector<VersionObservations> versions;
  // Indexed like kQueryKinds: the period's first complete answer to a request that names no
  // version.
  std::array<std::optional<internal::QuerySample>, kQueryKinds.size()> samples;
  // The latest error for which IsServiceFailure holds.
  absl::Status last_failure;

  void RecordAnswer(const internal::VersionEntry& version, const v1::SearchRequest& request,
                    const v1::SearchResponse& response, float latency_seconds);
  // `version` is null if the query failed before a version was chosen.
  void RecordError(const internal::VersionEntry* version, const absl::Status& status);

 private:
  VersionObservations& GetVersion(const internal::VersionEntry& version);
};

// Returns whether the cluster, and not the request or its caller, causes an error with `code`.
bool IsServiceFailure(absl::StatusCode code);

}  // namespace lockstep::router
