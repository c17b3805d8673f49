// The server of PeerService, and the client of GetTable.

#pragma once

#include <functional>
#include <string>

#include "cluster/blobs/blob_cache.h"
#include "cluster/table.h"
#include "lockstep/internal/peer.grpc.pb.h"

namespace lockstep::cluster {

// Register it with a server for Audience::kCluster. Thread-safe.
class PeerService final : public internal::PeerService::Service {
 public:
  // Called after each chunk that is sent. It may sleep to limit the rate.
  using ChunkCallback = std::function<void(size_t chunk_bytes)>;

  // `get_table` returns null until the process has loaded its saved table.
  PeerService(std::function<TablePointer()> get_table, const BlobCache& cache,
              ChunkCallback on_chunk = nullptr);

  grpc::Status GetTable(grpc::ServerContext* context, const internal::GetTableRequest* request,
                        internal::RoutingTable* response) override;
  grpc::Status ReadBlob(grpc::ServerContext* context, const internal::ReadBlobRequest* request,
                        grpc::ServerWriter<internal::BlobChunk>* writer) override;

 private:
  std::function<TablePointer()> get_table_;
  const BlobCache& cache_;
  ChunkCallback on_chunk_;
};

// Blocks for at most 1 s.
absl::StatusOr<internal::RoutingTable> FetchPeerTable(const std::string& peer_address,
                                                      const Security& security);

}  // namespace lockstep::cluster
