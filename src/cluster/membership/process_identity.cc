#include "cluster/membership/process_identity.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "absl/random/random.h"
#include "common/file.h"
#include "index/columns/string_ids.h"

namespace lockstep::cluster {
namespace {

// An inode number is unique only within the file system or the boot that `scope` names.
uint64_t HashInode(const std::string& scope, const std::filesystem::path& path) {
  struct stat status{};
  if (scope.empty() || stat(path.c_str(), &status) != 0) return 0;
  return index::HashStringId(fmt::format("{}:{}", scope, status.st_ino));
}

}  // namespace

uint64_t LoadOrCreateDiskId(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / "disk_id";
  std::string random_id = ReadFile(path).value_or("");
  if (random_id.empty()) {
    random_id = fmt::format("{:016x}\n", absl::Uniform<uint64_t>(absl::BitGen()));
    if (!WriteFileAtomically(path, random_id).ok()) return 0;
  }
  return HashInode(random_id, data_directory);
}

uint64_t ReadNetworkId() {
  return HashInode(ReadFile("/proc/sys/kernel/random/boot_id").value_or(""), "/proc/self/ns/net");
}

}  // namespace lockstep::cluster
