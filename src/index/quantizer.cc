#include "index/quantizer.h"

#include <xxhash.h>

#include "index/binary_format.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

uint64_t ComputeHash(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

absl::StatusOr<std::shared_ptr<const Quantizer>> Quantizer::Parse(std::string_view bytes) {
  std::string_view content = bytes;
  uint64_t checksum = 0;
  if (!ReadValue(content, checksum) || checksum != ComputeHash(content)) {
    return MakeDataLoss("the quantizer of {} bytes has a wrong checksum", bytes.size());
  }
  uint32_t format_version = 0;
  if (!ReadValue(content, format_version) || format_version != kFormatVersion) {
    return MakeDataLoss("the quantizer has format version {}, expected {}", format_version,
                        kFormatVersion);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(IvfModel model, IvfModel::Parse(content));
  std::shared_ptr<Quantizer> quantizer(new Quantizer);
  quantizer->hash_ = ComputeHash(bytes);
  quantizer->SetModel(std::move(model));
  return quantizer;
}

Quantizer::Quantizer(IvfModel model) {
  SetModel(std::move(model));
  hash_ = ComputeHash(Serialize());
}

void Quantizer::SetModel(IvfModel model) {
  model_ = std::move(model);
  schema_ = {model_.metric, IndexType::kIvf, model_.dimension};
  tables_ = std::make_unique<Tables>(model_);
  const size_t dimension = model_.centroids.dimension;
  std::vector<float> centers(model_.GetCellCount() * dimension);
  for (uint32_t cell = 0; cell < model_.GetCellCount(); ++cell) {
    model_.ComputeCenter(cell, {&centers[cell * dimension], dimension});
  }
  centers_ = std::make_shared<const std::vector<float>>(std::move(centers));
  list_sizes_ = model_.list_fractions;
  for (BandValues& sizes : list_sizes_) {
    for (float& size : sizes) size *= model_.row_count;
  }
  // The outlier cell.
  list_sizes_.emplace_back();
  list_sizes_view_ = list_sizes_;
}

absl::Status Quantizer::CheckSegment(const Segment& segment) const {
  if (segment.HasLists() && segment.GetSchema() == schema_ &&
      segment.GetLists().GetQuantizerHash() == hash_) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "the segment of shard {} was not built with the version's quantizer", segment.GetShard()));
}

std::string Quantizer::Serialize() const {
  std::string content;
  AppendValue(content, kFormatVersion);
  model_.AppendTo(content);
  std::string bytes;
  AppendValue(bytes, ComputeHash(content));
  return bytes + content;
}

const CellAssigner& Quantizer::GetAssigner() const {
  std::call_once(assigner_flag_,
                 [this] { assigner_.emplace(model_.assigner_vectors, model_.assigner_offsets); });
  return *assigner_;
}

absl::Status CheckQuantizer(const Quantizer* quantizer, const Schema& schema) {
  if (quantizer != nullptr && quantizer->GetSchema() == schema) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("an ivf index needs a quantizer of metric {} and dimension {}",
                  GetMetricName(schema.metric), schema.dimension));
}

}  // namespace lockstep::index
