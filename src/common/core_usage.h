// How the cores that this process may run on are used, by any process.

#pragma once

#include <cstdint>
#include <optional>

namespace lockstep {

struct CoreUsage {
  // Of the main thread's affinity mask.
  uint32_t core_count = 1;
  // The CPU quota of the control group, in cores.
  std::optional<double> core_quota;
  // Sums over those cores since the host's boot; 0 if the kernel omits them. Busy time includes the
  // kernel's, but not that of threads with a low priority, which yield. Stolen time is that in
  // which the hypervisor ran another machine.
  double busy_seconds = 0;
  double stolen_seconds = 0;
};

CoreUsage ReadCoreUsage();

}  // namespace lockstep
