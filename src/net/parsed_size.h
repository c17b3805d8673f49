// How much memory a message will take once parsed, which can be a hundred times its encoded size.
// Both scans take linear time, allocate nothing and accept any bytes. Thread-safe.

#pragma once

#include <google/protobuf/descriptor.h>

#include <cstddef>
#include <string_view>

#include "common/status.h"

namespace lockstep {

inline constexpr size_t kMaxParsedRequestBytes = 256 << 20;

// Fails with RESOURCE_EXHAUSTED as soon as the estimate exceeds `max_bytes`, and with
// INVALID_ARGUMENT if `bytes` is not in protobuf's wire format.
absl::StatusOr<size_t> EstimateParsedBytes(const google::protobuf::Descriptor& descriptor,
                                           std::string_view bytes, size_t max_bytes);

// Fails in the same way above `max_bytes`, and with INVALID_ARGUMENT if arrays and objects are
// nested more than 32 deep. It does not check the syntax.
absl::StatusOr<size_t> EstimateParsedJsonBytes(std::string_view text, size_t max_bytes);

}  // namespace lockstep
