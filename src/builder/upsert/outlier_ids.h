#pragma once

#include "builder/manifest_builder.h"
#include "builder/upsert/change_set.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Sets `changes.outlier_ids` to the ids that an `ivf` search would miss unless they are in the
// outlier cell. Small upserts add up, so the rows of the newest small deltas are checked along with
// the input. Extends the merges of `changes` to the deltas whose rows must move to that cell.
absl::Status SelectOutlierIds(store::Store& store, const ManifestBuilder& builder,
                              ChangeSet& changes);

}  // namespace lockstep::builder
