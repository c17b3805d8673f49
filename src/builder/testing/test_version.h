#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/store.h"
#include "version/manifest.h"

namespace lockstep::builder {

struct TestVersion {
  std::string name;
  std::string space = "model-a";
  uint32_t shard_count = 3;
  index::Metric metric = index::Metric::kDot;
  uint32_t dimension = 16;
  // Row-major. The id of a row is `first_id` plus its number.
  std::vector<float> values;
  uint64_t first_id = 0;
};

std::vector<float> MakeGaussianValues(size_t count, uint64_t seed);

// Builds and publishes an exact version.
version::StoredManifest BuildTestVersion(store::Store& store, const TestVersion& version);

}  // namespace lockstep::builder
