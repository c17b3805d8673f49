#include "node/core/connected_routers.h"

#include "cluster/blocklist/blocklist_lag.h"
#include "common/testing/assertions.h"

namespace lockstep::node {
namespace {

using ::testing::ElementsAre;

TEST(ConnectedRoutersTest, ListsARouterForTheLagAfterItsLastConnection) {
  ConnectedRouters routers;
  for (const char* address : {"b:1", "a:1", "b:1"}) routers.AddConnection(address);
  TimePoint now;
  routers.RemoveConnection("b:1", now);
  now += 2 * cluster::kMaxBlocklistLag;
  EXPECT_THAT(routers.ListAddresses(now), ElementsAre("a:1", "b:1"));
  routers.RemoveConnection("b:1", now);
  now += cluster::kMaxBlocklistLag;
  EXPECT_THAT(routers.ListAddresses(now - Duration(1)), ElementsAre("a:1", "b:1"));
  EXPECT_THAT(routers.ListAddresses(now), ElementsAre("a:1"));
}

}  // namespace
}  // namespace lockstep::node
