// The rows of stored segments as the input of a build.

#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "builder/input/build_input.h"
#include "builder/segment/row_metadata.h"
#include "common/status.h"
#include "index/segment/segment.h"

namespace lockstep::builder {

// Copies the vectors to an unnamed file in the temporary directory, so that a build from stored
// rows needs no more memory than one from files.
class StoredRows {
 public:
  // The rows have the dimension, the id type and the shard count of `source`.
  static absl::StatusOr<StoredRows> Create(const internal::Manifest& source);

  // The rows go to `shard`, or else to their hash shards.
  absl::Status AppendRows(const index::Segment& segment, std::span<const uint32_t> rows,
                          std::optional<uint32_t> shard);

  BuildInput TakeInput() &&;

 private:
  BuildInput input_;
  RowMetadata metadata_;
};

}  // namespace lockstep::builder
