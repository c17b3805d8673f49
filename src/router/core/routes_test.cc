#include "router/core/routes.h"

#include "common/testing/assertions.h"

namespace lockstep::router {
namespace {

// Each node is a name and an address.
RoutesPointer BuildNextRoutes(const RoutesPointer& predecessor,
                              const std::map<std::string, std::string>& nodes) {
  auto table = std::make_shared<internal::RoutingTable>();
  for (const auto& [name, address] : nodes) {
    internal::NodeEntry& entry = *table->add_nodes();
    entry.set_name(name);
    entry.set_query_address(address);
  }
  return BuildRoutes(table, {}, nullptr, predecessor.get(), TimePoint());
}

TEST(RoutesTest, ReplacedNodesDoNotAccumulate) {
  RoutesPointer routes = BuildNextRoutes(nullptr, {{"kept", "kept:1"}});
  for (int count = 0; count < 100; ++count) {
    const std::string name = "node-" + std::to_string(count);
    routes = BuildNextRoutes(routes, {{"kept", "kept:1"}, {name, name + ":1"}});
    ASSERT_LE(routes->nodes.size(), 3);
    ASSERT_EQ(routes->nodes[0].name, "kept");
    ASSERT_TRUE(FindNodeByAddress(*routes, name + ":1"));
  }
}

TEST(RoutesTest, SharedAddressNamesTheNewerNode) {
  RoutesPointer routes = BuildNextRoutes(nullptr, {{"a", "a:1"}, {"b", "b:1"}});
  routes = BuildNextRoutes(routes, {{"b", "b:1"}});
  routes = BuildNextRoutes(routes, {{"b", "b:1"}, {"c", "b:1"}});
  EXPECT_EQ(routes->nodes[FindNodeByAddress(*routes, "b:1").value()].name, "c");
}

}  // namespace
}  // namespace lockstep::router
