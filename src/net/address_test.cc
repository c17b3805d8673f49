#include "net/address.h"

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

TEST(AddressTest, RoundTrips) {
  for (const char* text : {"127.0.0.1:80", "router.example:65535", "[::1]:9"}) {
    EXPECT_EQ(FormatAddress(*ParseAddress(text)), text);
  }
  EXPECT_EQ(ParseAddress("[::1]:9")->host, "::1");
}

TEST(AddressTest, RefusesMalformedText) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:8x", "http://host:80"}) {
    EXPECT_THAT(ParseAddress(text), HasError(absl::StatusCode::kInvalidArgument, "host:port"));
  }
}

}  // namespace
}  // namespace lockstep
