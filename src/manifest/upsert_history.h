// Records every value that upserts replaced, and finds the changes that another version would undo.
// See journal/lost-upserts.md.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "manifest/row_digests.h"
#include "store/store.h"

namespace lockstep::manifest {

// All changes of one upsert.
struct UpsertChanges {
  // The `written_count` ids that it writes, and then those that it deletes.
  std::vector<uint64_t> ids;
  size_t written_count = 0;
  // Of `ids`: index::StringIdDigest::check. Empty for integer ids.
  std::vector<uint64_t> id_checks;
  // Of `ids`.
  RowLocations base_locations;
  // Of the written rows, as they are stored.
  RowDigests written_digests;
};

// Returns the history of `base` followed by `changes`, and writes its log. `upserted` has the
// segments and the summary of the upsert.
absl::StatusOr<internal::UpsertHistory> ExtendUpsertHistory(store::Store& store,
                                                            const internal::Manifest& base,
                                                            const internal::Manifest& upserted,
                                                            const UpsertChanges& changes);

// Returns `log` and the blobs that it refers to. Fails with DATA_LOSS if it is missing or corrupt.
absl::StatusOr<std::vector<internal::BlobReference>> ListLogBlobs(
    store::Store& store, const internal::BlobReference& log);

// Makes ListLogBlobs return every change of the upserts of `version` that its remaining bases and
// deltas show, if release 0.2.0 logged only a sample of them.
absl::Status DeriveLogIfSampled(store::Store& store, const internal::Manifest& version);

// Fails with FAILED_PRECONDITION if DeriveLogIfSampled could not find all changes of `log`.
absl::Status CheckLogIsComplete(store::Store& store, const internal::BlobReference& log);

// Fails with FAILED_PRECONDITION and the figures if `candidate` has a value that an upsert of
// `logs` replaced and that `active` does not have. Fails with DATA_LOSS if a blob is corrupt, and
// other errors are transient. Reads the id lists and row digests of the shards that the two do not
// share, and their tags where those of a changed item differ.
absl::Status CheckIncludesUpserts(store::Store& store,
                                  std::span<const internal::UpsertLogEntry> logs,
                                  const internal::Manifest& active,
                                  const internal::Manifest& candidate);

// Like CheckIncludesUpserts for the log of `version`, but `other` must have the value of `version`
// in each changed field: a third value does not count as newer. A replaced vector differs from
// every vector of another space. Includes CheckLogIsComplete for `version`.
//
// A field that differs between the two builds is not compared for an item that the upserts of
// `other` changed too, unless one of `withdrawn_logs` has that item, or `other` has the value that
// an upsert of `version` replaced. `withdrawn_logs` apply to vectors only with `has_log_in_space`.
// In one space, the vector of such an item may differ by as much as the builds' other vectors.
absl::Status CheckHasUpsertResults(store::Store& store, const internal::Manifest& version,
                                   const internal::Manifest& other, bool has_log_in_space,
                                   std::span<const internal::BlobReference> withdrawn_logs);

// Describes the upserts of `later` that follow `earlier`. Empty if they changed no row.
std::string DescribeUpsertsSince(const internal::UpsertHistory& earlier,
                                 const internal::UpsertHistory& later);

}  // namespace lockstep::manifest
