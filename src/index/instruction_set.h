// Run-time choice between the implementations of a kernel. All functions are thread-safe.

#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

// Attributes for the functions of a kernel, which may run only on a processor that supports them.
#define LOCKSTEP_TARGET_AVX2 __attribute__((target("avx2,fma,f16c,bmi,bmi2,popcnt")))
#define LOCKSTEP_TARGET_AVX512                                                              \
  __attribute__((target("avx2,fma,f16c,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl," \
                        "avx512vnni"),                                                      \
                 min_vector_width(512)))

namespace lockstep::index {

// In ascending order of speed. kAvx512 includes VNNI.
enum class InstructionSet : uint8_t { kPortable, kAvx2, kAvx512 };

std::string_view GetInstructionSetName(InstructionSet instruction_set);

// Returns those that this processor supports, in ascending order.
std::vector<InstructionSet> GetSupportedInstructionSets();

// Returns the fastest supported instruction set, unless the environment variable
// LOCKSTEP_INSTRUCTION_SET names another supported one: portable, avx2 or avx512.
InstructionSet GetInstructionSet();

template <typename Kernel>
Kernel SelectKernel(InstructionSet instruction_set, Kernel portable, Kernel avx2, Kernel avx512) {
  if (instruction_set == InstructionSet::kAvx512) return avx512;
  return instruction_set == InstructionSet::kAvx2 ? avx2 : portable;
}

}  // namespace lockstep::index
