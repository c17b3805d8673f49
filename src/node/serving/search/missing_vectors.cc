#include "node/serving/search/missing_vectors.h"

#include "version/column_schema.h"

namespace lockstep::node {

absl::Status ListMissingVectors(const ReplicaSnapshot& replica_snapshot,
                                const internal::ShardMissingVectorsRequest& request,
                                internal::ShardMissingVectorsResponse& response) {
  if (!replica_snapshot.log.can_answer) {
    return absl::UnavailableError("the node has not caught up with the change log");
  }
  const ServedVersion* version = replica_snapshot.FindVersion(request.manifest_digest());
  for (const uint32_t shard : request.shards()) {
    if (version == nullptr || shard >= version->replicas.size() || !version->replicas[shard]) {
      return absl::UnavailableError(fmt::format("shard {} is not resident", shard));
    }
    const LiveReplica& replica = *version->snapshots->GetReplicas()[shard];
    for (index::MissingVector& item : replica.GetLiveShard().ListMissingVectors()) {
      response.add_ids(replica.GetIdType() == v1::ID_TYPE_STRING
                           ? std::move(item.string_id)
                           : version::FormatIntegerId(item.id, replica.GetIdType()));
    }
  }
  response.set_log_position(replica_snapshot.log.history.end().position());
  return absl::OkStatus();
}

}  // namespace lockstep::node
