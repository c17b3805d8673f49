#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/format/centroid_table.h"
#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/cell_assigner.h"
#include "index/types.h"

namespace lockstep::index {

// What all segments of an `ivf` version share: an IvfModel and the tables that follow from it.
// Immutable and thread-safe.
class Quantizer {
 public:
  static constexpr uint32_t kFormatVersion = 4;

  // Copies what it needs from `bytes`. Damaged bytes, and those of another format, give DATA_LOSS.
  static absl::StatusOr<std::shared_ptr<const Quantizer>> Parse(std::string_view bytes);
  explicit Quantizer(IvfModel model);

  const Schema& GetSchema() const { return schema_; }
  // Segments record it.
  uint64_t GetHash() const { return hash_; }
  // Returns INVALID_ARGUMENT unless `segment` was built with this quantizer.
  absl::Status CheckSegment(const Segment& segment) const;
  // A checksum, the format version and the model.
  std::string Serialize() const;

  const IvfModel& GetModel() const { return model_; }
  const CentroidTable& GetCentroidTable() const { return tables_->centroids; }
  const VectorTransform& GetTransform() const { return tables_->transform; }
  // Row-major: IvfModel::ComputeCenter of each cell. Merged lists may keep them for longer.
  const std::shared_ptr<const std::vector<float>>& GetCenters() const { return centers_; }
  // The estimated PlannerInput::list_sizes of the catalog that the model was trained for.
  std::span<const std::span<const BandValues>> GetListSizes() const {
    return {&list_sizes_view_, 1};
  }
  // Built on first use, because only builders need it.
  const CellAssigner& GetAssigner() const;

 private:
  struct Tables {
    explicit Tables(const IvfModel& model)
        : centroids(model), transform(model.metric, model.basis, model.prior.mean_query) {}

    CentroidTable centroids;
    VectorTransform transform;
  };

  Quantizer() = default;
  void SetModel(IvfModel model);

  Schema schema_;
  uint64_t hash_ = 0;
  IvfModel model_;
  std::unique_ptr<const Tables> tables_;
  std::shared_ptr<const std::vector<float>> centers_;
  std::vector<BandValues> list_sizes_;
  std::span<const BandValues> list_sizes_view_;
  mutable std::once_flag assigner_flag_;
  mutable std::optional<CellAssigner> assigner_;
};

// Returns INVALID_ARGUMENT unless `quantizer` is one of `schema`.
absl::Status CheckQuantizer(const Quantizer* quantizer, const Schema& schema);

}  // namespace lockstep::index
