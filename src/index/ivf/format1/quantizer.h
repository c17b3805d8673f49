#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/format1/cell_ranker.h"
#include "index/ivf/format1/centroids.h"
#include "index/ivf/format1/projection.h"
#include "index/quantizer.h"
#include "index/types.h"

namespace lockstep::index::format1 {

inline constexpr size_t kMaxCellCount = 1 << 16;
inline constexpr size_t kMaxBandCount = 8;

// For dot, the rows of a cell are divided by their norm relative to the cell's item term, because
// long vectors are hits far more often. The other metrics have one band. A list is one band of one
// cell.
struct NormBand {
  float min_ratio = 0;
  float typical_ratio = 1;
  float row_fraction = 1;
};

// What all segments of a format 1 version share: the projection, the cells and the norm bands.
// Immutable and thread-safe.
class Quantizer final : public index::Quantizer {
 public:
  static constexpr uint32_t kFormatVersion = 1;

  static absl::StatusOr<std::shared_ptr<const index::Quantizer>> ParseContent(
      std::string_view bytes);
  // `bands` is in descending order of norm.
  Quantizer(Projection projection, Centroids centroids, std::vector<CellStatistics> cells,
            std::vector<NormBand> bands, uint32_t shard_count);

  uint32_t GetFormatVersion() const override { return kFormatVersion; }
  Schema GetSchema() const override;
  EncodedIndex EncodeIndex(const SegmentInput& input,
                           std::span<const uint32_t> rows_by_id) const override;
  absl::StatusOr<std::unique_ptr<QueryPlanner>> CreatePlanner(
      std::string_view calibration) const override;

  uint64_t GetHash() const { return hash_; }
  const Projection& GetProjection() const { return projection_; }
  const Centroids& GetCentroids() const { return centroids_; }
  std::span<const CellStatistics> GetCells() const { return cells_; }
  const CellRanker& GetCellRanker() const { return cell_ranker_; }
  std::span<const NormBand> GetBands() const { return bands_; }
  size_t GetListCount() const { return cells_.size() * bands_.size(); }
  // Of the catalog that the quantizer was trained for.
  uint32_t GetShardCount() const { return shard_count_; }
  double GetRowCount() const { return row_count_; }

  uint32_t FindBand(uint32_t cell, float item_term) const;

 private:
  std::string SerializeContent() const override;

  Projection projection_;
  Centroids centroids_;
  std::vector<CellStatistics> cells_;
  std::vector<NormBand> bands_;
  uint32_t shard_count_;
  CellRanker cell_ranker_;
  double row_count_ = 0;
  uint64_t hash_ = 0;
};

}  // namespace lockstep::index::format1
