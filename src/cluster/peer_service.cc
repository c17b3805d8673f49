#include "cluster/peer_service.h"

#include <thread>

#include "common/metrics.h"
#include "common/process.h"
#include "net/grpc.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kChunkBytes = 256 << 10;
constexpr Duration kTableTimeout = 1s;

absl::Status ReadResidentBlob(const ResidentBlob& blob, uint64_t offset,
                              const std::function<absl::Status(std::string_view)>& consume) {
  for (std::string chunk; offset < blob.GetSize(); offset += chunk.size()) {
    LOCKSTEP_RETURN_IF_ERROR(blob.ReadChunk(offset, kChunkBytes, kPeerChunkTimeout, chunk));
    LOCKSTEP_RETURN_IF_ERROR(consume(chunk));
  }
  return absl::OkStatus();
}

}  // namespace

PeerService::PeerService(std::function<TablePointer()> get_table, const BlobCache& cache,
                         ChunkCallback on_chunk)
    : get_table_(std::move(get_table)), cache_(cache), on_chunk_(std::move(on_chunk)) {}

grpc::Status PeerService::GetTable(grpc::ServerContext*, const internal::GetTableRequest*,
                                   internal::RoutingTable* response) {
  const TablePointer table = get_table_();
  // An empty table would tell a recovering leader that the process has lost its disk.
  if (table == nullptr) return {grpc::StatusCode::UNAVAILABLE, "the process is starting"};
  *response = *table;
  return grpc::Status::OK;
}

grpc::Status PeerService::ReadBlob(grpc::ServerContext*, const internal::ReadBlobRequest* request,
                                   grpc::ServerWriter<internal::BlobChunk>* writer) {
  const std::shared_ptr<const ResidentBlob> resident = cache_.FindResidentBlob(request->digest());
  const absl::StatusOr<File> file = cache_.OpenCachedBlob(request->digest());
  if (resident == nullptr && !file.ok()) return ToGrpcStatus(file.status());
  auto& sent_bytes = GetCounter("lockstep_peer_sent_bytes_total", "Blob bytes sent to peers.");
  internal::BlobChunk chunk;
  uint64_t unsent_bytes = request->size_bytes() > 0 ? request->size_bytes() : UINT64_MAX;
  const auto send_chunk = [&](std::string_view bytes) {
    bytes = bytes.substr(0, unsent_bytes);
    unsent_bytes -= bytes.size();
    chunk.mutable_data()->assign(bytes);
    if (!writer->Write(chunk)) return absl::CancelledError("the peer closed the stream");
    sent_bytes.Increment(static_cast<double>(bytes.size()));
    if (on_chunk_) on_chunk_(bytes.size());
    return unsent_bytes > 0 ? absl::OkStatus() : absl::OutOfRangeError("the range has been sent");
  };
  // The handler's thread is shared and its priority could not be raised again.
  absl::Status status;
  std::thread([&] {
    LowerThreadPriority();
    status = resident != nullptr
                 ? ReadResidentBlob(*resident, request->offset(), send_chunk)
                 : ReadCachedFile(*file, request->offset(), kChunkBytes, send_chunk);
  }).join();
  return unsent_bytes == 0 ? grpc::Status::OK : ToGrpcStatus(status);
}

absl::StatusOr<internal::RoutingTable> FetchPeerTable(const std::string& peer_address,
                                                      const Security& security) {
  grpc::ClientContext context;
  PrepareCall(context, kTableTimeout);
  internal::RoutingTable table;
  internal::PeerService::Stub stub(CreateChannel(peer_address, security));
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(FromGrpcStatus(stub.GetTable(&context, {}, &table)), "peer " + peer_address));
  return table;
}

}  // namespace lockstep::cluster
