#include "common/core_usage.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/cgroup.h"

namespace lockstep {

CoreUsage ReadCoreUsage() {
  // The columns of a line "cpuN" in /proc/stat; see proc_stat(5).
  enum Column : uint8_t { kName, kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal };
  CoreUsage usage{.core_quota = ReadCgroupCoreLimit()};
  cpu_set_t mask;
  if (sched_getaffinity(getpid(), sizeof(mask), &mask) != 0) return usage;
  usage.core_count = CPU_COUNT(&mask);
  const double ticks_per_second = sysconf(_SC_CLK_TCK);
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    uint32_t core = 0;
    if (fields.size() <= kSteal || !absl::SimpleAtoi(fields[kName].substr(3), &core) ||
        !CPU_ISSET(core, &mask)) {
      continue;
    }
    const auto read_seconds = [&](Column column) {
      uint64_t tick_count = 0;
      return absl::SimpleAtoi(fields[column], &tick_count) ? tick_count / ticks_per_second : 0;
    };
    for (const Column column : {kUser, kSystem, kIrq, kSoftIrq})
      usage.busy_seconds += read_seconds(column);
    usage.stolen_seconds += read_seconds(kSteal);
  }
  return usage;
}

}  // namespace lockstep
