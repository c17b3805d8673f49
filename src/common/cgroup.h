// The limits that control groups, of version 1 or 2, put on this process.

#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace lockstep {

// Replaceable for tests.
struct CgroupPaths {
  std::filesystem::path root = "/sys/fs/cgroup";
  std::filesystem::path membership_file = "/proc/self/cgroup";
};

// Returns the directories of this process's group and of its ancestors, whose limits all apply: in
// the version 2 hierarchy, and in the version 1 hierarchy of `controller`. Some do not exist,
// because a container sees its own group as the root.
std::vector<std::filesystem::path> ListCgroupDirectories(const std::string& controller,
                                                         const CgroupPaths& paths = {});

// The lowest CPU quota, in cores.
std::optional<double> ReadCgroupCoreLimit(const CgroupPaths& paths = {});
// The lowest limit above which the kernel kills or throttles the process.
std::optional<uint64_t> ReadCgroupMemoryLimit(const CgroupPaths& paths = {});

}  // namespace lockstep
