#include "index/ivf/format/ivf_quantizer.h"

#include <cmath>
#include <vector>

#include "index/binary_format.h"
#include "index/ivf/format/code_blocks.h"
#include "index/ivf/format/ivf_index.h"
#include "index/ivf/planning/ivf_planner.h"

namespace lockstep::index {
namespace {

// Every query reads the codes of all cells, so 4-bit ones are used only while they fit in the
// second-level cache beside its other data.
constexpr size_t kMaxFourBitCodeBytes = 384 << 10;
// Cells are ranked by their mean score plus this many standard deviations.
constexpr float kRankingDeviationCount = 2;

CodeFormat ChooseCellCodeFormat(const IvfModel& model) {
  const CodeFormat format = {model.centroids.dimension, 4};
  if (model.GetCellCount() * format.GetCodeSizeBytes() <= kMaxFourBitCodeBytes) return format;
  return {format.dimension, 2};
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Quantizer>> IvfQuantizer::ParseContent(
    std::string_view content) {
  LOCKSTEP_ASSIGN_OR_RETURN(IvfModel model,
                            IvfModel::Parse(content.substr(sizeof(kFormatVersion))));
  return std::make_shared<const IvfQuantizer>(std::move(model));
}

IvfQuantizer::IvfQuantizer(IvfModel model)
    : model_(std::move(model)),
      cell_table_(model_),
      transform_(model_.metric, model_.origin),
      cell_code_format_(ChooseCellCodeFormat(model_)),
      cell_blocks_(GetBlockCount(model_.GetCellCount()) * GetBlockSizeBytes(cell_code_format_)),
      hash_(ComputeHash()) {
  EncodeCells();
  FindHeadNorm();
}

void IvfQuantizer::FindHeadNorm() {
  float fraction = 0;
  for (uint32_t band = 0; band <= model_.bands.FindBand(0); ++band) {
    head_norm_ = model_.bands.typical_norms[band];
    for (const BandValues& fractions : model_.list_fractions) fraction += fractions[band];
    // The lower half has no long rows to prefer.
    if (fraction >= std::min(GetProbeCost() * static_cast<float>(model_.GetCellCount()), 0.5F))
      return;
  }
}

void IvfQuantizer::EncodeCells() {
  const uint32_t dimension = cell_code_format_.dimension;
  const bool is_l2 = model_.metric == Metric::kL2;
  const auto decode_mean = [&](uint32_t cell, std::span<float> mean) {
    model_.centroids.DecodeRow(cell, mean);
    for (float& value : mean) value *= is_l2 ? 1 : model_.cells[cell].mean;
  };
  std::vector<float> center(dimension);
  std::vector<float> mean(dimension);
  if (is_l2) model_.centroids.DecodeRow(model_.GetOutlierCell(), center);
  for (uint32_t cell = 0; !is_l2 && cell < model_.GetCellCount(); ++cell) {
    decode_mean(cell, mean);
    for (size_t i = 0; i < dimension; ++i) center[i] += mean[i] / model_.GetCellCount();
  }
  const std::vector<float> zero(dimension);
  for (uint32_t cell = 0; cell < model_.GetCellCount(); ++cell) {
    decode_mean(cell, mean);
    if (is_l2) {
      const float bias = SubtractCentroid(Metric::kL2, center, mean);
      EncodeBlockRow(cell_code_format_, Metric::kL2, {mean, center, bias}, cell_blocks_.GetData(),
                     cell);
      continue;
    }
    // A zero centroid leaves the bias to the deviation of the cell's scores.
    for (size_t i = 0; i < dimension; ++i) mean[i] -= center[i];
    const float deviation = model_.cells[cell].residual_spread / std::sqrt(model_.dimension);
    EncodeBlockRow(cell_code_format_, Metric::kDot,
                   {mean, zero, kRankingDeviationCount * deviation}, cell_blocks_.GetData(), cell);
  }
}

std::string IvfQuantizer::SerializeContent() const {
  std::string bytes;
  AppendValue(bytes, kFormatVersion);
  model_.AppendTo(bytes);
  return bytes;
}

const CellAssigner& IvfQuantizer::GetAssigner() const {
  std::call_once(assigner_flag_,
                 [this] { assigner_.emplace(model_.assigner_vectors, model_.assigner_offsets); });
  return *assigner_;
}

EncodedIndex IvfQuantizer::EncodeIndex(const SegmentInput& input,
                                       std::span<const uint32_t> rows_by_id) const {
  return EncodeIvfIndex(*this, input, rows_by_id);
}

absl::StatusOr<std::unique_ptr<QueryPlanner>> IvfQuantizer::CreatePlanner(
    std::string_view calibration) const {
  return CreateIvfPlanner(std::static_pointer_cast<const IvfQuantizer>(shared_from_this()),
                          calibration);
}

}  // namespace lockstep::index
