#pragma once

#include <deque>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "net/security.h"
#include "store/store.h"

namespace grpc {
class Channel;
}

namespace lockstep::cluster {

// A peer that sends nothing for this long is abandoned for the next source.
inline constexpr Duration kPeerChunkTimeout = std::chrono::seconds(2);

// The client of PeerService.ReadBlob. It keeps its connections to the last few peers. Thread-safe.
class PeerBlobReader {
 public:
  explicit PeerBlobReader(Security security) : security_(std::move(security)) {}

  // Has the contract of Store::ReadObject. Calls with different `connection_index` values use
  // different connections, which together carry more than one.
  absl::Status ReadBlob(const std::string& peer_address, const std::string& digest,
                        store::ByteRange range, const store::ChunkConsumer& consume,
                        uint32_t connection_index = 0);

 private:
  struct Peer {
    std::string address;
    uint32_t connection_index = 0;
    std::shared_ptr<grpc::Channel> channel;
  };

  std::shared_ptr<grpc::Channel> GetChannel(const std::string& peer_address,
                                            uint32_t connection_index);

  const Security security_;
  absl::Mutex mutex_;
  // Oldest first.
  std::deque<Peer> peers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::cluster
