// Small in-memory ivf versions.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "index/ivf/calibration/calibration.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/merged_lists.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {

// Stops the process if `result` is an error.
template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  if (!result.ok()) FailCheck(result.status().ToString());
  return *std::move(result);
}

// Returns items near 100 centres in a subspace of at most 16 dimensions, with varying norms. The
// centres depend only on the dimension, and the ids count from 0.
std::vector<TestItem> MakeClusteredItems(size_t item_count, uint32_t dimension, uint64_t seed);

// Returns the vectors of `items`, row-major.
std::vector<float> JoinVectors(std::span<const TestItem> items);

struct TestIvfVersion {
  Schema schema;
  std::shared_ptr<const Quantizer> quantizer;
  std::vector<TestSegment> shards;
  std::vector<const Segment*> segments;
  std::vector<std::shared_ptr<const MergedLists>> merged_lists;
  Calibration calibration;
  CalibratedParameters parameters;
};

// Shards are consecutive ranges of `items`, and training sees one sample query if there is no item.
// Stops the process if the input is invalid.
TestIvfVersion BuildTestIvfVersion(Metric metric, std::span<const TestItem> items,
                                   std::span<const TestItem> queries, uint32_t shard_count,
                                   double target_recall = 0.95,
                                   std::optional<uint32_t> cell_count = {});

}  // namespace lockstep::index
