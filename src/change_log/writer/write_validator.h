#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "change_log/writer/change_list.h"
#include "change_log/writer/log_writer.h"

namespace lockstep::change_log {

inline constexpr size_t kMaxProducerIdBytes = 128;

struct ValidatedWrite {
  // With normalized tags.
  ChangeList changes;
  // Of each of them in the request.
  std::vector<uint32_t> indexes;
  std::vector<v1::ChangeError> errors;
  uint64_t size_bytes = 0;
  // The lowest `if_unchanged_since` of the changes.
  std::optional<uint64_t> oldest_condition;
  // ClusterSchema.version_position at the validation, and what another one needs of the request.
  uint64_t version_position = 0;
  google::protobuf::RepeatedPtrField<v1::Probes> probes;
  bool is_all_or_nothing = false;
  // The request has `messages`.
  bool is_from_stream = false;
};

// Checks `producer_id` and `sequence` of a request from which `changes` were taken.
absl::Status ValidateProducer(const v1::WriteRequest& request, const ChangeList& changes);

// Requires an active version.
v1::CatalogSchema DescribeSchema(const internal::LogState& state);

// Keeps the valid `changes` of `request`. Fails if the whole request must: before the first
// activation, and for missing or wrong probes. `tag_limit_ids` is as in NodeReport. No I/O.
absl::StatusOr<ValidatedWrite> ValidateWrite(const v1::WriteRequest& request, ChangeList changes,
                                             const internal::LogState& state,
                                             std::span<const uint64_t> tag_limit_ids = {});

// Validates `write` again if the versions or the spaces have changed since its validation, so that
// it is valid at the position that follows `state`. Keeps `size_bytes`.
absl::Status RevalidateWrite(ValidatedWrite& write, const internal::LogState& state);

}  // namespace lockstep::change_log
