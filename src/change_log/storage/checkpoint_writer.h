#pragma once

#include <stop_token>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// Stores `checkpoint`, from LogFold::StartCheckpoint, with its parts, and returns the completed
// message. `reader` has the same history, and starts at `previous`. The changes since then become a
// run, which is merged with the newest runs that are not much larger, so each change is rewritten a
// logarithmic number of times. It sorts `buffer_bytes` of changes at a time, and needs about three
// times that much memory, and two parts of each merged run.
absl::StatusOr<internal::LogCheckpoint> WriteCheckpoint(internal::LogCheckpoint checkpoint,
                                                        const internal::LogCheckpoint& previous,
                                                        const LogReader& reader,
                                                        const LogStore& store,
                                                        const std::stop_token& stop_token,
                                                        uint64_t buffer_bytes = 96 << 20);

}  // namespace lockstep::change_log
