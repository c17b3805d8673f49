#include "builder/segment/vector_storage.h"

#include "common/median.h"
#include "index/kernels/float16.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kLosslessFloat16 = "lossless-float16";

// Dot products and distances have the scale of the catalog, so single small rows lose nothing.
absl::Status CheckTypicalMagnitude(index::MatrixView sample) {
  std::vector<float> magnitudes;
  for (size_t row = 0; row < sample.GetRowCount(); ++row) {
    const float magnitude = index::GetMaxMagnitude(sample.GetRow(row));
    if (magnitude > 0) magnitudes.push_back(magnitude);
  }
  const float median = ComputeMedian(std::move(magnitudes));
  if (median >= index::kMinNormalFloat16) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the largest value of the median vector is {:g}, and float16 loses its precision below "
      "{:g}; scale the vectors or use --vector-type float32",
      median, index::kMinNormalFloat16));
}

}  // namespace

absl::Status SetVectorType(std::optional<index::VectorType> requested_type,
                           std::span<const float> sample_values, internal::Manifest& manifest) {
  const bool is_lossless = index::FitsFloat16(sample_values);
  if (requested_type != index::VectorType::kFloat16) {
    manifest.set_vector_type(std::string(!requested_type && is_lossless ? kLosslessFloat16 : ""));
    return absl::OkStatus();
  }
  manifest.set_vector_type(std::string(index::GetVectorTypeName(*requested_type)));
  if (is_lossless || version::GetSchema(manifest).metric == index::Metric::kCosine) {
    return absl::OkStatus();
  }
  return CheckTypicalMagnitude({sample_values, manifest.dimension()});
}

absl::StatusOr<index::VectorType> RoundToVectorType(const internal::Manifest& manifest,
                                                    std::span<const uint64_t> ids,
                                                    std::span<float> values) {
  if (manifest.vector_type().empty()) return index::VectorType::kFloat32;
  if (index::FitsFloat16(values)) return index::VectorType::kFloat16;
  if (manifest.vector_type() == kLosslessFloat16) return index::VectorType::kFloat32;
  const bool is_cosine = version::GetSchema(manifest).metric == index::Metric::kCosine;
  for (size_t row = 0; row < ids.size(); ++row) {
    const std::span<float> vector =
        values.subspan(row * manifest.dimension(), manifest.dimension());
    if (is_cosine) {
      index::ScaleIntoFloat16Range(vector);
    } else if (index::GetMaxMagnitude(vector) > index::kMaxFloat16) {
      return absl::InvalidArgumentError(fmt::format(
          "id {} has a value of magnitude {}, above the float16 maximum {}; use --vector-type "
          "float32",
          ids[row], index::GetMaxMagnitude(vector), index::kMaxFloat16));
    }
  }
  index::RoundToFloat16(values);
  return index::VectorType::kFloat16;
}

}  // namespace lockstep::builder
