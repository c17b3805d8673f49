// Turns the upserts of an old cluster into changes of the log, so that no rollback undoes them.

#pragma once

#include <functional>
#include <vector>

#include "change_log/writer/log_writer.h"
#include "common/status.h"
#include "lockstep/internal/legacy.pb.h"
#include "store/store.h"

namespace lockstep::migration {

// Receives the changes of one entry.
using ChangeSink = std::function<absl::Status(std::vector<v1::Change> changes, bool is_last)>;

// The changes give each field that an upsert has changed its value in the active version of
// `table`, so that version is the same with and without them. For that they also set again what the
// entries of `log` have changed. Does not call `sink` if there are no changes.
absl::Status ConvertUpserts(store::Store& store, const legacy::RoutingTable& table,
                            change_log::LogWriter& log, const ChangeSink& sink);

}  // namespace lockstep::migration
