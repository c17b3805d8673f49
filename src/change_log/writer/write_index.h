#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "change_log/log_fold.h"

namespace lockstep::change_log {

// By item id. Each record has its origin.
using ItemRecords = std::map<std::string, std::vector<internal::ChangeRecord>>;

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

// Makes `writes` date the writes of one log that repeat those of the `other` fold, and that this no
// longer identifies. They precede a repetition that it does identify, by the same producer.
// `find_origin` returns the earliest origin of a write hash, given one of its origins.
void InferRepetitions(
    const LogFold& fold, const ItemRecords& items, const LogFold& other,
    absl::FunctionRef<internal::Origin(uint64_t, const internal::Origin&)> find_origin,
    WriteIndex& writes);

// Returns the origin of a record of a producer in `history`.
internal::Origin GetWriteOrigin(const internal::LogHistory& history,
                                const internal::ProducerSequence& record);

// Returns what identifies the write of `record`: as a write, and as the messages up to it.
std::vector<internal::MergedWrite> ListWriteIdentities(const internal::LogHistory& history,
                                                       const std::string& producer_id,
                                                       const internal::ProducerSequence& record);

}  // namespace lockstep::change_log
