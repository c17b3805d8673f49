#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <cstdint>
#include <vector>

#include "common/status.h"

namespace lockstep::launcher {

// Reserves blocks of consecutive loopback ports until destruction. No other PortReservation on the
// machine takes a reserved block, even while nothing listens on it, so a killed process can be
// restarted on its ports. Not thread-safe.
class PortReservation {
 public:
  static constexpr uint16_t kPortsPerBlock = 3;

  // Returns false if the block is reserved already or one of its ports has a listener.
  bool TryReserveBlock(uint16_t first_port);

  // Returns the first port of a new block. It avoids the kernel's ephemeral range, from which an
  // outgoing connection could take a port at any moment.
  absl::StatusOr<uint16_t> ReserveAnyBlock();

 private:
  boost::asio::io_context context_;
  std::vector<boost::asio::local::stream_protocol::socket> locks_;
  // The blocks that ReserveAnyBlock has not tried, the next one last.
  std::vector<uint16_t> candidates_;
};

}  // namespace lockstep::launcher
