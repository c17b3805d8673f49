// Records the tag fields of a version. A tag NAME=VALUE belongs to the field NAME.

#pragma once

#include <span>
#include <string>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// The routing table has a copy of the fields, and tags such as URLs may have any number of names.
inline constexpr size_t kMaxFoundTagFieldCount = 256;

// Adds `fields` and `derived_fields` to those of `manifest`, and `fields` to those of `samples`.
void DeclareTagFields(std::span<const std::string> fields,
                      std::span<const std::string> derived_fields, internal::Manifest& manifest,
                      internal::SampleQueries& samples);

// Adds the fields of `tags` to `manifest`, in ascending order up to kMaxFoundTagFieldCount.
void AddFoundTagFields(std::span<const std::string> tags, internal::Manifest& manifest);
// The same for the tags of its segments, whose metadata it reads.
absl::Status AddStoredTagFields(store::Store& store, internal::Manifest& manifest);

}  // namespace lockstep::builder
