#pragma once

#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "change_log/entry.h"

namespace lockstep::node {

// A change log in memory. Thread-safe.
class TestLog {
 public:
  static constexpr uint64_t kTerm = 77;

  // Each change is a v1::Change in the text format.
  change_log::EntryPointer AppendEntry(const std::vector<std::string>& changes,
                                       uint64_t term = kTerm);
  internal::LogHistory GetHistory() const;
  // See LogFollower::ReplayChanges.
  absl::StatusOr<change_log::ReplayResult> ReplayChanges(
      uint64_t position, const change_log::ChangeVisitor& visitor) const;

 private:
  mutable absl::Mutex mutex_;
  std::vector<change_log::EntryPointer> entries_ ABSL_GUARDED_BY(mutex_);
  internal::LogHistory history_ ABSL_GUARDED_BY(mutex_);
};

// These return changes for TestLog::AppendEntry. All values of the vector are `value`.
std::string FormatPut(uint64_t id, const std::string& space, float value, uint32_t dimension = 16);
std::string FormatDelete(uint64_t id);

}  // namespace lockstep::node
