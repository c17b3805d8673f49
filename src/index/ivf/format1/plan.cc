#include "index/ivf/format1/plan.h"

#include <cmath>

#include "index/binary_format.h"

namespace lockstep::index::format1 {
namespace {

// A probe is 16 bits: the distance from the previous cell, and the band count less 1. The largest
// distance stands for no probe: it only advances the cell.
constexpr uint32_t kSkipDistance = (1 << 16) / kMaxBandCount - 1;
constexpr float kMaxMagnitude = 1e20F;

bool ReadProbes(std::string_view bytes, const Quantizer& quantizer, std::vector<Probe>& probes) {
  const size_t cell_count = quantizer.GetCells().size();
  const size_t max_band_count = quantizer.GetBands().size();
  probes.resize(bytes.size() / sizeof(uint16_t));
  size_t count = 0;
  size_t next_cell = 0;
  for (uint16_t word = 0; ReadValue(bytes, word);) {
    const uint32_t distance = word / kMaxBandCount;
    const uint32_t band_count = word % kMaxBandCount + 1;
    next_cell += distance;
    if (distance == kSkipDistance) continue;
    if (next_cell >= cell_count || band_count > max_band_count) return false;
    probes[count++] = {static_cast<uint32_t>(next_cell++), band_count};
  }
  probes.resize(count);
  return bytes.empty();
}

}  // namespace

std::string SerializePlan(const Plan& plan) {
  std::vector<uint16_t> words;
  words.reserve(plan.probes.size());
  uint32_t next_cell = 0;
  for (const Probe& probe : plan.probes) {
    for (; probe.cell - next_cell >= kSkipDistance; next_cell += kSkipDistance) {
      words.push_back(kSkipDistance * kMaxBandCount);
    }
    words.push_back((probe.cell - next_cell) * kMaxBandCount + probe.band_count - 1);
    next_cell = probe.cell + 1;
  }
  std::string bytes;
  bytes.reserve(sizeof(Plan) + plan.query.vector.codes.size() + sizeof(uint16_t) * words.size());
  AppendValue(bytes, plan.mode);
  AppendValue(bytes, plan.effort);
  AppendValue(bytes, plan.query.offset);
  AppendValue(bytes, plan.query.vector.step);
  AppendArray(bytes, plan.query.vector.codes);
  AppendArray(bytes, words);
  return bytes;
}

absl::Status ParsePlan(std::string_view bytes, const Quantizer& quantizer, Plan& plan) {
  const size_t size_bytes = bytes.size();
  RoundedVector& vector = plan.query.vector;
  if (ReadValue(bytes, plan.mode) && plan.mode <= ScanMode::kExhaustive &&
      ReadValue(bytes, plan.effort) && plan.effort.IsValid() &&
      ReadValue(bytes, plan.query.offset) && std::abs(plan.query.offset) <= kMaxMagnitude &&
      ReadValue(bytes, vector.step) && vector.step > 0 && vector.step <= kMaxMagnitude &&
      ReadArray(bytes, quantizer.GetProjection().rank, vector.codes) &&
      ReadProbes(bytes, quantizer, plan.probes)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("the plan of {} bytes is not valid for a quantizer of rank {} with {} cells",
                  size_bytes, quantizer.GetProjection().rank, quantizer.GetCells().size()));
}

}  // namespace lockstep::index::format1
