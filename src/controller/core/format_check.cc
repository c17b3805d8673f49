#include "controller/core/format_check.h"

#include <algorithm>

#include "controller/core/membership.h"

namespace lockstep::controller {
namespace {

template <typename Report>
bool CanRead(const Report& report, const internal::VersionEntry& version) {
  return version.format_version() <= report.max_format_version();
}

}  // namespace

absl::Status CheckFormatSupport(const Reports& reports, const internal::VersionEntry& version) {
  std::vector<std::string> names;
  for (const auto& [name, node] : reports.nodes) {
    if (!node->stopping() && !CanRead(*node, version)) names.push_back("node " + name);
  }
  for (const auto& [name, router] : reports.routers) {
    if (!CanRead(*router, version)) names.push_back("router " + name);
  }
  if (names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "version {} has format version {}, which these processes cannot read until they are "
      "upgraded: {}",
      version.name(), version.format_version(), FormatNames(names)));
}

bool CanReadVersions(const internal::NodeReport& report, const internal::RoutingTable& table) {
  return std::ranges::all_of(cluster::ListVersions(table),
                             [&](const auto* version) { return CanRead(report, *version); });
}

}  // namespace lockstep::controller
