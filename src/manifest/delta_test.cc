#include "manifest/delta.h"

#include <map>
#include <random>

#include "common/testing/assertions.h"
#include "index/testing/test_segment.h"

namespace lockstep::manifest {
namespace {

TEST(DeltaTest, DeadRowsAreThoseThatALaterLayerHasOrDeletes) {
  std::mt19937 random(1);
  std::vector<index::TestSegment> segments;
  std::vector<std::vector<uint64_t>> deleted_ids;
  std::map<uint64_t, size_t> live_layers;
  // The layers differ in density, so that the search takes both short and long steps.
  for (const double density : {0.8, 0.3, 0.0, 0.002, 0.05}) {
    std::vector<index::TestItem> items;
    deleted_ids.emplace_back();
    for (uint64_t id = 0; id < 3000; ++id) {
      if (std::bernoulli_distribution(density)(random)) {
        items.push_back({.id = id, .vector = index::MakeGaussianVector(2, random())});
        live_layers[id] = segments.size();
      } else if (!segments.empty() && random() % 50 == 0) {
        deleted_ids.back().push_back(id);
        live_layers.erase(id);
      }
    }
    segments.push_back(index::BuildTestSegment({.dimension = 2}, items));
  }
  std::vector<ShardLayer> layers(segments.size());
  for (size_t layer = 0; layer < layers.size(); ++layer)
    layers[layer] = {segments[layer].segment.get(), deleted_ids[layer]};

  const auto dead_rows = FindDeadRows(layers);
  for (size_t layer = 0; layer < layers.size(); ++layer) {
    std::vector<uint32_t> expected_rows;
    const std::span<const uint64_t> ids = layers[layer].segment->GetIds();
    for (uint32_t row = 0; row < ids.size(); ++row) {
      const auto live = live_layers.find(ids[row]);
      if (live == live_layers.end() || live->second != layer) expected_rows.push_back(row);
    }
    EXPECT_EQ(dead_rows[layer], expected_rows) << "layer " << layer;
  }
}

TEST(DeltaTest, RefusesTruncatedBlobsAndUnsortedIds) {
  const auto parse = [](const std::string& blob) {
    return ParseDelta(std::as_bytes(std::span(blob)));
  };
  internal::DeltaTrailer trailer;
  trailer.add_deleted_ids(7);
  const std::string blob = SerializeDelta("segment", trailer);
  EXPECT_EQ(parse(blob).value().segment_bytes.size(), 7);
  EXPECT_THAT(parse(blob).value().trailer.deleted_ids(), testing::ElementsAre(7));
  for (size_t size = 0; size < blob.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(parse(blob.substr(0, size)).status())) << size;
  }
  trailer.add_deleted_ids(7);
  EXPECT_TRUE(absl::IsDataLoss(parse(SerializeDelta("segment", trailer)).status()));
}

}  // namespace
}  // namespace lockstep::manifest
