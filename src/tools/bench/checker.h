// Checks answers against the promises of the search API.

#pragma once

#include <array>
#include <optional>
#include <span>

#include "lockstep/v1/search.pb.h"
#include "tools/bench/catalog.h"
#include "tools/bench/run_result.h"
#include "tools/bench/workload.h"

namespace lockstep::bench {

struct Finding {
  Violation violation;
  std::string message;
};

struct SampledAnswer {
  QueryKey query;
  v1::SearchResponse response;
};

// The checks that need no source vectors, cheap enough for every answer: space, epoch, missing
// shards, order and uniqueness. Thread-safe.
std::optional<Finding> CheckAnswerForm(const v1::SearchResponse& response, const QuerySet& queries,
                                       size_t k, uint64_t min_epoch);

// The checks that relate answers to each other: an epoch activates one version, a version has one
// space, and all answers of a version with the same filter have the same length. Not thread-safe.
class ConsistencyChecker {
 public:
  void AddAnswer(const v1::SearchResponse& response, bool is_filtered, CheckResult& result);
  void CheckLengths(CheckResult& result) const;

 private:
  struct VersionRecord {
    std::string space;
    // For unfiltered and for filtered queries.
    std::array<std::map<int, uint64_t>, 2> answer_counts_by_length;
  };

  std::map<uint64_t, std::string> versions_by_epoch_;
  std::map<std::string, VersionRecord> versions_;
};

// Recomputes ids and scores from the source vectors, and measures recall. Every sample must have
// passed CheckAnswerForm.
absl::StatusOr<CheckResult> CheckSamples(std::span<const SampledAnswer> samples,
                                         const QuerySet& queries, const CatalogsByVersion& catalogs,
                                         size_t k);

}  // namespace lockstep::bench
