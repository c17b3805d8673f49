// Replaces a part of a valid manifest with the input. Whatever parses must be safe to use, and must
// survive serialization.

#include "common/digest.h"
#include "version/manifest.h"

namespace lockstep::version {
namespace {

std::string MakeValidManifest() {
  internal::Manifest manifest;
  manifest.set_format_version(kFormatVersion);
  manifest.set_name("v1");
  manifest.set_space("model-a");
  manifest.set_metric("dot");
  manifest.set_index_type("ivf");
  manifest.set_dimension(8);
  internal::SegmentReference& segment = *manifest.add_segments();
  for (internal::BlobReference* blob :
       {manifest.mutable_samples(), manifest.mutable_quantizer(), segment.mutable_blob(),
        segment.mutable_ids(), segment.mutable_fingerprint(), segment.mutable_id_overrides()}) {
    *blob = store::MakeBlobReference("bytes");
  }
  return SerializeManifest(manifest);
}

void CheckManifest(std::string_view bytes) {
  const absl::StatusOr<internal::Manifest> manifest = ParseManifest(bytes);
  if (!manifest.ok()) return;
  LOCKSTEP_CHECK(GetSchema(*manifest).dimension <= index::kMaxDimension);
  for (const auto& blob : ListBlobs(*manifest)) LOCKSTEP_CHECK(IsDigest(blob.digest()));
  LOCKSTEP_CHECK(EscapeName(manifest->name()).find('/') == std::string::npos);
  LOCKSTEP_CHECK(ParseManifest(SerializeManifest(*manifest)).ok());
}

}  // namespace
}  // namespace lockstep::version

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::string kValidManifest = lockstep::version::MakeValidManifest();
  if (size < 3) return 0;
  const std::string_view replacement(reinterpret_cast<const char*>(data + 3), size - 3);
  const size_t offset = (data[0] * 256 + data[1]) % kValidManifest.size();
  lockstep::version::CheckManifest(
      std::string(kValidManifest).replace(offset, data[2], replacement));
  lockstep::version::CheckManifest(replacement);
  return 0;
}
