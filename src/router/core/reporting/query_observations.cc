#include "router/core/reporting/query_observations.h"

#include "cluster/alias.h"

namespace lockstep::router {
namespace {

// Bounds the memory of the samples, and the time that a copy takes on the query path.
constexpr size_t kMaxSampleBytes = 64 << 10;

size_t ClassifyRequest(const v1::SearchRequest& request) {
  if (request.vectors().empty()) return 2;
  return request.has_filter() || !request.exclude_ids().empty() ||
                 !request.exclude_string_ids().empty()
             ? 1
             : 0;
}

}  // namespace

void QueryObservations::RecordAnswer(const internal::VersionEntry& version,
                                     const v1::SearchRequest& request,
                                     const v1::SearchResponse& response, float latency_seconds) {
  GetVersion(version).latency_seconds.push_back(latency_seconds);
  const size_t kind = ClassifyRequest(request);
  if (samples[kind] || !request.version().empty() || !response.missing_shards().empty() ||
      request.ByteSizeLong() > kMaxSampleBytes) {
    return;
  }
  internal::QuerySample& sample = samples[kind].emplace();
  sample.set_kind(kQueryKinds[kind]);
  *sample.mutable_request() = request;
  sample.set_manifest_digest(version.manifest().digest());
  *sample.mutable_scores() = response.scores();
  sample.set_log_position(response.log_position());
}

void QueryObservations::RecordError(const internal::VersionEntry* version,
                                    const absl::Status& status) {
  if (!IsServiceFailure(status.code())) return;
  last_failure = status;
  if (version != nullptr) ++GetVersion(*version).failed_count;
}

VersionObservations& QueryObservations::GetVersion(const internal::VersionEntry& version) {
  const std::string_view alias = cluster::GetAliasName(version);
  for (VersionObservations& observations : versions) {
    if (observations.alias == alias && observations.space == version.space()) return observations;
  }
  return versions.emplace_back(std::string(alias), version.space());
}

bool IsServiceFailure(absl::StatusCode code) {
  using enum absl::StatusCode;
  return code == kUnavailable || code == kDeadlineExceeded || code == kResourceExhausted ||
         code == kInternal || code == kUnknown || code == kDataLoss;
}

}  // namespace lockstep::router
