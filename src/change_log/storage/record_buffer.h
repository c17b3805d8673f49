#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "change_log/change_values.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Serialized records, to be put into the order of a run.
class RecordBuffer {
 public:
  void AddRecord(const internal::ChangeRecords& single_record) {
    const size_t offset = bytes_.size();
    single_record.AppendToString(&bytes_);
    const std::string& id = GetChangeId(single_record.records(0).change());
    keys_.push_back({id, offset, bytes_.size() - offset});
    memory_bytes_ += keys_.back().size_bytes + sizeof(Key) + id.size();
  }

  uint64_t GetMemoryBytes() const { return memory_bytes_; }

  // Empties the buffer, and returns a serialized ChangeRecords.
  std::string TakeSortedRecords() {
    std::ranges::stable_sort(keys_, {}, &Key::id);
    std::string sorted;
    sorted.reserve(bytes_.size());
    for (const Key& key : keys_) sorted.append(bytes_, key.offset, key.size_bytes);
    *this = {};
    return sorted;
  }

 private:
  struct Key {
    std::string id;
    size_t offset = 0;
    size_t size_bytes = 0;
  };

  std::string bytes_;
  std::vector<Key> keys_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace lockstep::change_log
