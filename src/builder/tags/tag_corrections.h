// A version replays the `clear_tags` that were written before the cluster knew its tag fields.

#pragma once

#include <span>
#include <string>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/internal/pending_items.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Sets `ordinary_tag_fields` in each of `shards`, which are those of `manifest`.
void SetOrdinaryTagFields(const internal::LogState& log, const internal::Manifest& manifest,
                          std::span<internal::PendingItems> shards);

// Sets `added_tag_columns` and `added_column_tags` if `manifest` has a column without a prefix that
// `earlier` lacks. No segment records the column of a tag, so those tags are the ones that neither
// `earlier` nor a write without the added columns has.
absl::Status SetAddedColumnTags(store::Store& store, const std::string& cluster_name,
                                const internal::Manifest& earlier,
                                const internal::Manifest& manifest,
                                std::span<internal::PendingItems> shards);

}  // namespace lockstep::builder
