// A cluster that serves v1, with its memory rationed, before the rollout of another space.

#pragma once

#include <string>

#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {

inline Candidate MakeVersion(const std::string& name, const std::string& space) {
  return MakeCandidate(name, space, MakeEvenSizes(12));
}

class CoreTest : public RolloutFixture {
 protected:
  CoreTest() {
    EXPECT_OK(cluster_.CompleteRollout(first_));
    cluster_.LimitMemory(3);
  }

  v1::RolloutPhase GetPhase() const { return cluster_.GetRollout().phase(); }
  TestRouter& GetRouter() { return cluster_.routers.at("router-1"); }

  const Candidate first_ = MakeVersion("v1", "a");
  const Candidate second_ = MakeVersion("v2", "b");
};

}  // namespace lockstep::controller
