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

template <typename Function>
[[gnu::flatten]] LOCKSTEP_TARGET_AVX2 auto CallWithAvx2(const Function& function) {
  return function();
}

template <typename Function>
[[gnu::flatten]] LOCKSTEP_TARGET_AVX512 auto CallWithAvx512(const Function& function) {
  return function();
}

// Calls `function`, whose loops the compiler vectorizes once per instruction set. The result is the
// same for all of them, because the build neither reorders nor fuses floating-point operations.
template <typename Function>
auto CallVectorized(InstructionSet instruction_set, const Function& function) {
  if (instruction_set == InstructionSet::kAvx512) return CallWithAvx512(function);
  return instruction_set == InstructionSet::kAvx2 ? CallWithAvx2(function) : function();
}

}  // namespace lockstep::index
