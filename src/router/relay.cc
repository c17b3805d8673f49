#include "router/relay.h"

#include "lockstep/internal/manifest.pb.h"

namespace lockstep::router {

SearchCall MakeRelayCall(const internal::SubQuery& query, const internal::Manifest& manifest,
                         cluster::LocalNode::RelayCallback on_result, TimePoint now) {
  SearchCall call = {.arrival_time = now};
  call.relayed = std::make_shared<const RelayedSearch>(RelayedSearch{
      query.manifest_digest(), {query.shards().begin(), query.shards().end()}, query.plan()});
  v1::SearchRequest& request = *call.batch.add_requests();
  request.set_version(manifest.name());
  request.set_k(static_cast<int>(query.limit()));
  request.set_timeout_ms(query.timeout_microseconds() / 1000 + 1);
  request.mutable_exclude_ids()->Add(query.exclude_ids().begin(), query.exclude_ids().end());
  if (query.has_filter()) *request.mutable_filter() = query.filter();
  v1::QueryVector& vector = *request.add_vectors();
  vector.set_space(manifest.space());
  *vector.mutable_values() = query.vector();
  call.on_finish = [on_result = std::move(on_result), limit = query.limit()](
                       const absl::Status& status, v1::BatchSearchResponse& responses) {
    if (!status.ok()) return on_result(status);
    const v1::SearchResponse& response = responses.responses(0);
    index::SearchResult result;
    result.hits.resize(response.ids_size());
    std::ranges::transform(response.ids(), response.scores(), result.hits.begin(),
                           [](uint64_t id, float score) { return index::Hit{id, score}; });
    result.truncated = result.hits.size() == limit;
    on_result(std::move(result));
  };
  return call;
}

}  // namespace lockstep::router
