#include "cluster/blobs/peer_blob_reader.h"

#include <atomic>
#include <thread>

#include "common/process.h"
#include "lockstep/internal/peer.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::cluster {
namespace {

constexpr size_t kMaxChannelCount = 24;
constexpr int kReceiveWindowBytes = 2 << 20;

}  // namespace

std::shared_ptr<grpc::Channel> PeerBlobReader::GetChannel(const std::string& peer_address,
                                                          uint32_t connection_index) {
  const absl::MutexLock lock(&mutex_);
  // A channel that has failed refuses calls until its backoff ends, even if the peer is back.
  std::erase_if(peers_, [](const Peer& peer) {
    return peer.channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_TRANSIENT_FAILURE;
  });
  for (const Peer& peer : peers_) {
    if (peer.address == peer_address && peer.connection_index == connection_index)
      return peer.channel;
  }
  if (peers_.size() == kMaxChannelCount) peers_.pop_front();
  // gRPC's default grows the receive window until a slow consumer has a whole blob in the heap.
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kReceiveWindowBytes);
  return peers_
      .emplace_back(peer_address, connection_index,
                    CreateChannel(peer_address, security_, arguments))
      .channel;
}

absl::Status PeerBlobReader::ReadBlob(const std::string& peer_address, const std::string& digest,
                                      store::ByteRange range, const store::ChunkConsumer& consume,
                                      uint32_t connection_index) {
  // Outlives `context`, which releases its reference where ThreadSanitizer cannot see the atomics.
  const std::shared_ptr<grpc::Channel> channel = GetChannel(peer_address, connection_index);
  grpc::ClientContext context;
  // The whole call has no deadline, because `consume` limits the rate.
  std::atomic<TimePoint> chunk_deadline = Clock::now() + kPeerChunkTimeout;
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    while (SleepFor(kPeerChunkTimeout / 8, stop_token)) {
      if (Clock::now() > chunk_deadline.load()) context.TryCancel();
    }
  });

  internal::ReadBlobRequest request;
  request.set_digest(digest);
  request.set_offset(range.offset);
  if (range.size_bytes != store::ByteRange().size_bytes) request.set_size_bytes(range.size_bytes);
  internal::PeerService::Stub stub(channel);
  const auto reader = stub.ReadBlob(&context, request);
  absl::Status status;
  for (internal::BlobChunk chunk; status.ok() && range.size_bytes > 0 && reader->Read(&chunk);) {
    chunk_deadline = TimePoint::max();
    const std::string_view bytes = std::string_view(chunk.data()).substr(0, range.size_bytes);
    range.size_bytes -= bytes.size();
    status = consume(bytes);
    chunk_deadline = Clock::now() + kPeerChunkTimeout;
  }
  // Finish would wait for unread chunks.
  if (!status.ok() || range.size_bytes == 0) context.TryCancel();
  const absl::Status call_status = FromGrpcStatus(reader->Finish());
  if (range.size_bytes > 0) status.Update(AddContext(call_status, "peer " + peer_address));
  return status;
}

}  // namespace lockstep::cluster
