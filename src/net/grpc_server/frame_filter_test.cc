#include "net/grpc_server/frame_filter.h"

#include <nghttp2/nghttp2.h>

#include "common/testing/assertions.h"

namespace lockstep::rpc {
namespace {

std::string MakeFrame(char type, char stream_id, char size) {
  return std::string{0, 0, size, type, 0, 0, 0, 0, stream_id} + std::string(size, stream_id);
}

TEST(FrameFilterTest, RemovesOnlyTheFramesOfUnopenedStreamsWhateverTheChunkSize) {
  const std::string start = NGHTTP2_CLIENT_MAGIC + MakeFrame(NGHTTP2_SETTINGS, 0, 0) +
                            MakeFrame(NGHTTP2_HEADERS, 1, 30) +
                            MakeFrame(NGHTTP2_WINDOW_UPDATE, 0, 4);
  const std::string removed =
      MakeFrame(NGHTTP2_RST_STREAM, 3, 4) + MakeFrame(NGHTTP2_WINDOW_UPDATE, 5, 4);
  const std::string end = MakeFrame(NGHTTP2_DATA, 1, 20) + MakeFrame(NGHTTP2_RST_STREAM, 1, 4);
  const std::string input = start + removed + end + removed;
  for (size_t chunk_size = 1; chunk_size <= input.size(); ++chunk_size) {
    FrameFilter filter;
    std::string output;
    const auto append_output = [&](std::string_view bytes) {
      output += bytes;
      return absl::OkStatus();
    };
    for (size_t offset = 0; offset < input.size(); offset += chunk_size) {
      ASSERT_OK(filter.FilterBytes(input.substr(offset, chunk_size), append_output));
    }
    ASSERT_EQ(output, start + end) << "chunk size " << chunk_size;
  }
}

}  // namespace
}  // namespace lockstep::rpc
