#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "common/status.h"

namespace lockstep::rpc {

// Removes, from a client's HTTP/2 bytes, the RST_STREAM and WINDOW_UPDATE frames of streams that
// were never opened. The gRPC C library sends those for a call that is cancelled before its headers
// are written. nghttp2 would close the connection, as the protocol requires, and so fail all other
// calls on it. Not thread-safe.
class FrameFilter {
 public:
  // Passes the bytes that remain to `consume`, whose error ends the call. A frame header that is
  // incomplete is held back until the next call.
  absl::Status FilterBytes(std::string_view bytes,
                           absl::FunctionRef<absl::Status(std::string_view)> consume);

 private:
  static constexpr size_t kPrefaceBytes = 24;

  void BeginFrame(std::string_view header);

  // The rest of the preface, or of the current frame's payload.
  size_t remaining_bytes_ = kPrefaceBytes;
  bool is_discarding_ = false;
  std::string partial_header_;
  uint32_t last_stream_id_ = 0;
};

}  // namespace lockstep::rpc
