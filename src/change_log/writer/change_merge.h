// Merges the writes of a fork into the log. See journal/merge-order.md.

#pragma once

#include <string>
#include <vector>

#include "change_log/writer/merge_context.h"
#include "change_log/writer/write_index.h"

namespace lockstep::change_log {

struct MergedChanges {
  // For each item with a lost change, the changes of both logs in the order of their origins.
  ItemRecords items;
  // For the entry that ends the merge.
  std::vector<internal::ProducerSequence> producers;
  std::vector<internal::MergedWrite> merged_writes;
  // Describes the lost changes that are left out.
  std::vector<std::string> omissions;
};

// A write that both logs have counts once, at its earlier origin. Changes that precede the log's
// entry at `export_position` are left out, as are those with a vector of another model.
absl::StatusOr<MergedChanges> MergeChanges(const MergeContext& context, uint64_t export_position);

}  // namespace lockstep::change_log
