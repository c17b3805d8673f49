// Feeds the decoder a byte stream in reads whose size the first byte selects, and checks that the
// frames reproduce the stream and that memory follows the bytes received.

#include <algorithm>
#include <cstdint>

#include "net/frames/frame_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr size_t kMaxFrameBytes = 64 << 20;
  if (size == 0) return 0;
  const size_t read_bytes = data[0] + 1;
  const std::string_view stream(reinterpret_cast<const char*>(data + 1), size - 1);
  lockstep::frames::FrameDecoder decoder(kMaxFrameBytes);
  size_t decoded_bytes = 0;
  for (size_t offset = 0; offset < stream.size();) {
    const std::span<char> space = decoder.PrepareRead();
    const size_t byte_count = stream.copy(space.data(), std::min(read_bytes, space.size()), offset);
    decoder.CommitRead(byte_count);
    offset += byte_count;
    LOCKSTEP_CHECK(decoder.GetCapacityBytes() <= (16 << 10) + 4 * offset);
    for (auto frame = decoder.TakeFrame(); !frame.ok() || *frame; frame = decoder.TakeFrame()) {
      if (!frame.ok()) return 0;
      decoded_bytes += sizeof(uint32_t);
      LOCKSTEP_CHECK(**frame == stream.substr(decoded_bytes, (*frame)->size()));
      decoded_bytes += (*frame)->size();
    }
  }
  return 0;
}
