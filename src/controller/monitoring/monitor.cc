#include "controller/monitoring/monitor.h"

#include <future>

#include "version/manifest.h"

namespace lockstep::controller {
namespace {

constexpr uint32_t kMaxListedQueryCount = 500;
constexpr int kMaxExactQueryCount = 32;
constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(50);

absl::StatusOr<const internal::VersionEntry*> FindVersion(const internal::RoutingTable& table,
                                                          const std::string& name) {
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (version->name() == name) return version;
  }
  return absl::FailedPreconditionError(fmt::format("version {:?} is not resident", name));
}

absl::Status ListBuildQueries(store::Store& store, const internal::VersionEntry& version,
                              uint32_t max_count, v1::BatchSearchRequest& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest manifest,
                            version::ReadManifestBlob(store, version.manifest()));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, manifest.samples()));
  internal::SampleQueries samples;
  if (!samples.ParseFromString(bytes)) {
    return absl::DataLossError(
        fmt::format("blob {} is not a sample set", manifest.samples().digest()));
  }
  const uint32_t dimension = manifest.dimension();
  const uint32_t count = std::min(max_count, samples.query_values_size() / dimension);
  for (uint32_t row = 0; row < count; ++row) {
    v1::QueryVector& vector = *response.add_requests()->add_vectors();
    vector.set_space(version.space());
    const float* const values = samples.query_values().data() + size_t{row} * dimension;
    vector.mutable_values()->Add(values, values + dimension);
  }
  return absl::OkStatus();
}

}  // namespace

Monitor::Monitor(const ServerOptions& server, const MonitorOptions& options, const Leader& leader,
                 store::Store& store)
    : leader_(leader),
      store_(store),
      dependencies_(server, leader, store, options.store_check_interval),
      client_(server.security),
      recall_(leader, client_, options.live_recall_cpu_share) {}

void Monitor::AddToStatus(v1::ClusterStatus& status) const {
  dependencies_.AddProblems(status);
  dependencies_.AddControllers(status);
  recall_.AddToStatus(status);
  command_log_.AddRefusedRollouts(status);
}

absl::Status Monitor::ExplainError(const absl::Status& error) const {
  v1::ClusterStatus status;
  dependencies_.AddProblems(status);
  if (status.warnings().empty()) return error;
  return {error.code(), fmt::format("{}; {}", error, fmt::join(status.warnings(), "; "))};
}

absl::Status Monitor::ListQueries(const v1::ListQueriesRequest& request,
                                  v1::BatchSearchRequest& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const uint32_t max_count = std::min(request.max_count(), kMaxListedQueryCount);
  if (request.version().empty())
    return ListLiveQueries(state->snapshot.reports, max_count, response);
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VersionEntry* const version,
                            FindVersion(*state->snapshot.table, request.version()));
  return ListBuildQueries(store_, *version, max_count, response);
}

absl::Status Monitor::ListLiveQueries(const Reports& reports, uint32_t max_count,
                                      v1::BatchSearchRequest& response) {
  internal::ListQuerySamplesRequest request;
  request.set_max_count_per_kind(max_count);
  std::vector<v1::SearchRequest> requests;
  absl::Status error;
  for (const auto& [name, router] : reports.routers) {
    if (requests.size() >= max_count) break;
    const auto listing = client_.ListQuerySamples(*router, request);
    error.Update(listing.status());
    if (!listing.ok()) continue;
    for (const internal::QuerySample& sample : listing->samples())
      requests.push_back(sample.request());
  }
  if (requests.empty() && !error.ok()) return absl::FailedPreconditionError(error.message());
  // Shuffled, so that the first `max_count` requests include every query kind.
  std::ranges::shuffle(requests, absl::BitGen());
  requests.resize(std::min<size_t>(requests.size(), max_count));
  response.mutable_requests()->Add(requests.begin(), requests.end());
  return absl::OkStatus();
}

absl::Status Monitor::SearchExactly(const rpc::BlockingCall& call,
                                    const v1::BatchSearchRequest& batch,
                                    v1::BatchSearchResponse& response) {
  if (batch.requests().empty() || batch.requests_size() > kMaxExactQueryCount) {
    return absl::InvalidArgumentError(fmt::format("requests has {} entries, expected 1 to {}",
                                                  batch.requests_size(), kMaxExactQueryCount));
  }
  std::vector<v1::SearchRequest> requests(batch.requests().begin(), batch.requests().end());
  for (v1::SearchRequest& request : requests) request.clear_min_log_position();
  const std::string& name = requests.front().version();
  if (std::ranges::count(requests, name, &v1::SearchRequest::version) != std::ssize(requests)) {
    return absl::InvalidArgumentError("all requests must name the same version");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const Snapshot snapshot, leader_.GetCurrentSnapshot());
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VersionEntry* const version,
                            FindVersion(*snapshot.table, name));
  std::stop_source cancellation;
  auto search = std::async(std::launch::async, [&] {
    return client_.SearchExactly(snapshot, *version, requests, cancellation.get_token());
  });
  while (search.wait_for(kCancellationPollInterval) != std::future_status::ready) {
    if (call.IsCancelled()) cancellation.request_stop();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ExactAnswers answers, search.get());
  response.mutable_responses()->Add(answers.responses.begin(), answers.responses.end());
  return absl::OkStatus();
}

absl::Status Monitor::ListMissingVectors(const v1::ListMissingVectorsRequest& request,
                                         v1::ListMissingVectorsResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Snapshot snapshot, leader_.GetCurrentSnapshot());
  std::vector<const internal::VersionEntry*> versions = cluster::ListVersions(*snapshot.table);
  std::erase_if(versions, [&](const auto* version) { return version->space() != request.space(); });
  if (versions.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "no resident version has space {:?}; stage one with `rollout --hold`", request.space()));
  }
  response.set_log_position(snapshot.log->history().end().position());
  for (const internal::VersionEntry* version : versions) {
    const absl::Status status = client_.AddMissingVectors(snapshot, *version, response);
    // The version is still loading.
    if (absl::IsFailedPrecondition(status)) return absl::AbortedError(status.message());
    LOCKSTEP_RETURN_IF_ERROR(status);
  }
  auto& ids = *response.mutable_ids();
  std::sort(ids.begin(), ids.end());
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return absl::OkStatus();
}

}  // namespace lockstep::controller
