#include "builder/vector_storage.h"

#include <algorithm>
#include <cmath>

#include "common/median.h"
#include "index/kernels/float16.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kLosslessFloat16 = "lossless-float16";
// Below 2^-14, float16 loses one bit of precision per halving.
constexpr float kMinTypicalMagnitude = 0x1p-14F;

}  // namespace

void SetVectorType(std::optional<index::VectorType> requested_type,
                   std::span<const float> sample_values, internal::Manifest& manifest) {
  if (requested_type == index::VectorType::kFloat16) {
    manifest.set_vector_type(std::string(index::GetVectorTypeName(*requested_type)));
  } else if (!requested_type.has_value() && index::FitsFloat16(sample_values)) {
    manifest.set_vector_type(std::string(kLosslessFloat16));
  } else {
    manifest.clear_vector_type();
  }
}

absl::StatusOr<index::VectorType> RoundToVectorType(const internal::Manifest& manifest,
                                                    std::span<const uint64_t> ids,
                                                    std::span<float> values) {
  if (manifest.vector_type().empty()) return index::VectorType::kFloat32;
  if (index::FitsFloat16(values)) return index::VectorType::kFloat16;
  if (manifest.vector_type() == kLosslessFloat16) return index::VectorType::kFloat32;
  const index::MatrixView vectors = {values, manifest.dimension()};
  std::vector<float> magnitudes;
  for (size_t row = 0; row < ids.size(); ++row) {
    float magnitude = 0;
    for (const float value : vectors.GetRow(row)) magnitude = std::max(magnitude, std::abs(value));
    if (magnitude > index::kMaxFloat16) {
      return absl::InvalidArgumentError(fmt::format(
          "id {} has a value of magnitude {}, above the float16 maximum {}; use --vector-type "
          "float32",
          ids[row], magnitude, index::kMaxFloat16));
    }
    if (magnitude > 0) magnitudes.push_back(magnitude);
  }
  if (const float median = ComputeMedian(std::move(magnitudes)); median < kMinTypicalMagnitude) {
    return absl::InvalidArgumentError(fmt::format(
        "the largest value of the median vector is {:g}, and float16 loses its precision below "
        "{:g}; scale the vectors or use --vector-type float32",
        median, kMinTypicalMagnitude));
  }
  index::RoundToFloat16(values);
  return index::VectorType::kFloat16;
}

}  // namespace lockstep::builder
