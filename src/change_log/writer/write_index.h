#pragma once

#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "change_log/log_fold.h"

namespace lockstep::change_log {

// Where the writes and the messages of one log were first applied. No I/O, and not thread-safe.
class WriteIndex {
 public:
  // Adds the producers' records and the merged writes of `fold`.
  explicit WriteIndex(const LogFold& fold);

  // The parameters are those of a MergedWrite.
  void AddWrite(uint64_t write_hash, uint64_t message_sequence, const internal::Origin& origin);
  // Returns the earliest origin, or null. For a message it may be that of a later message.
  const internal::Origin* FindOrigin(uint64_t write_hash, uint64_t message_sequence) const;

 private:
  // By hash and sequence. Among those of one hash, a higher sequence has a later origin.
  absl::btree_map<std::pair<uint64_t, uint64_t>, internal::Origin> origins_;
};

// Returns the origin of a record of a producer in `history`.
internal::Origin GetWriteOrigin(const internal::LogHistory& history,
                                const internal::ProducerSequence& record);

// Returns what identifies the write of `record`: as a write, and as the messages up to it.
std::vector<internal::MergedWrite> ListWriteIdentities(const internal::LogHistory& history,
                                                       const std::string& producer_id,
                                                       const internal::ProducerSequence& record);

}  // namespace lockstep::change_log
