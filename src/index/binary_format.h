// Little-endian serialization of trivially copyable values without padding bytes.

#pragma once

#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep::index {

template <typename Range>
void AppendArray(std::string& output, const Range& values) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(values));
  output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

template <typename Value>
void AppendValue(std::string& output, const Value& value) {
  AppendArray(output, std::span(&value, 1));
}

// The readers remove what they read from `input`, and return false if it is too short.
template <typename Value>
[[nodiscard]] bool ReadValue(std::string_view& input, Value& value) {
  if (input.size() < sizeof(Value)) return false;
  std::memcpy(&value, input.data(), sizeof(Value));
  input.remove_prefix(sizeof(Value));
  return true;
}

template <typename Value>
[[nodiscard]] bool ReadArray(std::string_view& input, size_t count, std::vector<Value>& values) {
  if (input.size() / sizeof(Value) < count) return false;
  values.resize(count);
  if (count > 0) std::memcpy(values.data(), input.data(), count * sizeof(Value));
  input.remove_prefix(count * sizeof(Value));
  return true;
}

}  // namespace lockstep::index
