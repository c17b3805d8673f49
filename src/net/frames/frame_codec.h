// The frame format: a 32-bit little-endian length, then that many bytes of one protobuf message.

#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep::frames {

// Appends `message` to `output` as one frame. Fails, and appends nothing, if the message is larger
// than `max_frame_bytes`.
absl::Status AppendFrame(const google::protobuf::MessageLite& message, size_t max_frame_bytes,
                         std::string& output);

void AppendEmptyFrame(std::string& output);

// Splits a byte stream into frames. Its memory grows with the bytes received, never with the length
// that a header announces. Not thread-safe.
class FrameDecoder {
 public:
  explicit FrameDecoder(size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  // Returns non-empty space for the next read, and invalidates the frames taken so far.
  std::span<char> PrepareRead();
  void CommitRead(size_t byte_count) { end_ += byte_count; }

  // Returns the payload of the next frame, or nothing until that has arrived whole. Fails if the
  // frame exceeds the limit.
  absl::StatusOr<std::optional<std::string_view>> TakeFrame();

  size_t GetCapacityBytes() const { return buffer_.size(); }

 private:
  size_t max_frame_bytes_;
  std::string buffer_;
  // The bytes of `buffer_` that were received and not yet taken.
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace lockstep::frames
