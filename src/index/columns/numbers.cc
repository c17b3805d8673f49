#include "index/columns/numbers.h"

#include <array>
#include <charconv>
#include <cmath>

namespace lockstep::index {

std::string EncodeIntegerOrFraction(double number) {
  const double floor = std::floor(number);
  std::string bytes = EncodeInteger(static_cast<int64_t>(floor));
  if (floor != number) bytes += EncodeFloat(number, ValueType::kFloat64);
  return bytes;
}

double DecodeFraction(std::string_view bytes) { return DecodeFloat(bytes.substr(kNumberBytes)); }

double RoundFloat(double number, ValueType type) { return DecodeFloat(EncodeFloat(number, type)); }

double WidenFloat(float value) {
  std::array<char, 32> text;
  const char* const end = std::to_chars(text.begin(), text.end(), value).ptr;
  double result = value;
  std::from_chars(text.data(), end, result);
  return result;
}

}  // namespace lockstep::index
