// Merges the writes of a fork into the log. See journal/merge-order.md.

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "change_log/writer/item_pairs.h"
#include "change_log/writer/merge_context.h"

namespace lockstep::change_log {

// The exports of the versions that a table retains.
struct RetainedExports {
  uint64_t newest_position = 0;
  // Returns the newest position at which an item was exported. If null, that is `newest_position`.
  std::function<uint64_t(const std::string& id)> find_position;
  // An error if a node would ignore MergeCondition. It fails a merge that an export depends on.
  absl::Status condition_support;
};

struct MergedChanges {
  // For the entry that ends the merge.
  std::vector<internal::ProducerSequence> producers;
  std::vector<internal::MergedWrite> merged_writes;
  // Describes the lost changes that a retained version does not get.
  std::vector<std::string> omissions;
  std::vector<std::string> warnings;
};

// For each item with a lost change, `append_item` receives the changes of both logs in the order of
// their origins, each with its MergeCondition. It may append them to the log. A write that both
// logs have counts once, at its earlier origin. Changes that precede the log's truncation are left
// out, as are those with a vector of another model.
absl::StatusOr<MergedChanges> MergeChanges(const MergeContext& context,
                                           const RetainedExports& exports,
                                           absl::FunctionRef<absl::Status(Records&)> append_item);

}  // namespace lockstep::change_log
