#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "net/json/write_json.h"

namespace lockstep::ingest {

struct Message {
  // The partition's offset plus 1.
  uint64_t sequence = 0;
  // Has only `changes` and `probes`. It is empty if `status` is an error.
  v1::WriteRequest request;
  UnreadableChanges unreadable_changes;
  absl::Status status;
};

// `text` is the JSON of a write request with only `changes` and `probes`.
Message ParseMessage(uint64_t sequence, std::string_view text);

// Joins the first of `messages` into `request`, and returns their number, which is positive. Each
// distinct set of probes is kept, and no message's vectors get the probes of another.
size_t JoinMessages(std::span<const Message> messages, v1::WriteRequest& request);

}  // namespace lockstep::ingest
