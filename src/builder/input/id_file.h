// Files of item ids: an integer .npy array, or UTF-8 text with one string id per line.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "index/columns/columns.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::builder {

struct IdList {
  v1::IdType type = v1::ID_TYPE_UNSIGNED;
  // By row. A negative id is in two's complement, and a string id is its index::HashStringId.
  std::vector<uint64_t> ids;
  std::optional<index::ValueList> string_ids;
};

// A .txt file has one decimal id per line; any other is a .npy file. The type is ID_TYPE_SIGNED if
// an id is negative.
absl::StatusOr<IdList> ReadIntegerIdFile(const std::string& path);
absl::StatusOr<IdList> ReadStringIdFile(const std::string& path);

// Fails unless the ids that were read from `path` can name items of a version with `id_type`.
absl::Status CheckIdType(const IdList& list, const std::string& path, v1::IdType id_type);

// Fails for a repeated id. Gives different strings with one hash consecutive ids, in ascending
// order of string.
absl::Status MakeIdsUnique(IdList& list, const std::string& path);

}  // namespace lockstep::builder
