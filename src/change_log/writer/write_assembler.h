#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "change_log/writer/change_list.h"
#include "common/time.h"

namespace lockstep::change_log {

// Joins the parts of large writes. No I/O, and not thread-safe.
class WriteAssembler {
 public:
  // `changes` were taken from `request`. Returns those of all parts once `request` is the last one.
  // Fails with ABORTED if earlier parts are missing, and with RESOURCE_EXHAUSTED while too many
  // bytes are incomplete.
  absl::StatusOr<std::optional<ChangeList>> AddPart(const v1::WriteRequest& request,
                                                    ChangeList changes, TimePoint now);
  // Frees the parts of the writes that their clients have abandoned.
  void DropExpiredWrites(TimePoint now);

 private:
  struct IncompleteWrite {
    ChangeList changes;
    uint32_t part_count = 0;
    TimePoint expiry_time;
  };

  // By WritePart.write_id.
  std::map<uint64_t, IncompleteWrite> writes_;
};

}  // namespace lockstep::change_log
