#include "net/security.h"

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

TEST(SecurityTest, LoopbackNeedsNoProtection) {
  for (const char* host : {"127.0.0.1", "127.1.2.3", "::1", "localhost"}) {
    EXPECT_OK(CheckListenHost(host, {}));
  }
}

TEST(SecurityTest, OtherHostsNeedTlsAndBothTokensOrInsecure) {
  Security security{"certificate", "key", "authority", "search", "admin"};
  for (const char* host : {"0.0.0.0", "::", "", "127.0.0.1.example"}) {
    EXPECT_THAT(CheckListenHost(host, {}),
                HasError(absl::StatusCode::kFailedPrecondition, "--insecure"));
    EXPECT_OK(CheckListenHost(host, security));
    EXPECT_OK(CheckListenHost(host, {.insecure = true}));
  }
  security.admin_token.clear();
  EXPECT_FALSE(CheckListenHost("0.0.0.0", security).ok());
  security.admin_token = security.search_token;
  EXPECT_THAT(CheckListenHost("0.0.0.0", security),
              HasError(absl::StatusCode::kInvalidArgument, "must differ"));
}

TEST(SecurityTest, WriteTokenDiffersFromTheOthers) {
  EXPECT_OK(CheckListenHost("::1", {.search_token = "a", .admin_token = "b", .write_token = "c"}));
  for (const char* token : {"a", "b"}) {
    EXPECT_THAT(
        CheckListenHost("::1", {.search_token = "a", .admin_token = "b", .write_token = token}),
        HasError(absl::StatusCode::kInvalidArgument, "the write token must differ"));
  }
}

TEST(SecurityTest, ChecksTheWholeToken) {
  EXPECT_OK(CheckAuthorization("Bearer secret", "secret"));
  EXPECT_OK(CheckAuthorization("bearer secret", "secret"));
  for (const char* header : {"", "secret", "Bearer secre", "Bearer secrets", "Bearer Secret"}) {
    EXPECT_TRUE(absl::IsUnauthenticated(CheckAuthorization(header, "secret"))) << header;
  }
}

}  // namespace
}  // namespace lockstep
