#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::ingest {

struct Message {
  // The partition's offset plus 1.
  uint64_t sequence = 0;
  // For the write that ends with this message.
  std::string producer_state;
  // False if it only advances the sequence.
  bool is_record = true;
  // False if changes that do not fit the cluster's schema count as invalid.
  bool may_wait = true;
  // Has only `changes` and `probes`. It is empty if `status` is an error.
  v1::WriteRequest request;
  // Why changes of `request` are not sent, by their index.
  std::map<uint32_t, std::string> skipped_changes;
  // Why the whole message is skipped.
  absl::Status status;
  // Why the cluster's schema did not admit the message at its last validation, or empty.
  std::string schema_mismatch;
};

// `value` is the JSON of a write request with only `changes` and `probes`. Without it, the message
// is a tombstone, and deletes the item whose id is `key`.
Message ParseMessage(std::optional<std::string_view> key, std::optional<std::string_view> value);

// Skips the changes of `causes`, and all others of their ids: the rest of an item's changes could
// leave it in a state that the producer never had, such as deleted before a put.
void SkipChanges(const std::map<uint32_t, std::string>& causes, Message& message);

// Returns the indexes of the changes that are not skipped.
std::vector<uint32_t> ListSentChanges(const Message& message);

// Joins the first of `messages` into `request`, and returns their number, which is positive. Each
// distinct set of probes is kept, and no message's vectors get the probes of another.
size_t JoinMessages(std::span<const Message> messages, v1::WriteRequest& request);

}  // namespace lockstep::ingest
