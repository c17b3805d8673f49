#include "index/quantizer.h"

#include <xxhash.h>

#include "index/binary_format.h"
#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/format1/quantizer.h"

namespace lockstep::index {

absl::StatusOr<std::shared_ptr<const Quantizer>> Quantizer::Parse(std::string_view bytes) {
  std::string_view content = bytes;
  uint64_t checksum = 0;
  if (!ReadValue(content, checksum) || checksum != XXH3_64bits(content.data(), content.size())) {
    return MakeDataLoss("the quantizer of {} bytes has a wrong checksum", bytes.size());
  }
  uint32_t format_version = 0;
  if (std::string_view header = content; ReadValue(header, format_version)) {
    if (format_version == format1::Quantizer::kFormatVersion) {
      return format1::Quantizer::ParseContent(content);
    }
    if (format_version == IvfQuantizer::kFormatVersion) return IvfQuantizer::ParseContent(content);
  }
  return MakeDataLoss("the quantizer has format version {}, expected at most {}", format_version,
                      IvfQuantizer::kFormatVersion);
}

absl::Status CheckQuantizer(const Quantizer* quantizer, const Schema& schema) {
  if (quantizer != nullptr && quantizer->GetSchema() == schema) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("an ivf index needs a quantizer of metric {} and dimension {}",
                  GetMetricName(schema.metric), schema.dimension));
}

std::string Quantizer::Serialize() const {
  const std::string content = SerializeContent();
  std::string bytes;
  AppendValue(bytes, uint64_t{XXH3_64bits(content.data(), content.size())});
  return bytes + content;
}

uint64_t Quantizer::ComputeHash() const {
  const std::string bytes = Serialize();
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace lockstep::index
