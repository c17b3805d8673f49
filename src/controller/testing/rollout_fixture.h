#pragma once

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {

inline v1::RolloutOptions MakeHoldOptions() {
  v1::RolloutOptions options;
  options.set_hold(true);
  return options;
}

inline v1::RolloutOptions MakeForceOptions() {
  v1::RolloutOptions options;
  options.set_force(true);
  return options;
}

inline Validation MakeValidation(const std::string& version) {
  Validation validation;
  validation.request.set_version(version);
  validation.request.mutable_header()->set_request_id("validation-" + version);
  return validation;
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

// v2 has replaced v1, which is no longer resident. All versions have one space.
class TwoVersionFixture : public RolloutFixture {
 protected:
  TwoVersionFixture() {
    EXPECT_OK(cluster_.CompleteRollout(first_));
    EXPECT_OK(cluster_.CompleteRollout(second_));
  }

  static Candidate MakeVersion(const std::string& name) {
    return MakeCandidate(name, "a", MakeEvenSizes(12));
  }
  std::string GetActiveName() const { return GetActive(GetTable()).name(); }

  const Candidate first_ = MakeVersion("v1");
  const Candidate second_ = MakeVersion("v2");
  const Candidate third_ = MakeVersion("v3");
};

}  // namespace lockstep::controller
