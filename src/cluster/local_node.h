#pragma once

#include <functional>

#include "common/status.h"
#include "index/types.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::cluster {

// The node of a server, as one event loop of the same process sees it: the protocol of frames.proto
// without a socket. All methods are called on that loop's thread.
class LocalNode {
 public:
  using ReplyHandler = std::function<void(const internal::ReplyFrame&)>;

  using RelayCallback = std::function<void(absl::StatusOr<index::SearchResult>)>;
  using RelayHandler =
      std::function<void(const internal::SubQuery&, const internal::Manifest&, RelayCallback)>;

  virtual ~LocalNode() = default;

  // `on_relay` gets each valid sub-query with `is_relayed`, possibly inside SubmitFrame. It must
  // call its callback once, later, on the loop's thread.
  virtual void SetRelayHandler(RelayHandler on_relay) = 0;

  // Must precede SubmitFrame. `on_reply` runs as a handler of the loop, never inside SubmitFrame.
  virtual void ConnectRouter(ReplyHandler on_reply) = 0;
  virtual void SubmitFrame(const internal::RequestFrame& frame) = 0;

  // The loop calls RunPendingSearches after it has read all its input, so that the sub-queries of
  // this router and of other routers form one batch.
  virtual bool HasPendingSearches() const = 0;
  virtual void RunPendingSearches() = 0;
};

}  // namespace lockstep::cluster
