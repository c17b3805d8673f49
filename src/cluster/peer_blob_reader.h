#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "net/security.h"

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

  // Passes the blob's bytes from `offset` on to `consume`, whose error ends the call.
  absl::Status ReadBlob(const std::string& peer_address, const std::string& digest, uint64_t offset,
                        const std::function<absl::Status(std::string_view)>& consume);

 private:
  struct Peer {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
  };

  std::shared_ptr<grpc::Channel> GetChannel(const std::string& peer_address);

  const Security security_;
  absl::Mutex mutex_;
  // Oldest first.
  std::deque<Peer> peers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::cluster
