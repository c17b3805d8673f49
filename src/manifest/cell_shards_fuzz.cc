// Whatever is accepted as the cells of a segment gives a prediction for every shard.

#include "index/testing/test_ivf_version.h"
#include "manifest/cell_shards.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace index = lockstep::index;
  constexpr uint32_t kDimension = 4;
  static const auto kItems = index::MakeClusteredItems(500, kDimension, 1);
  static const index::TestIvfVersion kVersion =
      index::BuildTestIvfVersion(index::Metric::kDot, kItems, std::span(kItems).first(30), 1);
  if (size == 0) return 0;
  lockstep::internal::Manifest manifest;
  manifest.set_dimension(kDimension);
  manifest.set_cell_shards("unused");
  lockstep::internal::SegmentReference& segment = *manifest.add_segments();
  segment.set_row_count(data[0]);
  segment.set_cells(data + 1, size - 1);
  const auto predictor = lockstep::manifest::CreateHitPredictor(manifest, kVersion.quantizer);
  if (!predictor.ok()) return 0;
  const index::PlanRequest request = {.vector = kItems[0].vector, .k = 10};
  index::CellRanker ranker(index::GetInstructionSet());
  index::QueryScores scores;
  (*predictor)
      ->ScoreQuery(request.vector, kVersion.planner->PlanQueries({&request, 1})[0].bytes, ranker,
                   scores);
  std::vector<float> hit_counts;
  (*predictor)->PredictHits(scores, (*predictor)->PredictThreshold(scores, 10), hit_counts);
  LOCKSTEP_CHECK(hit_counts.size() == 1 && hit_counts[0] >= 0);
  return 0;
}
