#include "net/frames/frame_codec.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace lockstep::frames {
namespace {

constexpr size_t kHeaderBytes = sizeof(uint32_t);
constexpr size_t kInitialBufferBytes = 16 << 10;
// A buffer that one large frame grew beyond this size is released when it is empty.
constexpr size_t kRetainedBufferBytes = 1 << 20;

absl::Status MakeOversizeError(size_t frame_bytes, size_t max_frame_bytes) {
  return absl::ResourceExhaustedError(fmt::format(
      "a frame of {} bytes exceeds the limit of {} bytes", frame_bytes, max_frame_bytes));
}

}  // namespace

absl::Status AppendFrame(const google::protobuf::MessageLite& message, size_t max_frame_bytes,
                         std::string& output) {
  const size_t frame_bytes = message.ByteSizeLong();
  if (frame_bytes > max_frame_bytes) return MakeOversizeError(frame_bytes, max_frame_bytes);
  const size_t offset = output.size();
  output.resize(offset + kHeaderBytes + frame_bytes);
  auto* header = reinterpret_cast<uint8_t*>(output.data() + offset);
  boost::endian::store_little_u32(header, frame_bytes);
  message.SerializeWithCachedSizesToArray(header + kHeaderBytes);
  return absl::OkStatus();
}

void AppendEmptyFrame(std::string& output) { output.append(kHeaderBytes, '\0'); }

std::span<char> FrameDecoder::PrepareRead() {
  // A read that filled the buffer suggests that a larger one would have saved a system call.
  const bool filled = end_ == buffer_.size();
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == 0 && buffer_.size() > kRetainedBufferBytes) {
    std::string(kInitialBufferBytes, '\0').swap(buffer_);
  } else if (end_ == buffer_.size() || (filled && buffer_.size() < kRetainedBufferBytes)) {
    buffer_.resize(std::max(kInitialBufferBytes, 2 * buffer_.size()));
  }
  return std::span(buffer_).subspan(end_);
}

absl::StatusOr<std::optional<std::string_view>> FrameDecoder::TakeFrame() {
  if (end_ - begin_ < kHeaderBytes) return std::nullopt;
  const char* header = buffer_.data() + begin_;
  const size_t frame_bytes =
      boost::endian::load_little_u32(reinterpret_cast<const uint8_t*>(header));
  if (frame_bytes > max_frame_bytes_) return MakeOversizeError(frame_bytes, max_frame_bytes_);
  if (end_ - begin_ - kHeaderBytes < frame_bytes) return std::nullopt;
  begin_ += kHeaderBytes + frame_bytes;
  return std::string_view(header + kHeaderBytes, frame_bytes);
}

}  // namespace lockstep::frames
