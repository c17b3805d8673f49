#pragma once

#include "builder/builder.h"

namespace lockstep::builder {

// Publishes the live rows of `source` as a full version in the current format. Of `options`, only
// the name, the query file and the memory limit are used; without a query file, the sample queries
// are those of `source`. The vectors are copied to an unnamed file in the temporary directory.
absl::StatusOr<manifest::StoredManifest> RebuildVersion(store::Store& store, BuildOptions options,
                                                        const manifest::StoredManifest& source);

}  // namespace lockstep::builder
