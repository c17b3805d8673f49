#pragma once

#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "controller/core/snapshot.h"
#include "lockstep/internal/diagnostics.grpc.pb.h"
#include "lockstep/v1/admin.pb.h"
#include "net/security.h"

namespace lockstep::controller {

struct ExactAnswers {
  // In the order of the requests, with ids and scores. Empty for an item that the version lacks.
  std::vector<v1::SearchResponse> responses;
  // Summed over the nodes.
  double cpu_seconds = 0;
};

// Calls DiagnosticService on routers and nodes. The calls block. Thread-safe.
class DiagnosticClient {
 public:
  explicit DiagnosticClient(Security security) : security_(std::move(security)) {}

  absl::StatusOr<internal::ListQuerySamplesResponse> ListQuerySamples(
      const internal::RouterReport& router, const internal::ListQuerySamplesRequest& request);

  // Returns the true top k of `version` for each request, from one replica of each shard. The
  // requests must suit MakeExactQuery. Each is answered at its `min_log_position`, or, if that is
  // 0, at the end of the snapshot's log.
  absl::StatusOr<ExactAnswers> SearchExactly(const Snapshot& snapshot,
                                             const internal::VersionEntry& version,
                                             const std::vector<v1::SearchRequest>& requests,
                                             const std::stop_token& stop_token,
                                             bool is_paced = false);

  // Asks all routers at once, and returns their results in the order of `peer_addresses`.
  std::vector<absl::Status> WaitUntilVisible(const std::vector<std::string>& peer_addresses,
                                             uint64_t position, Duration timeout);

  // Adds the ids that `version` omits to `response`, from one replica of each shard, and lowers its
  // position to theirs. Each replica has first reached the end of the snapshot's log.
  absl::Status AddMissingVectors(const Snapshot& snapshot, const internal::VersionEntry& version,
                                 v1::ListMissingVectorsResponse& response);

 private:
  // The shards to search, by the address of their node.
  using Cover = std::map<std::string, std::vector<uint32_t>>;
  using Stub = internal::DiagnosticService::Stub;

  // Sends `queries` to all nodes at once, and returns their responses.
  absl::StatusOr<std::vector<internal::ExactSearchResponse>> ScatterQueries(
      const Cover& cover, const internal::ExactSearchRequest& queries,
      const std::stop_token& stop_token);
  std::shared_ptr<Stub> GetStub(const std::string& address);

  const Security security_;
  absl::Mutex mutex_;
  std::map<std::string, std::shared_ptr<Stub>> stubs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::controller
