#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "change_log/entry.h"
#include "common/time.h"

namespace lockstep::change_log {

// Joins the parts of large writes. No I/O, and not thread-safe.
class WriteAssembler {
 public:
  // Returns the whole request once `request` is its last part. Fails with ABORTED if earlier parts
  // are missing, and with RESOURCE_EXHAUSTED while too many bytes are incomplete.
  absl::StatusOr<std::optional<v1::WriteRequest>> AddPart(v1::WriteRequest request, TimePoint now);
  // Frees the parts of the writes that their clients have abandoned.
  void DropExpiredWrites(TimePoint now);

 private:
  struct IncompleteWrite {
    google::protobuf::RepeatedPtrField<v1::Change> changes;
    uint32_t part_count = 0;
    uint64_t size_bytes = 0;
    TimePoint expiry_time;
  };

  // By WritePart.write_id.
  std::map<uint64_t, IncompleteWrite> writes_;
};

}  // namespace lockstep::change_log
