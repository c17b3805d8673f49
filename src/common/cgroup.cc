#include "common/cgroup.h"

#include <algorithm>
#include <fstream>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"

namespace lockstep {

std::vector<std::filesystem::path> ListCgroupDirectories(const std::string& controller,
                                                         const CgroupPaths& paths) {
  std::vector<std::filesystem::path> directories = {paths.root, paths.root / controller};
  std::ifstream membership(paths.membership_file);
  for (std::string line; std::getline(membership, line);) {
    // hierarchy-id:controller-list:path, where version 2 has an empty list.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const bool is_version_2 = fields[1].empty();
    if (!is_version_2 && !absl::StrContains("," + fields[1] + ",", "," + controller + ","))
      continue;
    std::filesystem::path directory = is_version_2 ? paths.root : paths.root / controller;
    for (const auto& name : std::filesystem::path(fields[2]).relative_path()) {
      directories.push_back(directory /= name);
    }
  }
  return directories;
}

std::optional<double> ReadCgroupCoreLimit(const CgroupPaths& paths) {
  std::optional<double> limit;
  for (const auto& directory : ListCgroupDirectories("cpu", paths)) {
    // Without a quota, version 2 has "max" and version 1 has -1.
    double quota = 0;
    double period = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) limit = std::min(limit.value_or(quota / period), quota / period);
  }
  return limit;
}

std::optional<uint64_t> ReadCgroupMemoryLimit(const CgroupPaths& paths) {
  std::optional<uint64_t> limit;
  for (const auto& directory : ListCgroupDirectories("memory", paths)) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (uint64_t size_bytes = 0; std::ifstream(directory / name) >> size_bytes) {
        limit = std::min(limit.value_or(size_bytes), size_bytes);
      }
    }
  }
  return limit;
}

}  // namespace lockstep
