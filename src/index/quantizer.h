#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "index/ivf/format/cell_table.h"
#include "index/ivf/format/format1.h"
#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/cell_assigner.h"
#include "index/types.h"

namespace lockstep::index {

// What all segments of an `ivf` version share: an IvfModel and the tables that follow from it.
// Immutable and thread-safe.
class Quantizer {
 public:
  // The format that training writes.
  static constexpr uint32_t kFormatVersion = 3;

  // Reads every format, and copies what it needs from `bytes`. Damaged bytes give DATA_LOSS.
  static absl::StatusOr<std::shared_ptr<const Quantizer>> Parse(std::string_view bytes);
  explicit Quantizer(IvfModel model);

  uint32_t GetFormatVersion() const { return format_version_; }
  const Schema& GetSchema() const { return schema_; }
  // Segments record it.
  uint64_t GetHash() const { return hash_; }
  // Returns INVALID_ARGUMENT unless `segment` was built with this quantizer.
  absl::Status CheckSegment(const Segment& segment) const;
  // A checksum, the format version and the model. Needs kFormatVersion.
  std::string Serialize() const;

  // False for format 1, which has only GetFormat1Projection and none of the functions after it.
  bool HasCells() const { return tables_ != nullptr; }
  const Format1Projection& GetFormat1Projection() const { return format1_projection_; }

  const IvfModel& GetModel() const { return model_; }
  const CellTable& GetCellTable() const { return tables_->cells; }
  const VectorTransform& GetTransform() const { return tables_->transform; }
  // Built on first use, because only builders need it.
  const CellAssigner& GetAssigner() const;

 private:
  struct Tables {
    explicit Tables(const IvfModel& model)
        : cells(model), transform(model.metric, model.origin, model.prior.mean_query) {}

    CellTable cells;
    VectorTransform transform;
  };

  Quantizer() = default;
  void SetModel(IvfModel model);

  uint32_t format_version_ = kFormatVersion;
  Schema schema_;
  uint64_t hash_ = 0;
  Format1Projection format1_projection_;
  IvfModel model_;
  std::unique_ptr<const Tables> tables_;
  mutable std::once_flag assigner_flag_;
  mutable std::optional<CellAssigner> assigner_;
};

// Returns INVALID_ARGUMENT unless `quantizer` is one of `schema`.
absl::Status CheckQuantizer(const Quantizer* quantizer, const Schema& schema);

}  // namespace lockstep::index
