// The source vectors of each version, against which answers are checked.

#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "builder/input/row_source.h"
#include "index/columns/columns.h"
#include "index/types.h"

namespace lockstep::bench {

// Returns whether a row has a tag. Thread-safe.
using TagPredicate = std::function<bool(uint64_t row, std::string_view tag)>;

// The log positions from `start` to before `end`.
struct PositionRange {
  uint64_t start = 0;
  uint64_t end = std::numeric_limits<uint64_t>::max();

  bool ContainsPosition(uint64_t position) const { return start <= position && position < end; }
};

// The input of one `lockstep build`, or the vectors of a stream of changes.
struct CatalogPart {
  std::shared_ptr<const builder::RowSource> vectors;
  // Null for row numbers.
  std::shared_ptr<const std::vector<uint64_t>> ids;
  // Null for the default hash of the id.
  std::shared_ptr<const std::vector<uint64_t>> shard_assignment;
  TagPredicate has_tag;
  std::shared_ptr<const index::Columns> columns = std::make_shared<const index::Columns>();
  // Per shard: whether the version takes that shard's rows from this part.
  std::vector<bool> included_shards;
  // Returns where a row is its item's vector. Null for all positions. Thread-safe.
  std::function<PositionRange(uint64_t row, uint64_t id)> get_positions;
};

struct Catalog {
  std::string space;
  index::Metric metric = index::Metric::kDot;
  index::IndexType index_type = index::IndexType::kExact;
  uint32_t shard_count = 0;
  // The version stores the source vectors rounded to float16, and scores those values.
  bool is_float16 = false;
  absl::flat_hash_set<uint64_t> blocked_ids;
  // One part, and one more for each refresh.
  std::vector<CatalogPart> parts;
};

using CatalogsByVersion = std::map<std::string, Catalog>;

// Reads the JSON file that docs/reference/bench.md describes. Paths in it are relative to its
// directory.
absl::StatusOr<CatalogsByVersion> ReadCatalogs(const std::filesystem::path& path);

}  // namespace lockstep::bench
