#include "index/columns/value.h"

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cmath>

namespace lockstep::index {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr std::array<std::string_view, 5> kTypeNames = {"string", "int64", "float16", "float32",
                                                        "float64"};

std::string EncodeBits(uint64_t bits) {
  std::string bytes(kNumberBytes, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), bits);
  return bytes;
}

uint64_t DecodeBits(std::string_view bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace

std::string_view GetValueTypeName(ValueType type) { return kTypeNames[static_cast<size_t>(type)]; }

std::optional<ValueType> ParseValueType(std::string_view name) {
  const auto* const found = std::ranges::find(kTypeNames, name);
  if (found == kTypeNames.end()) return std::nullopt;
  return static_cast<ValueType>(found - kTypeNames.begin());
}

std::string EncodeInteger(int64_t value) {
  return EncodeBits(static_cast<uint64_t>(value) ^ kSignBit);
}

std::string EncodeFloat(double value, ValueType type) {
  if (std::isnan(value)) return "";
  if (type == ValueType::kFloat32) value = static_cast<float>(value);
  if (type == ValueType::kFloat16) value = static_cast<float>(Eigen::half(value));
  const auto bits = std::bit_cast<uint64_t>(value == 0 ? 0.0 : value);
  return EncodeBits((bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

int64_t DecodeInteger(std::string_view bytes) {
  return static_cast<int64_t>(DecodeBits(bytes) ^ kSignBit);
}

double DecodeFloat(std::string_view bytes) {
  const uint64_t bits = DecodeBits(bytes);
  return std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits);
}

}  // namespace lockstep::index
