#include "controller/monitoring/diagnostic_client.h"

#include <algorithm>
#include <future>

#include "absl/random/random.h"
#include "change_log/history.h"
#include "common/process.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"
#include "controller/monitoring/exact_query.h"
#include "index/types.h"
#include "net/grpc.h"

namespace lockstep::controller {
namespace {

constexpr Duration kSampleTimeout = std::chrono::seconds(1);
// Within the deadline of an admin call. A search at low priority is slow on a busy node.
constexpr Duration kSearchTimeout = std::chrono::seconds(50);
// Restarted processes may have new ports, so the stubs of old addresses accumulate.
constexpr size_t kMaxStubCount = 4096;

// How long a node may take to apply the end of the log.
constexpr Duration kCatchUpTimeout = std::chrono::seconds(3);
constexpr Duration kCatchUpPollInterval = std::chrono::milliseconds(20);

bool LacksPosition(const internal::ExactSearchResponse& response) {
  return std::ranges::count(response.replies(), internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE,
                            &internal::SubReply::code) > 0;
}

// Gives each shard to the serving replica whose node has the fewest shards so far.
absl::StatusOr<std::map<std::string, std::vector<uint32_t>>> ChooseCover(
    const Snapshot& snapshot, const internal::VersionEntry& version) {
  const ShardsByDigest shards = IndexShards(version);
  std::vector<std::vector<std::string>> addresses(version.segments_size());
  for (const internal::NodeEntry& node : snapshot.table->nodes()) {
    const internal::NodeReport* report = FindLiveReport(snapshot.reports, node.name());
    if (report == nullptr || FindManifestReport(*report, version) == nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard == shards.end() || !assignment.routable()) continue;
      addresses[shard->second].push_back(node.grpc_address());
    }
  }
  std::map<std::string, std::vector<uint32_t>> cover;
  absl::BitGen random;
  for (uint32_t shard = 0; shard < addresses.size(); ++shard) {
    if (addresses[shard].empty()) {
      return absl::FailedPreconditionError(
          fmt::format("shard {} of version {:?} has no serving replica", shard, version.name()));
    }
    std::ranges::shuffle(addresses[shard], random);
    const auto count_shards = [&](const std::string& address) {
      return cover.contains(address) ? cover[address].size() : 0;
    };
    cover[std::ranges::min(addresses[shard], {}, count_shards)].push_back(shard);
  }
  return cover;
}

v1::SearchResponse MergeReplies(const std::vector<internal::ExactSearchResponse>& responses,
                                int position, size_t k) {
  std::vector<index::Hit> hits;
  for (const internal::ExactSearchResponse& response : responses) {
    const internal::SubReply& reply = response.replies(position);
    for (int rank = 0; rank < std::min(reply.ids_size(), reply.scores_size()); ++rank) {
      hits.push_back({reply.ids(rank), reply.scores(rank)});
    }
  }
  std::ranges::sort(hits, index::RanksBefore);
  v1::SearchResponse merged;
  for (const index::Hit& hit : std::span(hits).first(std::min(k, hits.size()))) {
    merged.add_ids(hit.id);
    merged.add_scores(hit.score);
  }
  return merged;
}

}  // namespace

absl::StatusOr<internal::ListQuerySamplesResponse> DiagnosticClient::ListQuerySamples(
    const internal::RouterReport& router, const internal::ListQuerySamplesRequest& request) {
  grpc::ClientContext context;
  PrepareCall(context, kSampleTimeout);
  internal::ListQuerySamplesResponse response;
  const grpc::Status status =
      GetStub(router.peer_address())->ListQuerySamples(&context, request, &response);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(FromGrpcStatus(status), "router " + router.name()));
  return response;
}

absl::StatusOr<ExactAnswers> DiagnosticClient::SearchExactly(
    const Snapshot& snapshot, const internal::VersionEntry& version,
    const std::vector<v1::SearchRequest>& requests, const std::stop_token& stop_token,
    bool is_paced) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Cover cover, ChooseCover(snapshot, version));
  std::vector<internal::SubQuery> queries;
  internal::ExactSearchRequest lookups;
  for (const v1::SearchRequest& request : requests) {
    LOCKSTEP_ASSIGN_OR_RETURN(queries.emplace_back(), MakeExactQuery(version, request));
    const internal::LogHistory& history = snapshot.log->history();
    const uint64_t end_position = history.end().position();
    const uint64_t position =
        request.min_log_position() > 0 ? request.min_log_position() : end_position;
    if (position > end_position) {
      return absl::FailedPreconditionError(
          fmt::format("min_log_position is {}, but the log ends at {}", position, end_position));
    }
    queries.back().set_log_position(position);
    queries.back().set_log_term(change_log::GetPoint(history, position).term());
    if (queries.back().has_lookup_id()) *lookups.add_queries() = queries.back();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto vectors, ScatterQueries(cover, lookups, stop_token));
  internal::ExactSearchRequest searches;
  searches.set_is_paced(is_paced);
  int position = 0;
  for (internal::SubQuery& query : queries) {
    if (query.has_lookup_id()) {
      query.clear_lookup_id();
      query.clear_lookup_string_id();
      for (const auto& found : vectors) {
        query.mutable_vector()->MergeFrom(found.replies(position).item_vector());
      }
      ++position;
    }
    if (!query.vector().empty()) *searches.add_queries() = query;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto hits, ScatterQueries(cover, searches, stop_token));
  ExactAnswers answers;
  position = 0;
  for (const internal::SubQuery& query : queries) {
    v1::SearchResponse& response = answers.responses.emplace_back();
    if (!query.vector().empty()) response = MergeReplies(hits, position++, query.limit());
  }
  for (const auto& response : hits) answers.cpu_seconds += response.cpu_seconds();
  return answers;
}

absl::StatusOr<std::vector<internal::ExactSearchResponse>> DiagnosticClient::ScatterQueries(
    const Cover& cover, const internal::ExactSearchRequest& queries,
    const std::stop_token& stop_token) {
  std::vector<internal::ExactSearchResponse> responses;
  if (queries.queries().empty()) return responses;
  const auto call_node =
      [&](const Cover::value_type& entry) -> absl::StatusOr<internal::ExactSearchResponse> {
    internal::ExactSearchRequest request = queries;
    for (internal::SubQuery& query : *request.mutable_queries()) {
      query.mutable_shards()->Add(entry.second.begin(), entry.second.end());
    }
    internal::ExactSearchResponse response;
    absl::Status status;
    const TimePoint deadline = Clock::now() + kCatchUpTimeout;
    do {
      grpc::ClientContext context;
      PrepareCall(context, kSearchTimeout);
      const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
      status = FromGrpcStatus(GetStub(entry.first)->SearchExactly(&context, request, &response));
      if (status.ok() && LacksPosition(response)) {
        status = absl::UnavailableError("it does not hold the log position");
      }
    } while (absl::IsUnavailable(status) && Clock::now() < deadline &&
             SleepFor(kCatchUpPollInterval, stop_token));
    if (status.ok() && response.replies_size() != request.queries_size()) {
      status = absl::InternalError("the number of replies differs from that of the queries");
    }
    LOCKSTEP_RETURN_IF_ERROR(AddContext(status, "the exact search on the node at " + entry.first));
    return response;
  };
  std::vector<std::future<absl::StatusOr<internal::ExactSearchResponse>>> calls;
  calls.reserve(cover.size());
  for (const auto& entry : cover) calls.push_back(std::async(std::launch::async, call_node, entry));
  for (auto& call : calls) {
    LOCKSTEP_ASSIGN_OR_RETURN(responses.emplace_back(), call.get());
  }
  return responses;
}

std::vector<absl::Status> DiagnosticClient::WaitUntilVisible(
    const std::vector<std::string>& peer_addresses, uint64_t position, Duration timeout) {
  const auto call_router = [&](const std::string& address) {
    grpc::ClientContext context;
    PrepareCall(context, timeout);
    internal::WaitUntilVisibleRequest request;
    request.set_log_position(position);
    internal::WaitUntilVisibleResponse response;
    return FromGrpcStatus(GetStub(address)->WaitUntilVisible(&context, request, &response));
  };
  std::vector<std::future<absl::Status>> calls;
  calls.reserve(peer_addresses.size());
  for (const std::string& address : peer_addresses) {
    calls.push_back(std::async(std::launch::async, call_router, address));
  }
  std::vector<absl::Status> statuses;
  statuses.reserve(calls.size());
  for (auto& call : calls) statuses.push_back(call.get());
  return statuses;
}

absl::Status DiagnosticClient::AddMissingVectors(const Snapshot& snapshot,
                                                 const internal::VersionEntry& version,
                                                 v1::ListMissingVectorsResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Cover cover, ChooseCover(snapshot, version));
  const TimePoint deadline = Clock::now() + kCatchUpTimeout;
  for (const auto& [address, shards] : cover) {
    internal::ShardMissingVectorsRequest request;
    request.set_manifest_digest(version.manifest().digest());
    request.mutable_shards()->Add(shards.begin(), shards.end());
    internal::ShardMissingVectorsResponse listing;
    do {
      grpc::ClientContext context;
      PrepareCall(context, kSearchTimeout);
      const grpc::Status status =
          GetStub(address)->ListShardMissingVectors(&context, request, &listing);
      if (!status.ok()) {
        return absl::AbortedError(
            fmt::format("the node at {}: {}", address, status.error_message()));
      }
    } while (listing.log_position() < snapshot.log->change_position() && Clock::now() < deadline &&
             SleepFor(kCatchUpPollInterval, {}));
    response.mutable_ids()->MergeFrom(listing.ids());
    response.set_log_position(std::min(response.log_position(), listing.log_position()));
  }
  return absl::OkStatus();
}

std::shared_ptr<DiagnosticClient::Stub> DiagnosticClient::GetStub(const std::string& address) {
  const absl::MutexLock lock(&mutex_);
  if (stubs_.size() >= kMaxStubCount) stubs_.clear();
  std::shared_ptr<Stub>& stub = stubs_[address];
  if (stub == nullptr) stub = std::make_shared<Stub>(CreateChannel(address, security_));
  return stub;
}

}  // namespace lockstep::controller
