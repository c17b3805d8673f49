// Measures the answers of two resident versions to the same queries.

#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "client/admin_client.h"
#include "client/search_client.h"

namespace lockstep::cli {

// One version and its form of each query. Requests of equal index are the same query.
struct ComparedVersion {
  v1::VersionStatus status;
  std::vector<std::optional<v1::SearchRequest>> requests;
};

// Returns the JSON document of `lockstep compare` (docs/reference/cli.md). Recall is measured on
// the first `recall_query_count` answers of each approximate version.
absl::StatusOr<nlohmann::ordered_json> CompareVersions(const ComparedVersion& active,
                                                       const ComparedVersion& candidate,
                                                       size_t recall_query_count,
                                                       client::SearchClient& search,
                                                       client::AdminClient& admin);

}  // namespace lockstep::cli
