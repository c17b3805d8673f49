// An ivf version in memory, with the true answers of its test queries.

#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/ivf/calibration.h"
#include "index/segment/segment.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::experiments {

struct CatalogOptions {
  // "two-tower", "gaussian", or the path of a vector file whose held-out rows are the queries.
  std::string data = "two-tower";
  std::string metric = "dot";
  uint64_t row_count = 4'800'000;
  uint32_t dimension = 128;
  uint32_t shard_count = 48;
  // Assigns each row to the shard of its nearest category vector instead of by hash.
  bool is_skewed = false;
  // Gives rows the tags "random-N" and "correlated-N", each for one row in N.
  bool has_tags = false;
  uint32_t calibration_query_count = 3000;
  uint32_t test_query_count = 20'000;
  double target_recall = 0.95;
};

inline constexpr std::array kTagPeriods = {2, 10, 100, 1000};

struct Catalog {
  index::MatrixView GetTestQueries() const { return {test_queries, schema.dimension}; }

  index::Schema schema;
  std::shared_ptr<const index::Quantizer> quantizer;
  index::Calibration calibration;
  std::vector<PageBuffer> segment_bytes;
  std::vector<std::unique_ptr<index::Segment>> segments;
  std::vector<float> test_queries;
};

// Prints the CPU time of each step.
absl::StatusOr<Catalog> BuildCatalog(const CatalogOptions& options);

// Returns the true best `k` hits of the first `query_count` test queries.
std::vector<std::vector<index::Hit>> FindTrueHits(const Catalog& catalog, size_t query_count,
                                                  uint32_t k, const index::TagFilter* filter,
                                                  std::span<const uint64_t> blocked_ids = {});

using index::GetValue;

}  // namespace lockstep::experiments
