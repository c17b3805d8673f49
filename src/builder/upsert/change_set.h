// The input of an upsert, checked against its base and divided among the shards.

#pragma once

#include <string>
#include <vector>

#include "builder/input/build_input.h"
#include "builder/input/id_file.h"
#include "builder/upsert/shard_update.h"
#include "common/status.h"
#include "manifest/upsert_history.h"
#include "store/store.h"

namespace lockstep::builder {

struct ChangeSet {
  // Its shard_rows follow the base.
  BuildInput input;
  // By shard, without merges.
  std::vector<ShardUpdate> updates;
  // Has the counts of added, replaced and deleted rows.
  internal::UpsertSummary summary;
  manifest::UpsertChanges changed_ids;
};

// Reads the id lists of `base`, but no segment. `delete_ids_file` may be empty.
absl::StatusOr<ChangeSet> LoadChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, const InputFiles& files,
                                        const std::string& delete_ids_file);

// The same for loaded files. `delete_ids_file` names the source of `deleted` in messages.
absl::StatusOr<ChangeSet> MakeChangeSet(store::Store& store, const internal::Manifest& base,
                                        const ManifestBuilder& builder, BuildInput input,
                                        IdList deleted, const std::string& delete_ids_file);

}  // namespace lockstep::builder
