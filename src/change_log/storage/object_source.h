#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "change_log/log_source.h"

namespace lockstep::change_log {

// The limit of protobuf.
inline constexpr uint64_t kMaxObjectBytes = (uint64_t{1} << 31) - 1;
// A larger object passes between processes in several calls.
inline constexpr uint64_t kObjectRangeBytes = 8 << 20;

// Returns the object with a key of log_keys.h, or NOT_FOUND. Fails with OUT_OF_RANGE if it is
// larger than `max_size_bytes`.
using ObjectSource =
    std::function<absl::StatusOr<std::string>(const std::string& key, uint64_t max_size_bytes)>;

absl::Status MakeObjectSizeError(const std::string& key, uint64_t max_size_bytes);

ObjectSource MakeObjectSource(std::shared_ptr<LogSource> source, std::stop_token stop_token = {});

using SourceLister = std::function<std::vector<std::shared_ptr<LogSource>>()>;
// Asks each of the current sources until one has the object. `list_sources` may be null.
ObjectSource MakeAnyObjectSource(SourceLister list_sources, std::stop_token stop_token = {});

}  // namespace lockstep::change_log
