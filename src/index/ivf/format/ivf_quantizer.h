#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "index/ivf/format/cell_table.h"
#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/table_memory.h"
#include "index/quantizer.h"

namespace lockstep::index {

// An IvfModel and the tables that follow from it.
class IvfQuantizer final : public Quantizer {
 public:
  static constexpr uint32_t kFormatVersion = 2;

  static absl::StatusOr<std::shared_ptr<const Quantizer>> ParseContent(std::string_view content);
  explicit IvfQuantizer(IvfModel model);

  uint32_t GetFormatVersion() const override { return kFormatVersion; }
  Schema GetSchema() const override { return {model_.metric, IndexType::kIvf, model_.dimension}; }
  EncodedIndex EncodeIndex(const SegmentInput& input,
                           std::span<const uint32_t> rows_by_id) const override;
  absl::StatusOr<std::unique_ptr<QueryPlanner>> CreatePlanner(
      std::string_view calibration) const override;

  uint64_t GetHash() const { return hash_; }
  const IvfModel& GetModel() const { return model_; }
  const CellTable& GetCellTable() const { return cell_table_; }
  const VectorTransform& GetTransform() const { return transform_; }
  // What it costs to probe a cell besides its rows, as a fraction of the catalog's rows.
  float GetProbeCost() const { return kProbeCostInRows / model_.row_count; }
  // The norm of the band up to which an average cell has rows that cost as much as its probe.
  float GetHeadNorm() const { return head_norm_; }
  // Built on first use, because only builders need it.
  const CellAssigner& GetAssigner() const;

  // The cells as the rows of one list, with a bias_weight of 1 and the model's cell projection.
  // Their estimates rank the cells for a query, up to a constant.
  const CodeFormat& GetCellCodeFormat() const { return cell_code_format_; }
  const uint8_t* GetCellBlocks() const { return cell_blocks_.GetData(); }

 private:
  static constexpr float kProbeCostInRows = 150;

  std::string SerializeContent() const override;
  void EncodeCells();
  void FindHeadNorm();

  IvfModel model_;
  CellTable cell_table_;
  VectorTransform transform_;
  CodeFormat cell_code_format_;
  TableMemory<uint8_t> cell_blocks_;
  uint64_t hash_;
  float head_norm_ = 0;
  mutable std::once_flag assigner_flag_;
  mutable std::optional<CellAssigner> assigner_;
};

}  // namespace lockstep::index
