#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "index/live/item_change.h"
#include "lockstep/internal/pending_items.pb.h"

namespace lockstep::node {

// Gives a `clear_tags` its original effect in a version whose tag fields or columns differ from
// those that the cluster had when it was written. Immutable.
class TagCorrections {
 public:
  TagCorrections() = default;
  explicit TagCorrections(const internal::PendingItems& items);

  // `converted` is the result of ConvertChange for `change`. It then refers to this object.
  void CorrectChange(const v1::Change& change, index::ItemChange& converted) const;

  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  // See PendingItems.
  std::vector<std::string> ordinary_fields_;
  std::vector<std::string> added_columns_;
  std::vector<std::string> added_column_tags_;
  uint64_t size_bytes_ = 0;
};

}  // namespace lockstep::node
