#include "net/grpc_server/encoding.h"

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "common/testing/assertions.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::rpc {
namespace {

using namespace std::chrono_literals;

TEST(EncodingTest, TakesAMessageOnlyWhenItIsComplete) {
  v1::SearchRequest request;
  request.set_k(300);
  std::string bytes;
  AppendMessage(request, bytes);
  for (size_t size = 0; size < bytes.size(); ++size) {
    std::string_view prefix = std::string_view(bytes).substr(0, size);
    EXPECT_FALSE(TakeMessage(prefix, 100).value());
    EXPECT_EQ(prefix.size(), size);
  }
  bytes += "rest";
  std::string_view input = bytes;
  EXPECT_EQ(TakeMessage(input, 100).value()->payload, request.SerializeAsString());
  EXPECT_EQ(input, "rest");
  input = "\x01\xff\xff\xff\xff";
  EXPECT_THAT(TakeMessage(input, 100), HasError(absl::StatusCode::kResourceExhausted, "exceeds"));
}

TEST(EncodingTest, DecompressesOnlyAWholeStream) {
  v1::QueryVector vector;
  vector.mutable_values()->Resize(100'000, 1);
  std::string compressed;
  {
    google::protobuf::io::StringOutputStream output(&compressed);
    google::protobuf::io::GzipOutputStream stream(&output);
    ASSERT_TRUE(vector.SerializeToZeroCopyStream(&stream));
  }
  EXPECT_EQ(DecompressPayload(compressed, 1 << 20).value(), vector.SerializeAsString());
  EXPECT_THAT(DecompressPayload(compressed, 400'000),
              HasError(absl::StatusCode::kResourceExhausted, "exceeds"));
  EXPECT_FALSE(DecompressPayload(compressed.substr(0, compressed.size() / 2), 1 << 20).ok());
  EXPECT_FALSE(DecompressPayload("plain", 100).ok());
}

TEST(EncodingTest, ParsesTimeouts) {
  EXPECT_EQ(ParseTimeout("250m"), 250ms);
  EXPECT_EQ(ParseTimeout("2M"), 2min);
  EXPECT_GT(ParseTimeout("99999999H"), 1000h);
  for (const char* text : {"", "5", "m", "5x", "-5m", "5mm"})
    EXPECT_FALSE(ParseTimeout(text)) << text;
}

TEST(EncodingTest, EscapesStatusMessages) {
  EXPECT_EQ(EncodeStatusMessage("5% ö\n "), "5%25 %C3%B6%0A%20");
  EXPECT_LT(EncodeStatusMessage(std::string(100'000, '\n')).size(), 8000);
}

}  // namespace
}  // namespace lockstep::rpc
