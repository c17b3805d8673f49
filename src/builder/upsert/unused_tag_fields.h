// Finds a --tag-field of an upsert that replaces nothing, as a misspelt one does.

#pragma once

#include "builder/manifest_builder.h"
#include "builder/upsert/change_set.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Warns of each replaced field that `base` does not record, and of which neither the input nor a
// stored layer of its ids has a tag. Removes it from `builder`, because later builds need every
// recorded field. It is no error, because a new column may have no value yet.
absl::Status DropUnusedTagFields(store::Store& store, const internal::Manifest& base,
                                 const ChangeSet& changes, ManifestBuilder& builder);

}  // namespace lockstep::builder
