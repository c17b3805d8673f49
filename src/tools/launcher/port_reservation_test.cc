#include "tools/launcher/port_reservation.h"

#include <fstream>
#include <set>

#include "common/testing/assertions.h"
#include "net/socket.h"

namespace lockstep::launcher {
namespace {

TEST(PortReservationTest, ExcludesOtherReservationsUntilDestruction) {
  auto first = std::make_unique<PortReservation>();
  const auto port = first->ReserveAnyBlock();
  ASSERT_OK(port);
  PortReservation second;
  EXPECT_FALSE(second.TryReserveBlock(*port));
  first.reset();
  EXPECT_TRUE(second.TryReserveBlock(*port));
}

TEST(PortReservationTest, RefusesBlockWithListener) {
  auto first = std::make_unique<PortReservation>();
  const auto port = first->ReserveAnyBlock();
  ASSERT_OK(port);
  boost::asio::io_context context;
  const auto listener = OpenAcceptor(context, {.port = static_cast<uint16_t>(*port + 2)});
  ASSERT_OK(listener);
  first.reset();
  EXPECT_FALSE(PortReservation().TryReserveBlock(*port));
}

TEST(PortReservationTest, ReturnsDisjointBlocksOutsideEphemeralRange) {
  uint32_t first_ephemeral_port = 0;
  uint32_t last_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  if (first_ephemeral_port < 20'000) GTEST_SKIP() << "the ephemeral range covers the candidates";
  PortReservation reservation;
  std::set<uint32_t> ports;
  for (int block = 0; block < 200; ++block) {
    const auto first_port = reservation.ReserveAnyBlock();
    ASSERT_OK(first_port);
    for (uint32_t offset = 0; offset < PortReservation::kPortsPerBlock; ++offset) {
      const uint32_t port = *first_port + offset;
      EXPECT_TRUE(ports.insert(port).second);
      EXPECT_TRUE(port < first_ephemeral_port || port > last_ephemeral_port) << port;
    }
  }
}

}  // namespace
}  // namespace lockstep::launcher
