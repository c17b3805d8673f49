#include "common/memory_headroom.h"

#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

#include "common/cgroup.h"
#include "common/units.h"

// jemalloc's control function. Null in an executable that does not link it.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace lockstep {
namespace {

constexpr uint64_t kUnlimitedBytes = std::numeric_limits<uint64_t>::max();
constexpr uint64_t kReserveBytes = 64 << 20;
// Thread stacks and allocator arenas count against the resource limits in full, even if untouched.
constexpr uint64_t kAddressSpaceReserveBytes = 192 << 20;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Returns the number on the line that starts with the word `name`.
std::optional<uint64_t> ReadNamedValue(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; file >> word;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (uint64_t value = 0; word == name && file >> value) return value;
  }
  return std::nullopt;
}

uint64_t MeasureCgroupHeadroom(const std::filesystem::path& directory) {
  // The file names of cgroup v2 and of v1.
  for (const auto& [limit_name, usage_name, prefix] :
       {std::tuple("memory.max", "memory.current", std::string()),
        {"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}}) {
    uint64_t limit_bytes = 0;
    uint64_t used_bytes = 0;
    if (!(std::ifstream(directory / limit_name) >> limit_bytes) ||
        !(std::ifstream(directory / usage_name) >> used_bytes)) {
      continue;
    }
    for (const char* name : {"inactive_file", "active_file"}) {
      used_bytes = SubtractSaturating(
          used_bytes, ReadNamedValue(directory / "memory.stat", prefix + name).value_or(0));
    }
    return SubtractSaturating(limit_bytes, used_bytes);
  }
  return kUnlimitedBytes;
}

}  // namespace

uint64_t MeasureMemoryHeadroom() {
  uint64_t headroom_bytes =
      ReadNamedValue("/proc/meminfo", "MemAvailable:").value_or(kUnlimitedBytes >> 10) << 10;
  for (const std::filesystem::path& directory : ListCgroupDirectories("memory")) {
    headroom_bytes = std::min(headroom_bytes, MeasureCgroupHeadroom(directory));
  }
  for (const auto& [resource, name] : {std::pair(RLIMIT_DATA, "VmData:"), {RLIMIT_AS, "VmSize:"}}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    const uint64_t mapped_bytes = ReadNamedValue("/proc/self/status", name).value_or(0) << 10;
    headroom_bytes =
        std::min(headroom_bytes,
                 SubtractSaturating(limit.rlim_cur, mapped_bytes + kAddressSpaceReserveBytes));
  }
  return SubtractSaturating(headroom_bytes, kReserveBytes);
}

absl::Status CheckMemoryHeadroom(uint64_t size_bytes) {
  const uint64_t headroom_bytes = MeasureMemoryHeadroom();
  if (headroom_bytes > size_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("out of memory: the process can allocate {} beyond its reserve, but needs {}",
                  FormatSize(headroom_bytes), FormatSize(size_bytes)));
}

void ReleaseFreeMemory() {
  // 4096 is MALLCTL_ARENAS_ALL.
  if (mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace lockstep
