// One entry of the change log, and its stored form.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

inline constexpr size_t kEntryDigestBytes = 32;
// Of one atomic write.
inline constexpr size_t kMaxWriteBytes = 1 << 30;

// Immutable.
struct Entry {
  internal::LogEntry message;
  // The SHA-256 digest of the serialized message, and then that.
  std::string bytes;

  uint64_t GetPosition() const { return message.point().position(); }
  std::string_view GetDigest() const { return {bytes.data(), kEntryDigestBytes}; }
};
using EntryPointer = std::shared_ptr<const Entry>;

EntryPointer EncodeEntry(internal::LogEntry message);
// Fails with DATA_LOSS.
absl::StatusOr<EntryPointer> DecodeEntry(std::string bytes);

using TakedownVisitor = std::function<void(const internal::Takedown&)>;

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
