#pragma once

#include <cstdint>
#include <vector>

#include "change_log/writer/log_writer.h"

namespace lockstep::change_log {

inline constexpr size_t kMaxProducerIdBytes = 128;

struct ValidatedWrite {
  // With normalized tags.
  std::vector<v1::Change> changes;
  // Of each of them in the request.
  std::vector<uint32_t> indexes;
  std::vector<v1::ChangeError> errors;
  uint64_t size_bytes = 0;
};

// Checks `producer_id` and `sequence`.
absl::Status ValidateProducer(const v1::WriteRequest& request);

// Requires an active version.
v1::CatalogSchema DescribeSchema(const WriteSchema& schema, const internal::LogState& state);

// Moves the valid changes out of `request`. Fails if the whole request must: before the first
// activation, and for missing or wrong probes. No I/O.
absl::StatusOr<ValidatedWrite> ValidateWrite(v1::WriteRequest& request, const WriteSchema& schema,
                                             const internal::LogState& state);

}  // namespace lockstep::change_log
