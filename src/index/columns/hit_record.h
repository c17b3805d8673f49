// The values of hits, as a node sends them to a router. A record is a fixed number of fields, and
// a field is a little-endian uint16 size followed by a value in the encoding of value.h.

#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace lockstep::index {

inline constexpr size_t kFieldHeaderBytes = sizeof(uint16_t);

// Returns the end of the field.
inline char* WriteField(std::string_view value, char* output) {
  const auto size_bytes = static_cast<uint16_t>(value.size());
  std::memcpy(output, &size_bytes, kFieldHeaderBytes);
  return output + kFieldHeaderBytes + value.copy(output + kFieldHeaderBytes, value.size());
}

// Removes the first field from `records`. Returns nothing if that is truncated.
inline std::optional<std::string_view> ConsumeField(std::string_view& records) {
  uint16_t size_bytes = 0;
  if (records.size() < kFieldHeaderBytes) return std::nullopt;
  std::memcpy(&size_bytes, records.data(), kFieldHeaderBytes);
  if (records.size() < kFieldHeaderBytes + size_bytes) return std::nullopt;
  const std::string_view value = records.substr(kFieldHeaderBytes, size_bytes);
  records.remove_prefix(kFieldHeaderBytes + size_bytes);
  return value;
}

}  // namespace lockstep::index
