#include "cluster/membership/report_key.h"

#include <algorithm>

#include "cluster/etcd/keys.h"
#include "cluster/membership/process_identity.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::cluster {
namespace {

template <typename Report>
Report ParseReport(const std::string& bytes) {
  Report report;
  return report.ParseFromString(bytes) ? report : Report();
}

}  // namespace

EtcdEntry ChooseReportKey(const std::string& key, const std::string& report, int64_t lease_id,
                          std::span<const EtcdEntry> entries) {
  const auto find_entry = [&](const std::string& candidate) {
    const auto entry = std::ranges::find(entries, candidate, &EtcdEntry::key);
    return entry == entries.end() ? EtcdEntry{.key = candidate} : *entry;
  };
  EtcdEntry entry = find_entry(key);
  const bool is_available = entry.revision == 0 || entry.lease_id == lease_id;
  if (!key.starts_with(kRouterKeyPrefix)) {
    const auto parse_report = ParseReport<internal::NodeReport>;
    return is_available || IsSameOrLaterProcess(parse_report(report), parse_report(entry.value))
               ? entry
               : EtcdEntry();
  }
  const auto parse_report = ParseReport<internal::RouterReport>;
  const std::string address = parse_report(report).grpc_address();
  EtcdEntry alternative = find_entry(fmt::format("{}@{}", key, address));
  if (alternative.revision != 0) return alternative;
  return is_available || parse_report(entry.value).grpc_address() == address ? entry : alternative;
}

}  // namespace lockstep::cluster
