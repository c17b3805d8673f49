#pragma once

#include <span>

#include "index/types.h"

namespace lockstep::index {

// Returns the result of `query`, which has further vectors, from the `results` of a search with
// each of its vectors. It consumes them. Thread-safe.
SearchResult MergeByMaximum(const SearchQuery& query, std::span<SearchResult> results);

}  // namespace lockstep::index
