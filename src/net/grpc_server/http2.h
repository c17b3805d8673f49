// Conversions between text and the byte ranges of nghttp2.

#pragma once

#include <nghttp2/nghttp2.h>

#include <string_view>

namespace lockstep::rpc {

// Marks an attempt after a failed one. gRPC libraries reserve their own header for their retries.
inline constexpr std::string_view kRetryHeader = "lockstep-retry";

inline std::string_view ToText(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// The result refers to `name` and `value`.
inline nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace lockstep::rpc
