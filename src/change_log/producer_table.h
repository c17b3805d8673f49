#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// A checkpoint keeps the sequences of this many named producers, those that wrote last, and of as
// many whose id a client has generated.
inline constexpr size_t kMaxProducerCount = 100'000;
// Of one producer: the record of its first write, and those of its latest ones.
inline constexpr size_t kMaxWriteRecordCount = 1024;

// The records of each producer's writes. No I/O, and not thread-safe.
class ProducerTable {
 public:
  // Adds `record` and its `earlier_writes`. Those without a position get `position`.
  void AddRecords(internal::ProducerSequence record, uint64_t position);

  // Returns the records in ascending order of sequence, without `producer_id`.
  const std::vector<internal::ProducerSequence>& GetRecords(const std::string& producer_id) const;
  // 0 for an unknown producer.
  uint64_t GetLastSequence(const std::string& producer_id) const;
  // Null if there is none.
  const internal::ProducerSequence* FindRecord(const std::string& producer_id,
                                               uint64_t sequence) const;
  // In the order of the producers' last writes.
  std::vector<std::string> ListProducerIds() const;
  // Returns the last record of a known producer, with its id and `earlier_writes`.
  internal::ProducerSequence DescribeProducer(const std::string& producer_id) const;

  // Bounds the size of a checkpoint. The producers that wrote least recently lose their records
  // first, except the first and the last one, and beyond kMaxProducerCount those too. The
  // producers with a state count as the most recent ones.
  void EvictRecords();

 private:
  struct Producer {
    std::vector<internal::ProducerSequence> records;
    // Orders the producers by their last write.
    uint64_t write_index = 0;
  };

  absl::flat_hash_map<std::string, Producer> producers_;
  uint64_t write_count_ = 0;
};

}  // namespace lockstep::change_log
