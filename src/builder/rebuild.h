#pragma once

#include "builder/builder.h"
#include "common/status.h"
#include "store/store.h"
#include "version/manifest.h"

namespace lockstep::builder {

// Builds the segments of `input`, which has the rows of a stored version, with the schema, the tag
// fields and the probes of that version. Of `options`, only the name, the query file, the rebuild
// source and the memory limit are used; without a query file, the queries are those of `samples`.
absl::StatusOr<ManifestBuilder> RebuildSegments(store::Store& store, BuildOptions options,
                                                const internal::Manifest& source,
                                                const internal::SampleQueries& samples,
                                                BuildInput input);

// Publishes the rows of `source` as a full version with the same shards and export positions.
// `options` is as in RebuildSegments.
absl::StatusOr<version::StoredManifest> RebuildVersion(store::Store& store, BuildOptions options,
                                                       const version::StoredManifest& source);

}  // namespace lockstep::builder
