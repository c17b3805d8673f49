#include "cluster/membership/report_key.h"

#include <algorithm>

#include "cluster/etcd/keys.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::cluster {
namespace {

template <typename Report>
std::string ParseAddress(const std::string& bytes) {
  Report report;
  return report.ParseFromString(bytes) ? report.grpc_address() : "";
}

}  // namespace

EtcdEntry ChooseReportKey(const std::string& key, const std::string& report, int64_t lease_id,
                          std::span<const EtcdEntry> entries) {
  const auto find_entry = [&](const std::string& candidate) {
    const auto entry = std::ranges::find(entries, candidate, &EtcdEntry::key);
    return entry == entries.end() ? EtcdEntry{.key = candidate} : *entry;
  };
  const bool is_router = key.starts_with(kRouterKeyPrefix);
  const auto parse_address =
      is_router ? ParseAddress<internal::RouterReport> : ParseAddress<internal::NodeReport>;
  const std::string address = parse_address(report);
  EtcdEntry alternative = is_router ? find_entry(fmt::format("{}@{}", key, address)) : EtcdEntry();
  if (alternative.revision != 0) return alternative;
  EtcdEntry entry = find_entry(key);
  const bool is_available =
      entry.revision == 0 || entry.lease_id == lease_id || parse_address(entry.value) == address;
  return is_available ? entry : alternative;
}

}  // namespace lockstep::cluster
