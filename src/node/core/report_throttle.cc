#include "node/core/report_throttle.h"

#include <algorithm>
#include <cmath>

#include "cluster/table.h"

namespace lockstep::node {
namespace {

// A smaller relative change of the resident set size is not worth an etcd write.
constexpr double kResidentBytesTolerance = 0.1;

// Returns the lowest table number in a report that the controller accepts for all of its replicas.
uint64_t GetRequiredTableNumber(const internal::RoutingTable& table, const std::string& node_name) {
  uint64_t number = table.controller().adoption_table_number();
  if (const internal::NodeEntry* entry = cluster::FindNode(table, node_name)) {
    for (const internal::Assignment& assignment : entry->assignments()) {
      number = std::max(number, assignment.table_number());
    }
  }
  return number;
}

// Replaces the values that change with every write by those of `published`.
void CopyLogProgress(const internal::NodeReport& published, internal::NodeReport& report) {
  if (published.log().has_end()) *report.mutable_log()->mutable_end() = published.log().end();
  if (report.has_log()) report.mutable_log()->set_disk_bytes(published.log().disk_bytes());
  report.set_index_bytes(report.index_bytes() - report.live_bytes() + published.live_bytes());
  report.set_live_bytes(published.live_bytes());
  report.set_live_log_position(published.live_log_position());
  report.set_tag_table_bytes(published.tag_table_bytes());
  report.set_row_tag_bytes(published.row_tag_bytes());
  *report.mutable_tag_field_sizes() = published.tag_field_sizes();
  if (published.has_other_tag_field_bytes())
    report.set_other_tag_field_bytes(published.other_tag_field_bytes());
  report.set_peak_index_bytes(published.peak_index_bytes());
  for (internal::ManifestReport& manifest : *report.mutable_manifests()) {
    const auto found = std::ranges::find(published.manifests(), manifest.manifest_digest(),
                                         &internal::ManifestReport::manifest_digest);
    if (found == published.manifests().end()) continue;
    *manifest.mutable_missing_vectors() = found->missing_vectors();
  }
}

}  // namespace

bool ReportThrottle::AdmitReport(const internal::NodeReport& report,
                                 const internal::RoutingTable& table, TimePoint now) {
  internal::NodeReport rounded = report;
  const double resident_ratio =
      static_cast<double>(report.resident_set_bytes()) / (published_.resident_set_bytes() + 1);
  if (std::abs(resident_ratio - 1) < kResidentBytesTolerance) {
    rounded.set_resident_set_bytes(published_.resident_set_bytes());
  }
  if (rounded.SerializeAsString() == published_.SerializeAsString()) {
    change_time_.reset();
    return false;
  }
  if (!change_time_) change_time_ = now;
  CopyLogProgress(published_, rounded);
  if (now - publish_time_ < kProgressInterval &&
      rounded.SerializeAsString() == published_.SerializeAsString()) {
    return false;
  }
  if (now - *change_time_ < phase_ * cluster::GetSpreadPeriod(table) && !IsUrgent(rounded, table)) {
    return false;
  }
  published_ = report;
  publish_time_ = now;
  change_time_.reset();
  return true;
}

bool ReportThrottle::IsUrgent(internal::NodeReport report,
                              const internal::RoutingTable& table) const {
  if (published_.table_number() < GetRequiredTableNumber(table, report.name())) return true;
  report.set_table_number(published_.table_number());
  report.set_resident_set_bytes(published_.resident_set_bytes());
  // An idle time that is too low only delays a retirement, but one that is too high permits it.
  for (internal::ManifestReport& manifest : *report.mutable_manifests()) {
    const auto published = std::ranges::find(published_.manifests(), manifest.manifest_digest(),
                                             &internal::ManifestReport::manifest_digest);
    if (published == published_.manifests().end()) return true;
    manifest.set_idle_seconds(std::min(manifest.idle_seconds(), published->idle_seconds()));
  }
  // An activation reorders the manifests.
  internal::NodeReport published = published_;
  for (auto* manifests : {report.mutable_manifests(), published.mutable_manifests()}) {
    std::ranges::sort(*manifests, {}, &internal::ManifestReport::manifest_digest);
  }
  return report.SerializeAsString() != published.SerializeAsString();
}

}  // namespace lockstep::node
