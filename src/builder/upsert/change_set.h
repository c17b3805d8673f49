// The input of an upsert, checked against its base and divided among the shards.

#pragma once

#include <string>
#include <vector>

#include "builder/builder.h"
#include "builder/input/build_input.h"
#include "builder/input/id_file.h"
#include "builder/row_metadata.h"
#include "builder/upsert/merge_policy.h"
#include "common/status.h"
#include "manifest/upsert_history.h"
#include "store/store.h"

namespace lockstep::builder {

// What an upsert does to one shard, besides writing the shard's rows of the input.
struct ShardUpdate {
  // Ascending, and live in the shard.
  std::vector<uint64_t> deleted_ids;
  // The rows of the input whose ids are not live in the shard.
  uint64_t added_count = 0;
  // The ascending indexes in `shard_rows` of the rows that keep fields of the base.
  std::vector<uint32_t> patched_positions;
  ShardMerge merge;
};

struct ChangeSet {
  // Its shard_rows follow the base.
  BuildInput input;
  TagFields tag_fields;
  // By shard, without merges.
  std::vector<ShardUpdate> updates;
  // Has the counts of added, replaced and deleted rows.
  internal::UpsertSummary summary;
  // UpdateShard sets the written digests.
  manifest::UpsertChanges rows;
  // Ascending. Their rows are in the outlier cell of every segment that is written.
  std::vector<uint64_t> outlier_ids;
};

// Reads the id lists of `base`, but no segment. `delete_ids_file` may be empty.
absl::StatusOr<ChangeSet> LoadChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, const BuildOptions& options,
                                        const std::string& delete_ids_file);

// The same for loaded files. `delete_ids_file` names the source of `deleted` in messages.
absl::StatusOr<ChangeSet> MakeChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, BuildInput input,
                                        IdList deleted, const std::string& delete_ids_file,
                                        TagFields tag_fields = {});

}  // namespace lockstep::builder
