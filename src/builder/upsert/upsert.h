// Builds a version from its base and the changed rows alone.

#pragma once

#include <optional>
#include <string>

#include "builder/builder.h"
#include "builder/upsert/change_set.h"
#include "common/status.h"
#include "manifest/manifest.h"
#include "store/store.h"

namespace lockstep::builder {

struct UpsertOptions {
  // Optional. Ids that the base does not have are ignored.
  std::string delete_ids_file;
  // Accepts vectors that appear to come from another model.
  bool trust_space = false;
  std::optional<uint32_t> max_merged_shard_count;
};

// Writes the deltas and the merged segments of `changes` to the store and to `builder`.
absl::Status ApplyChanges(store::Store& store, const BuildOptions& options,
                          const internal::Manifest& base, const UpsertOptions& upsert,
                          ChangeSet& changes, ManifestBuilder& builder);

// Adds or replaces the rows of `options.files`, which may name no file. A row keeps the vector,
// tags and attributes that the input omits, so it must then exist in `base`. A row stays in its
// shard unless the input has a shard assignment. Of `options.version`, only the name and, if set,
// the space and the tag fields are used.
absl::StatusOr<manifest::StoredManifest> BuildUpsert(store::Store& store,
                                                     const BuildOptions& options,
                                                     const manifest::StoredManifest& base,
                                                     const UpsertOptions& upsert);

}  // namespace lockstep::builder
