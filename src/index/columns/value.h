// The encoding of attribute values as byte strings whose lexicographic order is that of the values.
// A string is itself, a number has kNumberBytes, and a missing value is empty.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace lockstep::index {

inline constexpr size_t kNumberBytes = 8;
// Of a string id or a string attribute.
inline constexpr size_t kMaxValueBytes = 256;

// The numbers are stored in files. All float types are encoded as float64; the type tells how a
// number is rounded before it is stored or compared.
enum class ValueType : uint8_t { kString, kInt64, kFloat16, kFloat32, kFloat64 };

// The names are "string", "int64", "float16", "float32" and "float64".
std::string_view GetValueTypeName(ValueType type);
std::optional<ValueType> ParseValueType(std::string_view name);

std::string EncodeInteger(int64_t value);
// Rounds `value` to the float type `type`. NaN gives a missing value, and -0 equals 0.
std::string EncodeFloat(double value, ValueType type);
// `bytes` has kNumberBytes.
int64_t DecodeInteger(std::string_view bytes);
double DecodeFloat(std::string_view bytes);

}  // namespace lockstep::index
