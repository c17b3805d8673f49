#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "absl/functional/function_ref.h"
#include "change_log/entry.h"

namespace lockstep::change_log {

// The changes of a write on their way to an entry. They stay serialized, since a parsed change
// takes up to 30 times the memory. No I/O. Not thread-safe.
class ChangeList {
 public:
  // Takes the changes out of `request`.
  static ChangeList TakeChanges(v1::WriteRequest& request);

  size_t GetCount() const { return change_count_; }
  bool IsEmpty() const { return change_count_ == 0; }
  // The size that the changes have in an entry.
  uint64_t GetSizeBytes() const { return size_bytes_; }

  void AddChange(const v1::Change& change);
  // Takes constant time per MiB of `other`.
  void AddChanges(ChangeList other);

  // Both parse one change at a time, in order, which the callback may modify. The first keeps the
  // list as it is. The second keeps the modified changes for which `keep(index, change)` is true,
  // and frees the others as it goes.
  void ForEachChange(absl::FunctionRef<void(v1::Change&)> visit) const;
  void RewriteChanges(absl::FunctionRef<bool(size_t, v1::Change&)> keep);

  // Returns the entry with these changes and the other fields of `header`.
  EntryPointer EncodeEntry(internal::LogEntry header) &&;

 private:
  // Each is a serialized LogEntry with only `changes`, of about a MiB at most.
  std::deque<std::string> chunks_;
  size_t change_count_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace lockstep::change_log
