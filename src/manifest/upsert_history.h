// Records a sample of what upserts changed, and finds those changes that another version lacks. An
// older export lacks the latest changes, so the sample prefers them. See journal/lost-upserts.md.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::manifest {

struct ReplacedRow {
  uint64_t id = 0;
  uint32_t base_shard = 0;
  uint32_t shard = 0;
};

// All changes of one upsert. The lists are disjoint.
struct UpsertChanges {
  std::vector<uint64_t> added_ids;
  // Includes ids that the base does not have, because another version may have them.
  std::vector<uint64_t> deleted_ids;
  std::vector<ReplacedRow> replaced_rows;
  bool has_vectors = false;
};

// Returns the history of `base` followed by `changes`, and writes its sample. `upsert` has its
// summary, and its segments are in the store.
absl::StatusOr<internal::UpsertHistory> ExtendUpsertHistory(store::Store& store,
                                                            const internal::Manifest& base,
                                                            const internal::Manifest& upsert,
                                                            const UpsertChanges& changes);

// The sample is empty for a version without upserts. Fails with DATA_LOSS if it is corrupt.
absl::StatusOr<internal::ChangeSample> ReadChangeSample(store::Store& store,
                                                        const internal::Manifest& manifest);

// Fails with FAILED_PRECONDITION and the figures if `candidate` lacks sampled changes of `active`,
// and with DATA_LOSS if a blob is corrupt. Other errors are transient. Reads the id lists of
// `candidate`, and the tags and attributes of up to 4M of its rows.
absl::Status CheckIncludesUpserts(store::Store& store, const internal::Manifest& active,
                                  const internal::Manifest& candidate);

// Describes the upserts of `later` that follow `earlier`. Empty if they changed no row.
std::string DescribeUpsertsSince(const internal::UpsertHistory& earlier,
                                 const internal::UpsertHistory& later);

}  // namespace lockstep::manifest
