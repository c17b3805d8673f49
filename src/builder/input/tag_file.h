// The tag file: UTF-8 text whose line r + 1 lists the tags of row r as a CSV record. An empty line
// has no tags.

#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "common/status.h"
#include "index/filter/tag_index.h"

namespace lockstep::builder {

inline constexpr size_t kMaxTagBytes = 256;

// The result has one offset more than the file has lines. Without `separator`, that is a comma, and
// a file that seems to have another one is refused.
absl::StatusOr<index::RowTags> ReadTagFile(const std::filesystem::path& path,
                                           std::optional<char> separator = std::nullopt);

// Returns the tags of `rows`, with only the names that those rows use.
index::RowTags SelectRowTags(const index::RowTags& tags, std::span<const uint32_t> rows);

}  // namespace lockstep::builder
