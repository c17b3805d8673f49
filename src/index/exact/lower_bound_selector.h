#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace lockstep::index {

// Follows a stream of values with a threshold that at least `required_count` of them reach, and few
// more. It costs a fraction of a heap, because it works in batches and without unpredictable
// branches. Not thread-safe.
class LowerBoundSelector {
 public:
  void StartStream(size_t required_count);

  // `value` is not NaN.
  void AddValue(float value) { keys_.push_back(ToKey(value)); }
  // Returns whether enough values have arrived to amortize UpdateThreshold.
  bool IsUpdateDue() const { return keys_.size() >= required_count_ + required_count_ / 4; }
  void UpdateThreshold();
  // Negative infinity at first.
  float GetThreshold() const { return ToValue(threshold_key_); }

 private:
  // Keys are integers in the order of their values.
  static int32_t FlipNegative(int32_t bits) { return bits < 0 ? bits ^ INT32_MAX : bits; }
  static int32_t ToKey(float value) { return FlipNegative(std::bit_cast<int32_t>(value)); }
  static float ToValue(int32_t key) { return std::bit_cast<float>(FlipNegative(key)); }

  size_t required_count_ = 0;
  int32_t threshold_key_ = 0;
  std::vector<int32_t> keys_;
};

}  // namespace lockstep::index
