#include "index/ivf/format1/quantizer.h"

#include <algorithm>
#include <cmath>

#include "index/binary_format.h"
#include "index/ivf/format1/ivf_index.h"
#include "index/ivf/format1/ivf_planner.h"
#include "index/ivf/format1/row_code.h"
#include "index/segment/segment_file.h"

namespace lockstep::index::format1 {
namespace {

// Followed by the mean, the matrix, the centroids' codes and scales, the cells and the bands.
struct Header {
  uint32_t format_version;
  uint32_t metric;
  uint32_t dimension;
  uint32_t rank;
  uint32_t cell_count;
  uint32_t band_count;
  uint32_t shard_count;
  float input_scale;
};

absl::Status ValidateHeader(const Header& header) {
  if (header.metric > static_cast<uint32_t>(Metric::kL2) || header.dimension < 1 ||
      header.dimension > kMaxDimension || !IsValidRank(header.rank) || header.cell_count < 1 ||
      header.cell_count > kMaxCellCount || header.band_count < 1 ||
      header.band_count > kMaxBandCount) {
    return MakeDataLoss(
        "the quantizer's header is invalid: metric {}, dimension {}, rank {}, {} cells, {} bands",
        header.metric, header.dimension, header.rank, header.cell_count, header.band_count);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::shared_ptr<const index::Quantizer>> Quantizer::ParseContent(
    std::string_view bytes) {
  const size_t size_bytes = bytes.size();
  Header header = {};
  if (!ReadValue(bytes, header))
    return MakeDataLoss("the quantizer of {} bytes has no header", size_bytes);
  LOCKSTEP_RETURN_IF_ERROR(ValidateHeader(header));
  Projection projection = {.metric = static_cast<Metric>(header.metric),
                           .rank = header.rank,
                           .input_scale = header.input_scale};
  std::vector<int8_t> codes;
  std::vector<float> scales;
  std::vector<CellStatistics> cells;
  std::vector<NormBand> bands;
  if (!ReadArray(bytes, header.dimension, projection.mean) ||
      !ReadArray(bytes, header.dimension * header.rank, projection.matrix) ||

      !ReadArray(bytes, header.cell_count * header.rank, codes) ||
      !ReadArray(bytes, header.cell_count, scales) || !ReadArray(bytes, header.cell_count, cells) ||
      !ReadArray(bytes, header.band_count, bands) || !bytes.empty()) {
    return MakeDataLoss("the quantizer's size of {} bytes contradicts its header", size_bytes);
  }
  return std::make_shared<const Quantizer>(std::move(projection),
                                           Centroids(header.rank, codes, scales), std::move(cells),
                                           std::move(bands), header.shard_count);
}

Quantizer::Quantizer(Projection projection, Centroids centroids, std::vector<CellStatistics> cells,
                     std::vector<NormBand> bands, uint32_t shard_count)
    : projection_(std::move(projection)),
      centroids_(std::move(centroids)),
      cells_(std::move(cells)),
      bands_(std::move(bands)),
      shard_count_(shard_count),
      cell_ranker_(projection_.metric, centroids_, cells_) {
  for (const CellStatistics& cell : cells_) row_count_ += cell.row_count;
  hash_ = ComputeHash();
}

std::string Quantizer::SerializeContent() const {
  std::string body;
  AppendValue(body, Header{.format_version = kFormatVersion,
                           .metric = static_cast<uint32_t>(projection_.metric),
                           .dimension = GetSchema().dimension,
                           .rank = projection_.rank,
                           .cell_count = static_cast<uint32_t>(cells_.size()),
                           .band_count = static_cast<uint32_t>(bands_.size()),
                           .shard_count = shard_count_,
                           .input_scale = projection_.input_scale});
  AppendArray(body, projection_.mean);
  AppendArray(body, projection_.matrix);
  for (size_t cell = 0; cell < cells_.size(); ++cell) AppendArray(body, centroids_.GetCodes(cell));
  for (size_t cell = 0; cell < cells_.size(); ++cell) AppendValue(body, centroids_.GetScale(cell));
  AppendArray(body, cells_);
  AppendArray(body, bands_);
  return body;
}

EncodedIndex Quantizer::EncodeIndex(const SegmentInput& input,
                                    std::span<const uint32_t> rows_by_id) const {
  return EncodeIvfIndex(*this, input, rows_by_id);
}

absl::StatusOr<std::unique_ptr<QueryPlanner>> Quantizer::CreatePlanner(
    std::string_view calibration) const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<Effort> levels, ParseEfforts(calibration));
  return std::make_unique<IvfPlanner>(std::static_pointer_cast<const Quantizer>(shared_from_this()),
                                      std::move(levels));
}

Schema Quantizer::GetSchema() const {
  return {projection_.metric, IndexType::kIvf, static_cast<uint32_t>(projection_.mean.size())};
}

uint32_t Quantizer::FindBand(uint32_t cell, float item_term) const {
  uint32_t band = 0;
  while (band + 1 < bands_.size() && item_term < bands_[band].min_ratio * cells_[cell].item_term) {
    ++band;
  }
  return band;
}

}  // namespace lockstep::index::format1
