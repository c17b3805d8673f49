#include "net/grpc_server/frame_filter.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace lockstep::rpc {
namespace {

constexpr size_t kHeaderBytes = 9;

}  // namespace

absl::Status FrameFilter::FilterBytes(std::string_view bytes,
                                      absl::FunctionRef<absl::Status(std::string_view)> consume) {
  // The first `kept_count` bytes are passed on in one piece, as late as possible.
  size_t kept_count = 0;
  while (kept_count < bytes.size()) {
    const size_t available_count = bytes.size() - kept_count;
    if (remaining_bytes_ > 0) {
      const size_t count = std::min(remaining_bytes_, available_count);
      remaining_bytes_ -= count;
      if (is_discarding_) {
        bytes.remove_prefix(count);
      } else {
        kept_count += count;
      }
      continue;
    }
    const size_t count = std::min(kHeaderBytes - partial_header_.size(), available_count);
    partial_header_.append(bytes.substr(kept_count, count));
    const bool is_complete = partial_header_.size() == kHeaderBytes;
    if (is_complete) BeginFrame(partial_header_);
    if (count == kHeaderBytes && !is_discarding_) {
      kept_count += count;
    } else {
      LOCKSTEP_RETURN_IF_ERROR(consume(bytes.substr(0, kept_count)));
      bytes.remove_prefix(std::exchange(kept_count, 0) + count);
      if (is_complete && !is_discarding_) LOCKSTEP_RETURN_IF_ERROR(consume(partial_header_));
    }
    if (is_complete) partial_header_.clear();
  }
  return consume(bytes);
}

void FrameFilter::BeginFrame(std::string_view header) {
  const auto* data = reinterpret_cast<const unsigned char*>(header.data());
  const uint8_t type = data[3];
  const uint32_t stream_id = boost::endian::load_big_u32(data + 5) & 0x7fff'ffff;
  remaining_bytes_ = boost::endian::load_big_u24(data);
  if (type == NGHTTP2_HEADERS) last_stream_id_ = std::max(last_stream_id_, stream_id);
  is_discarding_ =
      stream_id > last_stream_id_ && (type == NGHTTP2_RST_STREAM || type == NGHTTP2_WINDOW_UPDATE);
}

}  // namespace lockstep::rpc
