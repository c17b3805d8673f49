// Finds a --tag-field of an upsert that replaces nothing, as a misspelt one does.

#pragma once

#include "builder/manifest_builder.h"
#include "builder/upsert/change_set.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Warns of each replaced field that `base` does not record, and of which neither the input nor a
// stored layer of its ids has a tag. Removes it from `builder`, because later builds need every
// recorded field. A new column may have no value yet, so it fails only if those layers
// have tags of a similar name.
absl::Status DropUnusedTagFields(store::Store& store, const internal::Manifest& base,
                                 const ChangeSet& changes, ManifestBuilder& builder);

}  // namespace lockstep::builder
