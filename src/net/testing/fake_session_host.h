#pragma once

#include "net/listener/protocol_session.h"

namespace lockstep {

// Lets a test drive a session without a socket.
class FakeSessionHost final : public SessionHost {
 public:
  void ScheduleWrite() override {}
  void SetWakeTime(TimePoint time) override { wake_time = time; }
  std::string GetPeerAddress() const override { return {}; }

  TimePoint wake_time = TimePoint::max();
};

}  // namespace lockstep
