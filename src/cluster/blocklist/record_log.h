#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>

#include "store/store.h"

namespace lockstep::cluster {

// Checksummed records below one prefix of the store, of which the one with the highest sequence
// number is current. A number is written once, so a deposed leader cannot replace a record.
// Thread-safe.
class RecordLog {
 public:
  // `store` must outlive the log.
  static RecordLog OpenLog(store::Store& store, const std::string& cluster_id,
                           const std::string& name);
  static RecordLog OpenTableLog(store::Store& store, const std::string& cluster_id);
  static RecordLog OpenBlocklistLog(store::Store& store, const std::string& cluster_id);

  const std::string& GetPrefix() const { return prefix_; }
  // Returns 0 if the log is empty.
  absl::StatusOr<uint64_t> FindLatestSequence() const;
  // Both fail with DATA_LOSS if the record is corrupt. An empty log leaves `record` unchanged.
  absl::Status ReadRecord(uint64_t sequence, google::protobuf::MessageLite& record) const;
  absl::Status ReadLatest(google::protobuf::MessageLite& record) const;

  // Durable on return. Fails with ALREADY_EXISTS if `sequence` is taken. Deletes old records.
  absl::Status AppendRecord(uint64_t sequence, const google::protobuf::MessageLite& record) const;

 private:
  RecordLog(store::Store& store, std::string prefix) : store_(store), prefix_(std::move(prefix)) {}

  std::string GetKey(uint64_t sequence) const;

  store::Store& store_;
  const std::string prefix_;
};

}  // namespace lockstep::cluster
