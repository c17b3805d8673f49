// One entry of the change log, and its stored form.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "change_log/field_cursor.h"
#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

inline constexpr size_t kEntryDigestBytes = 32;
// Of one atomic write.
inline constexpr size_t kMaxWriteBytes = 1 << 30;

using TakedownVisitor = std::function<void(const internal::Takedown&)>;

// Its changes and takedowns stay serialized, since parsed ones take up to 30 times the memory.
// Immutable.
struct Entry {
  // Every field except `changes` and `commands.takedowns`.
  internal::LogEntry header;
  // The SHA-256 digest of the whole serialized LogEntry, and then that.
  std::string bytes;
  size_t change_count = 0;
  bool has_takedowns = false;

  uint64_t GetPosition() const { return header.point().position(); }
  std::string_view GetDigest() const { return {bytes.data(), kEntryDigestBytes}; }

  // Both parse one change at a time, in order. An error of `visitor` ends the call.
  void ForEachChange(absl::FunctionRef<void(const v1::Change&)> visitor) const;
  absl::Status VisitChanges(absl::FunctionRef<absl::Status(const v1::Change&)> visitor) const;

  // Parses one takedown at a time, in order.
  void ForEachTakedown(const TakedownVisitor& visitor) const;
  // The same, but divides a large takedown into several small ones with the same effect on a
  // blocklist. Their origins are unusable.
  void ForEachTakedownPart(const TakedownVisitor& visitor) const;
};
using EntryPointer = std::shared_ptr<const Entry>;

// Parses the changes of an entry one at a time.
class ChangeCursor {
 public:
  // `entry` must outlive the cursor.
  explicit ChangeCursor(const Entry& entry);

  // Returns null after the last change. The result is valid until the next call.
  const v1::Change* ReadNext();
  // Of the last result of ReadNext, in its entry.
  size_t GetIndex() const { return read_count_ - 1; }

 private:
  FieldCursor values_;
  v1::Change change_;
  size_t read_count_ = 0;
};

// `bytes` are the stored form of `header` and `change_count` changes.
EntryPointer MakeEntry(internal::LogEntry header, std::string bytes, size_t change_count);
EntryPointer EncodeEntry(internal::LogEntry message);
// Fails with DATA_LOSS.
absl::StatusOr<EntryPointer> DecodeEntry(std::string bytes);

// Receives a change with the position and the time of its entry. An error ends the replay.
using ChangeVisitor =
    std::function<absl::Status(uint64_t position, int64_t time_ms, const v1::Change& change)>;

// The changes of one item arrive in order, and those of different items in any order. Those that a
// checkpoint supplies lack the parts that later ones replace: an update may then be empty, or have
// `create_if_absent` without a vector.
struct ReplayResult {
  // The last entry that the replay includes.
  internal::LogPoint end;
  // The replayed changes give the true state only at this position and at later ones.
  uint64_t first_exact_position = 0;
};

}  // namespace lockstep::change_log
