#include "net/frames/frame_codec.h"

#include <google/protobuf/wrappers.pb.h>

#include "common/testing/assertions.h"

namespace lockstep::frames {
namespace {

constexpr size_t kMaxFrameBytes = 8 << 20;

google::protobuf::BytesValue MakeMessage(size_t size_bytes) {
  google::protobuf::BytesValue message;
  message.set_value(std::string(size_bytes, static_cast<char>('a' + size_bytes % 26)));
  return message;
}

std::vector<std::string> DecodeStream(FrameDecoder& decoder, std::string_view stream,
                                      size_t read_bytes) {
  std::vector<std::string> payloads;
  while (!stream.empty()) {
    const std::span<char> space = decoder.PrepareRead();
    const size_t byte_count = stream.copy(space.data(), std::min(space.size(), read_bytes));
    decoder.CommitRead(byte_count);
    stream.remove_prefix(byte_count);
    while (const auto payload = decoder.TakeFrame().value()) payloads.emplace_back(*payload);
  }
  return payloads;
}

TEST(FrameCodecTest, FramesSurviveEveryReadSize) {
  std::string stream;
  std::vector<std::string> expected_payloads;
  for (const size_t size_bytes : {5, 0, 16'380, 1, 70'000, 0}) {
    ASSERT_OK(AppendFrame(MakeMessage(size_bytes), kMaxFrameBytes, stream));
    expected_payloads.push_back(MakeMessage(size_bytes).SerializeAsString());
  }
  for (const size_t read_bytes : {1, 3, 4, 4096, 1 << 20}) {
    FrameDecoder decoder(kMaxFrameBytes);
    EXPECT_EQ(DecodeStream(decoder, stream, read_bytes), expected_payloads) << read_bytes;
  }
}

TEST(FrameCodecTest, AnnouncedLengthAllocatesNothing) {
  FrameDecoder decoder(kMaxFrameBytes);
  EXPECT_TRUE(DecodeStream(decoder, std::string("\0\0\x70\0payload", 11), 1).empty());
  EXPECT_LE(decoder.GetCapacityBytes(), 16 << 10);
}

TEST(FrameCodecTest, LargeBufferIsReleased) {
  std::string stream;
  ASSERT_OK(AppendFrame(MakeMessage(4 << 20), kMaxFrameBytes, stream));
  FrameDecoder decoder(kMaxFrameBytes);
  EXPECT_EQ(DecodeStream(decoder, stream, 1 << 16).size(), 1);
  decoder.PrepareRead();
  EXPECT_LE(decoder.GetCapacityBytes(), 16 << 10);
}

TEST(FrameCodecTest, OversizedFramesAreRefused) {
  std::string stream;
  EXPECT_THAT(AppendFrame(MakeMessage(100), 50, stream),
              HasError(absl::StatusCode::kResourceExhausted, "limit of 50 bytes"));
  EXPECT_TRUE(stream.empty());

  FrameDecoder decoder(50);
  decoder.CommitRead(std::string_view("\xff\xff\xff\xff").copy(decoder.PrepareRead().data(), 4));
  EXPECT_THAT(decoder.TakeFrame(), HasError(absl::StatusCode::kResourceExhausted, "4294967295"));
}

}  // namespace
}  // namespace lockstep::frames
