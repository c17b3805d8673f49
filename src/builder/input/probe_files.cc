#include "builder/input/probe_files.h"

#include "builder/input/vector_file.h"
#include "version/probes.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<std::vector<float>> ReadProbeFile(const std::string& path, uint32_t dimension) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, OpenVectorFile(path));
  if (file->GetDimension() == dimension) return file->ReadAllRows();
  return absl::InvalidArgumentError(
      fmt::format("--probes {} has dimension {}, but the items have dimension {}", path,
                  file->GetDimension(), dimension));
}

// The next worker's probes start where the first kMinProbeCount rows recur.
size_t CountFirstWorkerValues(std::span<const float> values, uint32_t dimension) {
  const size_t prefix_size = version::kMinProbeCount * dimension;
  for (size_t offset = prefix_size;
       offset + prefix_size <= values.size() && offset <= version::kMaxProbeCount * dimension;
       offset += dimension) {
    const auto rows = values.subspan(offset, prefix_size);
    if (version::CheckProbes(values.first(prefix_size), rows, dimension).ok()) return offset;
  }
  return values.size();
}

absl::Status CompareProbeFiles(std::span<const std::string> paths, std::span<const float> probes,
                               uint32_t dimension, std::string_view source) {
  for (const std::string& path : paths) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadProbeFile(path, dimension));
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(version::CheckProbes(probes, values, dimension),
                   fmt::format("--probes {} does not match the probes of {}", path, source)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<float>> ReadProbeFiles(std::span<const std::string> paths,
                                                  uint32_t dimension) {
  if (paths.empty()) return std::vector<float>();
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> probes, ReadProbeFile(paths[0], dimension));
  probes.resize(CountFirstWorkerValues(probes, dimension));
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(version::ValidateProbes(probes, dimension), "--probes " + paths[0]));
  LOCKSTEP_RETURN_IF_ERROR(
      CompareProbeFiles(paths, probes, dimension, "the first worker in " + paths[0]));
  return probes;
}

absl::Status CheckProbeFiles(std::span<const std::string> paths, const internal::Manifest& manifest,
                             std::string_view source) {
  if (paths.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("{} has probes, so --probes is required: the output of this input's encoder "
                    "for the probe inputs of space \"{}\"",
                    source, manifest.space()));
  }
  return CompareProbeFiles(paths, version::GetProbeValues(manifest), manifest.dimension(), source);
}

}  // namespace lockstep::builder
