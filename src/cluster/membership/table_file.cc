#include "cluster/membership/table_file.h"

#include "common/digest.h"
#include "common/file.h"

namespace lockstep::cluster {
namespace {

constexpr const char* kFileName = "routing-table";
constexpr size_t kDigestLength = 64;

}  // namespace

absl::Status SaveTable(const std::filesystem::path& data_directory,
                       const internal::RoutingTable& table) {
  const std::string bytes = table.SerializeAsString();
  return WriteFileAtomically(data_directory / kFileName, ComputeDigest(bytes) + bytes);
}

absl::StatusOr<internal::RoutingTable> LoadSavedTable(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string content, ReadFile(path));
  const std::string bytes = content.substr(std::min(kDigestLength, content.size()));
  internal::RoutingTable table;
  if (!content.starts_with(ComputeDigest(bytes)) || !table.ParseFromString(bytes)) {
    return absl::DataLossError(fmt::format("{} does not match its checksum", path.string()));
  }
  return table;
}

}  // namespace lockstep::cluster
