#include "cluster/peer_blob_reader.h"

#include <atomic>
#include <thread>

#include "common/process.h"
#include "lockstep/internal/peer.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::cluster {
namespace {

constexpr size_t kMaxChannelCount = 8;
constexpr int kReceiveWindowBytes = 2 << 20;

}  // namespace

std::shared_ptr<grpc::Channel> PeerBlobReader::GetChannel(const std::string& peer_address) {
  const absl::MutexLock lock(&mutex_);
  // A channel that has failed refuses calls until its backoff ends, even if the peer is back.
  std::erase_if(peers_, [](const Peer& peer) {
    return peer.channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_TRANSIENT_FAILURE;
  });
  if (const auto found = std::ranges::find(peers_, peer_address, &Peer::address);
      found != peers_.end()) {
    return found->channel;
  }
  if (peers_.size() == kMaxChannelCount) peers_.pop_front();
  // gRPC's default grows the receive window until a slow consumer has a whole blob in the heap.
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kReceiveWindowBytes);
  return peers_.emplace_back(peer_address, CreateChannel(peer_address, security_, arguments))
      .channel;
}

absl::Status PeerBlobReader::ReadBlob(
    const std::string& peer_address, const std::string& digest, uint64_t offset,
    const std::function<absl::Status(std::string_view)>& consume) {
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
  request.set_offset(offset);
  internal::PeerService::Stub stub(GetChannel(peer_address));
  const auto reader = stub.ReadBlob(&context, request);
  absl::Status status;
  for (internal::BlobChunk chunk; status.ok() && reader->Read(&chunk);) {
    chunk_deadline = TimePoint::max();
    status = consume(chunk.data());
    chunk_deadline = Clock::now() + kPeerChunkTimeout;
  }
  if (!status.ok()) context.TryCancel();
  status.Update(AddContext(FromGrpcStatus(reader->Finish()), "peer " + peer_address));
  return status;
}

}  // namespace lockstep::cluster
