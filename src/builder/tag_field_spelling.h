// Finds a --tag-field that is a misspelling of the name of some tags.

#pragma once

#include <span>
#include <string>
#include <string_view>

#include "builder/input/build_input.h"
#include "common/status.h"

namespace lockstep::builder {

// Call only for a `field` that no tag has. Fails if `tag` is NAME=VALUE, `listed_fields` lacks
// NAME, and NAME differs from `field` only in case, or by one added, removed, replaced or
// transposed byte.
absl::Status CheckTagFieldSpelling(std::string_view field, std::string_view tag,
                                   std::span<const std::string> listed_fields);

// Applies that check to the tags of `input`, for each of `fields` that none of them has.
absl::Status CheckTagFieldSpelling(const BuildInput& input, std::span<const std::string> fields);

}  // namespace lockstep::builder
