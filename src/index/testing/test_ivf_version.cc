#include "index/testing/test_ivf_version.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "index/ivf/training/training.h"

namespace lockstep::index {

std::vector<TestItem> MakeClusteredItems(size_t item_count, uint32_t dimension, uint64_t seed) {
  constexpr uint32_t kCentreCount = 100;
  const uint32_t latent_dimension = std::min(dimension, 16U);
  const std::vector<float> centres = MakeGaussianVector(kCentreCount * latent_dimension, 1);
  const std::vector<float> basis = MakeGaussianVector(latent_dimension * dimension, 2);
  std::mt19937_64 random(seed);
  std::normal_distribution<float> normal;
  std::vector<TestItem> items(item_count);
  for (size_t i = 0; i < item_count; ++i) {
    items[i] = {.id = i, .vector = std::vector<float>(dimension)};
    const size_t centre = random() % kCentreCount;
    const float norm = std::exp(0.1F * normal(random));
    for (size_t j = 0; j < latent_dimension; ++j) {
      const float value = norm * (centres[centre * latent_dimension + j] + 0.4F * normal(random));
      for (size_t d = 0; d < dimension; ++d) items[i].vector[d] += value * basis[j * dimension + d];
    }
  }
  return items;
}

std::vector<float> JoinVectors(std::span<const TestItem> items) {
  std::vector<float> values;
  for (const TestItem& item : items)
    values.insert(values.end(), item.vector.begin(), item.vector.end());
  return values;
}

TestIvfVersion BuildTestIvfVersion(Metric metric, std::span<const TestItem> items,
                                   std::span<const TestItem> queries, uint32_t shard_count,
                                   double target_recall, std::optional<uint32_t> cell_count) {
  const auto dimension = static_cast<uint32_t>(queries.front().vector.size());
  const std::vector<float> query_values = JoinVectors(queries);
  const MatrixView query_matrix = {query_values, dimension};
  TestIvfVersion version = {.schema = {metric, IndexType::kIvf, dimension}};
  std::vector<TestItem> sample(items.begin(), items.end());
  std::ranges::shuffle(sample, std::mt19937_64(1));
  if (sample.empty()) sample = {queries.front()};
  const std::string quantizer_bytes =
      GetValue(TrainQuantizer({.schema = version.schema,
                               .rows = {JoinVectors(sample), dimension},
                               .queries = query_matrix,
                               .total_row_count = sample.size(),
                               .cell_count = cell_count}))
          ->Serialize();
  version.quantizer = GetValue(Quantizer::Parse(quantizer_bytes));
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    const size_t begin = shard * items.size() / shard_count;
    const size_t end = (shard + 1) * items.size() / shard_count;
    version.shards.push_back(BuildTestSegment(version.schema, items.subspan(begin, end - begin),
                                              shard, version.quantizer.get()));
    version.segments.push_back(version.shards.back().segment.get());
  }
  version.merged_lists = {GetValue(MergedLists::Merge(version.segments, version.quantizer.get()))};
  StreamedCatalog catalog(version.segments);
  version.calibration = GetValue(CalibrateIndex(catalog, {.quantizer = version.quantizer.get(),
                                                          .item_segment_count = shard_count,
                                                          .queries = query_matrix,
                                                          .target_recall = target_recall}));
  version.parameters = GetValue(ParseCalibration(version.calibration.bytes));
  return version;
}

}  // namespace lockstep::index
