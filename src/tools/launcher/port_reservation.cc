#include "tools/launcher/port_reservation.h"

#include <algorithm>
#include <fstream>

#include "absl/random/random.h"
#include "net/socket.h"

namespace lockstep::launcher {
namespace {

// Common services listen below this port.
constexpr uint32_t kLowestPort = 10'002;
constexpr uint32_t kPortLimit = 65'536;

// Returns every block in reverse order of preference: those outside the ephemeral range come last,
// and begin at a random one so that a stopped cluster is likely to find its ports free again.
std::vector<uint16_t> ListCandidateBlocks() {
  uint32_t first_ephemeral_port = 32'768;
  uint32_t last_ephemeral_port = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;

  std::vector<uint16_t> blocks;
  for (uint32_t port = kLowestPort; port + PortReservation::kPortsPerBlock <= kPortLimit;
       port += PortReservation::kPortsPerBlock) {
    blocks.push_back(port);
  }
  const auto preferred = std::ranges::stable_partition(blocks, [&](uint32_t port) {
    return port + PortReservation::kPortsPerBlock > first_ephemeral_port &&
           port <= last_ephemeral_port;
  });
  absl::BitGen random;
  std::ranges::rotate(preferred,
                      preferred.begin() + absl::Uniform<size_t>(random, 0, preferred.size()));
  return blocks;
}

}  // namespace

bool PortReservation::TryReserveBlock(uint16_t first_port) {
  // An abstract socket name is a lock with the scope of a port (the network namespace), and the
  // kernel releases it when its holder exits.
  boost::asio::local::stream_protocol::socket lock(context_);
  boost::system::error_code error;
  if (lock.open({}, error) ||
      lock.bind({fmt::format("{}lockstep-ports-{}", '\0', first_port)}, error)) {
    return false;
  }
  for (uint16_t offset = 0; offset < kPortsPerBlock; ++offset) {
    const Address address = {.port = static_cast<uint16_t>(first_port + offset)};
    if (!OpenAcceptor(context_, address).ok()) return false;
  }
  locks_.push_back(std::move(lock));
  return true;
}

absl::StatusOr<uint16_t> PortReservation::ReserveAnyBlock() {
  if (candidates_.empty()) candidates_ = ListCandidateBlocks();
  while (!candidates_.empty()) {
    const uint16_t first_port = candidates_.back();
    candidates_.pop_back();
    if (TryReserveBlock(first_port)) return first_port;
  }
  return absl::ResourceExhaustedError(
      "cannot reserve loopback ports: all are in use, or the open file limit is reached");
}

}  // namespace lockstep::launcher
