#pragma once

#include <functional>

#include "lockstep/internal/frames.pb.h"

namespace lockstep::query {

// The node of a server, as one event loop of the same process sees it: the protocol of frames.proto
// without a socket. All methods are called on that loop's thread.
class LocalNode {
 public:
  using ReplyHandler = std::function<void(const internal::ReplyFrame&)>;

  virtual ~LocalNode() = default;

  // Must precede SubmitFrame. `on_reply` runs as a handler of the loop, never inside SubmitFrame.
  virtual void ConnectRouter(ReplyHandler on_reply) = 0;
  virtual void SubmitFrame(const internal::RequestFrame& frame) = 0;
};

}  // namespace lockstep::query
