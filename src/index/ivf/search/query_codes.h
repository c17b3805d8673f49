#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/codes.h"

namespace lockstep::index {

// The vector p of codes.h, rounded to 8 bits.
class QueryCodes {
 public:
  // `vector` is the query in the space of the codes.
  void RoundQuery(const CodeFormat& format, Metric metric, std::span<const float> vector);

  const CodeFormat& GetFormat() const { return format_; }
  const int8_t* GetCodes() const { return codes_.data(); }
  // p.R is the step times the product of these codes with a row's, plus the offset.
  float GetStep() const { return step_; }
  float GetOffset() const { return offset_; }
  // The standard deviation that the rounding adds to p.R.
  float GetRoundingError() const { return rounding_error_; }

 private:
  CodeFormat format_;
  std::vector<int8_t> codes_;
  float step_ = 0;
  float offset_ = 0;
  float rounding_error_ = 0;
};

// The terms of codes.h for one query and one list.
struct ListTerms {
  float base = 0;
  float bias_weight = 0;
  // The standard deviation of a fine estimate's error, in multiples of the row's scale.
  float error = 0;
};

}  // namespace lockstep::index
