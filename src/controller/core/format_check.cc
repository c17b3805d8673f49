#include "controller/core/format_check.h"

#include <algorithm>

#include "controller/core/membership.h"

namespace lockstep::controller {
namespace {

// A process of release 0.1.0 reports no format, and counts as unable to read any version.
template <typename Report>
bool CanRead(const Report& report, const internal::VersionEntry& version) {
  return report.max_format_version() > 0 && version.format_version() <= report.max_format_version();
}

std::vector<std::string> ListIncompatibleProcesses(const Reports& reports,
                                                   const internal::VersionEntry& version) {
  std::vector<std::string> names;
  for (const auto& [name, node] : reports.nodes) {
    if (!node->stopping() && !CanRead(*node, version)) names.push_back("node " + name);
  }
  for (const auto& [name, router] : reports.routers) {
    if (!CanRead(*router, version)) names.push_back("router " + name);
  }
  return names;
}

}  // namespace

absl::Status CheckFormatSupport(const Reports& reports, const internal::VersionEntry& version) {
  if (const auto names = ListIncompatibleProcesses(reports, {}); !names.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "these processes run release 0.1.0; upgrade them to 0.2.0 first: {}", FormatNames(names)));
  }
  const std::vector<std::string> names = ListIncompatibleProcesses(reports, version);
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
