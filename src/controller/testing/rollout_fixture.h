#pragma once

#include "common/testing/assertions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {

inline v1::RolloutOptions MakeHoldOptions() {
  v1::RolloutOptions options;
  options.set_hold(true);
  return options;
}

// A TestCluster of six nodes that runs until it is stable after each command.
class RolloutFixture : public testing::Test {
 protected:
  void RunRollout(const Candidate& candidate, const v1::RolloutOptions& options = {}) {
    ASSERT_OK(cluster_.BeginRollout(candidate, options));
    cluster_.RunUntilStable();
  }
  void RunCommand(const CommandFunction& command) {
    ASSERT_OK(cluster_.ApplyCommand(command));
    cluster_.RunUntilStable();
  }
  const internal::RoutingTable& GetTable() const { return cluster_.GetTable(); }

  TestCluster cluster_{6};
};

}  // namespace lockstep::controller
