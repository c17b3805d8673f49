// tests/test_s3_credentials.py runs each source against mock servers.

#include "store/s3/credentials.h"

#include "common/testing/assertions.h"
#include "store/s3/s3_config.h"

namespace lockstep::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

constexpr absl::Time kStartTime = absl::UnixEpoch();

class CredentialCacheTest : public ::testing::Test {
 protected:
  std::string GetKeyAtMinute(int minute) {
    return cache_.GetCredentials(kStartTime + absl::Minutes(minute)).value().access_key_id;
  }

  absl::StatusOr<Credentials> issued_ =
      Credentials{"first", "secret", "token", kStartTime + absl::Hours(1)};
  CredentialCache cache_{[this] { return issued_; }};
};

TEST_F(CredentialCacheTest, RenewsAfterHalfOfTheLifetime) {
  EXPECT_EQ(GetKeyAtMinute(0), "first");
  issued_ = Credentials{"second", "secret"};
  EXPECT_EQ(GetKeyAtMinute(29), "first");
  EXPECT_EQ(GetKeyAtMinute(30), "second");
  issued_ = Credentials{"third", "secret"};
  EXPECT_EQ(GetKeyAtMinute(30), "second");
  EXPECT_EQ(GetKeyAtMinute(31), "third");
}

TEST_F(CredentialCacheTest, KeepsValidCredentialsWhileTheSourceFails) {
  EXPECT_EQ(GetKeyAtMinute(0), "first");
  issued_ = absl::UnavailableError("the endpoint is down");
  EXPECT_EQ(GetKeyAtMinute(59), "first");
  EXPECT_THAT(cache_.GetCredentials(kStartTime + absl::Hours(1)),
              HasError(absl::StatusCode::kUnavailable, "the endpoint is down"));
}

TEST_F(CredentialCacheTest, ReplacesRejectedCredentialsOnlyByDifferentOnes) {
  const Credentials first = cache_.GetCredentials(kStartTime).value();
  EXPECT_FALSE(cache_.ReplaceRejected(first, kStartTime));
  issued_->access_key_id = "second";
  EXPECT_TRUE(cache_.ReplaceRejected(first, kStartTime));
  EXPECT_EQ(GetKeyAtMinute(0), "second");
}

TEST(CredentialsTest, RefusesDocumentsThatCannotSignARequest) {
  for (const char* text :
       {"", "[]", R"({"AccessKeyId": "a"})", R"({"AccessKeyId": 1, "SecretAccessKey": "b"})",
        R"({"AccessKeyId": "a", "SecretAccessKey": "b", "Token": "c\r\nHost: d"})",
        R"({"AccessKeyId": "a", "SecretAccessKey": "b", "Expiration": "tomorrow"})"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseJsonCredentials(text).status())) << text;
  }
}

TEST(ProfileTest, ReadsFilesAsEditorsAndTheAwsCliWriteThem) {
  const std::string text =
      "\xEF\xBB\xBF[profile search] # comment\r\n  REGION = eu-west-1\r\n; region = x\r\n"
      "s3 =\r\n  endpoint_url = nested\r\naws_session_token=a#b==\r\n\r\n[default]\r\nregion=y\r\n";
  EXPECT_THAT(ParseProfile(text, "search"),
              ElementsAre(Pair("aws_session_token", "a#b=="), Pair("region", "eu-west-1")));
  EXPECT_THAT(ParseProfile(text, "default"), ElementsAre(Pair("region", "y")));
}

}  // namespace
}  // namespace lockstep::store
