#include "cluster/peer_service.h"

#include <atomic>
#include <thread>

#include "common/metrics.h"
#include "common/process.h"
#include "net/grpc.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kChunkBytes = 256 << 10;
constexpr int kReceiveWindowBytes = 2 << 20;
constexpr Duration kTableTimeout = 1s;
// A peer that sends nothing for this long is abandoned for the next source.
constexpr Duration kChunkTimeout = 2s;

absl::Status SendBlob(const File& file, uint64_t offset, const PeerService::ChunkCallback& on_chunk,
                      grpc::ServerWriter<internal::BlobChunk>& writer) {
  auto& sent_bytes = GetCounter("lockstep_peer_sent_bytes_total", "Blob bytes sent to peers.");
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, file.GetSize());
  internal::BlobChunk chunk;
  for (; offset < size_bytes; offset += chunk.data().size()) {
    chunk.mutable_data()->resize(std::min(kChunkBytes, size_bytes - offset));
    LOCKSTEP_RETURN_IF_ERROR(
        file.ReadAt(offset, std::as_writable_bytes(std::span(*chunk.mutable_data()))));
    file.DropCachedPages(offset + chunk.data().size());
    if (!writer.Write(chunk)) return absl::CancelledError("the peer closed the stream");
    sent_bytes.Increment(static_cast<double>(chunk.data().size()));
    if (on_chunk) on_chunk(chunk.data().size());
  }
  return absl::OkStatus();
}

}  // namespace

PeerService::PeerService(std::function<TablePointer()> get_table, const BlobCache& cache,
                         ChunkCallback on_chunk)
    : get_table_(std::move(get_table)), cache_(cache), on_chunk_(std::move(on_chunk)) {}

grpc::Status PeerService::GetTable(grpc::ServerContext*, const internal::GetTableRequest*,
                                   internal::RoutingTable* response) {
  *response = *get_table_();
  return grpc::Status::OK;
}

grpc::Status PeerService::ReadBlob(grpc::ServerContext*, const internal::ReadBlobRequest* request,
                                   grpc::ServerWriter<internal::BlobChunk>* writer) {
  const absl::StatusOr<File> file = cache_.OpenCachedBlob(request->digest());
  if (!file.ok()) return ToGrpcStatus(file.status());
  // The handler's thread is shared and its priority could not be raised again.
  absl::Status status;
  std::thread([&] {
    LowerThreadPriority();
    status = SendBlob(*file, request->offset(), on_chunk_, *writer);
  }).join();
  return ToGrpcStatus(status);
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

absl::Status ReadPeerBlob(const std::string& peer_address, const Security& security,
                          const std::string& digest, uint64_t offset,
                          const std::function<absl::Status(std::string_view)>& consume) {
  grpc::ClientContext context;
  // The whole call has no deadline, because `consume` limits the rate.
  std::atomic<TimePoint> chunk_deadline = Clock::now() + kChunkTimeout;
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    while (SleepFor(kChunkTimeout / 8, stop_token)) {
      if (Clock::now() > chunk_deadline.load()) context.TryCancel();
    }
  });

  internal::ReadBlobRequest request;
  request.set_digest(digest);
  request.set_offset(offset);
  // gRPC's default grows the receive window until a slow consumer has a whole blob in the heap.
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kReceiveWindowBytes);
  internal::PeerService::Stub stub(CreateChannel(peer_address, security, arguments));
  const auto reader = stub.ReadBlob(&context, request);
  absl::Status status;
  for (internal::BlobChunk chunk; status.ok() && reader->Read(&chunk);) {
    chunk_deadline = TimePoint::max();
    status = consume(chunk.data());
    chunk_deadline = Clock::now() + kChunkTimeout;
  }
  if (!status.ok()) context.TryCancel();
  status.Update(AddContext(FromGrpcStatus(reader->Finish()), "peer " + peer_address));
  return status;
}

}  // namespace lockstep::cluster
