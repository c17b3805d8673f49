#include "index/ivf/format/ivf_quantizer.h"

#include <cmath>
#include <vector>

#include "index/binary_format.h"
#include "index/ivf/format/code_blocks.h"
#include "index/ivf/format/ivf_index.h"
#include "index/ivf/planning/ivf_planner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Every query reads the codes of all cells, so 4-bit ones are used only while they fit in the
// second-level cache beside its other data.
constexpr size_t kMaxFourBitCodeBytes = 384 << 10;
// Cells are ranked by their mean score plus this many standard deviations.
constexpr float kRankingDeviationCount = 2;

CodeFormat ChooseCellCodeFormat(const IvfModel& model) {
  const CodeFormat format = {model.cell_projection.dimension, 4};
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
  const uint32_t dimension = model_.centroids.dimension;
  const Projection& projection = model_.cell_projection;
  const bool is_l2 = model_.metric == Metric::kL2;
  std::vector<float> center(dimension);
  const std::vector<float> offsets = model_.DecodeMeanOffsets(center);
  std::vector<float> projected(size_t{model_.GetCellCount()} * projection.dimension);
  projection.ProjectResiduals({offsets, dimension}, projected);
  // Under dot, the centre adds the same score to every cell.
  std::vector<float> projected_center(projection.dimension);
  if (is_l2) projection.ProjectQueries({center, dimension}, projected_center);
  for (uint32_t cell = 0; cell < model_.GetCellCount(); ++cell) {
    const std::span<const float> offset = MatrixView{offsets, dimension}.GetRow(cell);
    const float bias = is_l2 ? -ComputeScore(Metric::kDot, offset, offset)
                             : kRankingDeviationCount * model_.cells[cell].residual_spread /
                                   std::sqrt(static_cast<float>(model_.dimension));
    EncodeBlockRow(
        cell_code_format_, model_.metric,
        {MatrixView{projected, projection.dimension}.GetRow(cell), projected_center, bias},
        cell_blocks_.GetData(), cell);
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
