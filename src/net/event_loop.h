#pragma once

#include <boost/asio/io_context.hpp>

namespace lockstep {

// Runs the handlers that are ready, without blocking. Their number is bounded, so that continuous
// input cannot delay the caller's own work indefinitely.
inline void RunReadyHandlers(boost::asio::io_context& context) {
  constexpr int kMaxHandlerCount = 1024;
  for (int count = 0; count < kMaxHandlerCount && context.poll_one() > 0; ++count) {
  }
}

}  // namespace lockstep
