// Finds a --tag-field that is a misspelling of the name of some tags.

#pragma once

#include <span>
#include <string>

#include "builder/input/build_input.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Fails if no tag of `input` has one of `fields` that `base_fields` lacks, and a tag NAME=VALUE has
// an unlisted NAME that differs from it only in case, or by one added, removed, replaced or
// transposed byte.
absl::Status CheckTagFieldSpelling(const BuildInput& input, std::span<const std::string> fields,
                                   std::span<const std::string> base_fields = {});

// The same for the tags of the segments of `manifest`. Reads their metadata until it has found
// a tag of each of `fields`.
absl::Status CheckStoredTagFieldSpelling(store::Store& store, const internal::Manifest& manifest,
                                         std::span<const std::string> fields);

}  // namespace lockstep::builder
