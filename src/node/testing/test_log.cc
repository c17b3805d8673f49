#include "node/testing/test_log.h"

#include <fmt/ranges.h>
#include <google/protobuf/text_format.h>

namespace lockstep::node {

change_log::EntryPointer TestLog::AppendEntry(const std::vector<std::string>& changes,
                                              uint64_t term) {
  internal::LogEntry entry;
  for (const std::string& change : changes) {
    LOCKSTEP_CHECK(google::protobuf::TextFormat::ParseFromString(change, entry.add_changes()));
  }
  const absl::MutexLock lock(&mutex_);
  entry.mutable_point()->set_position(entries_.size() + 1);
  entry.mutable_point()->set_term(term);
  if (term != history_.end().term()) *history_.add_term_starts() = entry.point();
  *history_.mutable_end() = entry.point();
  return entries_.emplace_back(change_log::EncodeEntry(std::move(entry)));
}

internal::LogHistory TestLog::GetHistory() const {
  const absl::MutexLock lock(&mutex_);
  return history_;
}

absl::StatusOr<change_log::ReplayResult> TestLog::ReplayChanges(
    uint64_t position, const change_log::ChangeVisitor& visitor) const {
  const absl::MutexLock lock(&mutex_);
  for (size_t index = position; index < entries_.size(); ++index) {
    const change_log::Entry& entry = *entries_[index];
    LOCKSTEP_RETURN_IF_ERROR(entry.VisitChanges([&](const v1::Change& change) {
      return visitor(index + 1, entry.header.time_ms(), change);
    }));
  }
  return change_log::ReplayResult{.end = history_.end()};
}

std::string FormatPut(uint64_t id, const std::string& space, float value, uint32_t dimension) {
  return fmt::format("put {{ id: '{}' vectors {{ space: '{}' values: {} }} }}", id, space,
                     std::vector(dimension, value));
}

std::string FormatDelete(uint64_t id) { return fmt::format("delete {{ id: '{}' }}", id); }

}  // namespace lockstep::node
