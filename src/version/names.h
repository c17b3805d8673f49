// The names that users give to versions, spaces and tags.

#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep::version {

// An escaped name of this length still fits in a file name.
inline constexpr size_t kMaxNameBytes = 80;

// Accepts 1 to `max_bytes` bytes of UTF-8 without control characters. The error starts with
// `subject`.
absl::Status ValidateText(std::string_view subject, std::string_view text, size_t max_bytes);

// ValidateText for the name of a `role`, such as "version".
absl::Status ValidateName(std::string_view role, std::string_view name,
                          size_t max_bytes = kMaxNameBytes);

// Percent-encodes `name` as one path component.
std::string EscapeName(std::string_view name);

}  // namespace lockstep::version
