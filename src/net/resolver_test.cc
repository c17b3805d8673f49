#include "net/resolver.h"

#include <boost/asio/io_context.hpp>
#include <optional>

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

using boost::system::error_code;

std::atomic<bool> is_stalled = true;

Endpoints LookUpInFakeDns(const Address& address) {
  if (address.host == "stalled.test") is_stalled.wait(true);
  if (address.host == "absent.test") {
    throw boost::system::system_error(boost::asio::error::host_not_found);
  }
  return {{boost::asio::ip::address_v4::loopback(), address.port}};
}

TEST(ResolverTest, UnansweredNameDelaysNoOtherAndMayOutliveItsLoop) {
  const auto captured = std::make_shared<int>();
  {
    boost::asio::io_context context;
    std::map<std::string, error_code> results;
    for (const char* host : {"stalled.test", "stalled.test", "node.test", "absent.test"}) {
      ResolveAddress(
          context.get_executor(), {host, 7},
          [&results, host, captured](error_code error, const Endpoints&) { results[host] = error; },
          LookUpInFakeDns);
    }
    ASSERT_TRUE(WaitUntil([&] {
      context.restart();
      context.poll();
      return results.size() == 2;
    }));
    EXPECT_FALSE(results.at("node.test"));
    EXPECT_EQ(results.at("absent.test"), boost::asio::error::host_not_found);
  }
  EXPECT_EQ(captured.use_count(), 1);
  is_stalled = false;
  is_stalled.notify_all();
}

}  // namespace
}  // namespace lockstep
