#include "index/kernels/instruction_set.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace lockstep::index {
namespace {

InstructionSet ChooseInstructionSet() {
  const std::vector<InstructionSet> supported = GetSupportedInstructionSets();
  const char* const name = std::getenv("LOCKSTEP_INSTRUCTION_SET");
  if (name == nullptr) return supported.back();
  for (const InstructionSet instruction_set : supported) {
    if (GetInstructionSetName(instruction_set) == name) return instruction_set;
  }
  spdlog::warn("LOCKSTEP_INSTRUCTION_SET is '{}', which this processor does not support; using {}",
               name, GetInstructionSetName(supported.back()));
  return supported.back();
}

}  // namespace

std::string_view GetInstructionSetName(InstructionSet instruction_set) {
  return SelectKernel<std::string_view>(instruction_set, "portable", "avx2", "avx512");
}

std::vector<InstructionSet> GetSupportedInstructionSets() {
  std::vector<InstructionSet> supported = {InstructionSet::kPortable};
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
      __builtin_cpu_supports("bmi2")) {
    supported.push_back(InstructionSet::kAvx2);
  }
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni")) {
    supported.push_back(InstructionSet::kAvx512);
  }
  return supported;
}

InstructionSet GetInstructionSet() {
  static const InstructionSet instruction_set = ChooseInstructionSet();
  return instruction_set;
}

}  // namespace lockstep::index
