#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>

#include "store/store.h"

namespace lockstep::controller {

// Checksummed records below one prefix of the store, of which the one with the highest sequence
// number is current. A number is written once, so a deposed leader cannot replace a record.
// Thread-safe.
class RecordLog {
 public:
  // `store` must outlive the log, and `prefix` ends in "/".
  RecordLog(store::Store& store, std::string prefix) : store_(store), prefix_(std::move(prefix)) {}

  // Leaves `record` unchanged if the log is empty. Fails with DATA_LOSS if the record is corrupt.
  absl::Status ReadLatest(google::protobuf::MessageLite& record) const;

  // Durable on return. Fails with ALREADY_EXISTS if `sequence` is taken. Deletes old records.
  absl::Status AppendRecord(uint64_t sequence, const google::protobuf::MessageLite& record) const;

 private:
  store::Store& store_;
  const std::string prefix_;
};

}  // namespace lockstep::controller
