// tests/test_s3_credentials.py runs each source against mock servers.

#include "store/s3/credentials.h"

#include <unistd.h>

#include "absl/synchronization/mutex.h"
#include "common/testing/assertions.h"
#include "store/s3/credential_sources.h"
#include "store/s3/s3_config.h"

namespace lockstep::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

constexpr absl::Time kStartTime = absl::UnixEpoch();

class CredentialCacheTest : public ::testing::Test {
 protected:
  // Outlives the test if a renewal does.
  struct Source {
    absl::Mutex mutex;
    absl::StatusOr<Credentials> issued =
        Credentials{"first", "secret", "token", kStartTime + absl::Hours(1)};
    int call_count = 0;
  };

  std::string GetKeyAtMinute(int minute) {
    return cache_.GetCredentials(kStartTime + absl::Minutes(minute)).value().access_key_id;
  }

  void WaitForKeyAtMinute(int minute, const std::string& key) {
    ASSERT_TRUE(WaitUntil([&] { return GetKeyAtMinute(minute) == key; })) << key;
  }

  void SetIssued(absl::StatusOr<Credentials> issued) {
    const absl::MutexLock lock(&source_->mutex);
    source_->issued = std::move(issued);
  }

  const std::shared_ptr<Source> source_ = std::make_shared<Source>();
  CredentialCache cache_{[source = source_] {
    const absl::MutexLock lock(&source->mutex);
    ++source->call_count;
    return source->issued;
  }};
};

TEST_F(CredentialCacheTest, RenewsAfterHalfOfTheLifetime) {
  EXPECT_EQ(GetKeyAtMinute(0), "first");
  SetIssued(Credentials{"second", "secret"});
  EXPECT_EQ(GetKeyAtMinute(29), "first");
  WaitForKeyAtMinute(30, "second");
  SetIssued(Credentials{"third", "secret"});
  EXPECT_EQ(GetKeyAtMinute(30), "second");
  WaitForKeyAtMinute(31, "third");
  EXPECT_EQ(source_->call_count, 3);
}

TEST_F(CredentialCacheTest, KeepsValidCredentialsWhileTheSourceFails) {
  EXPECT_EQ(GetKeyAtMinute(0), "first");
  SetIssued(absl::UnavailableError("the endpoint is down"));
  EXPECT_EQ(GetKeyAtMinute(59), "first");
  EXPECT_THAT(cache_.GetCredentials(kStartTime + absl::Hours(1)),
              HasError(absl::StatusCode::kUnavailable, "the endpoint is down"));
}

TEST_F(CredentialCacheTest, SourceThatHangsBlocksNoCallerWithValidCredentials) {
  EXPECT_EQ(GetKeyAtMinute(0), "first");
  const absl::MutexLock lock(&source_->mutex);
  EXPECT_EQ(GetKeyAtMinute(30), "first");
  EXPECT_EQ(GetKeyAtMinute(59), "first");
}

TEST_F(CredentialCacheTest, ReplacesRejectedCredentialsOnlyByDifferentOnes) {
  const Credentials first = cache_.GetCredentials(kStartTime).value();
  EXPECT_FALSE(cache_.ReplaceRejected(first, kStartTime));
  SetIssued(Credentials{"second", "secret"});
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

TEST(CredentialsTest, ProcessInheritsNoDescriptor) {
  const int descriptor = dup(STDERR_FILENO);
  EXPECT_THAT(RunCredentialProcess(fmt::format("test -e /proc/self/fd/{} || exit 7", descriptor)),
              HasError(absl::StatusCode::kUnavailable, "exited with status 7"));
  close(descriptor);
}

TEST(ProfileTest, ReadsFilesAsEditorsAndTheAwsCliWriteThem) {
  const std::string text =
      "\xEF\xBB\xBF[profile search] # comment\r\n  REGION = eu-west-1\r\n; region = x\r\n"
      "s3 =\r\n  endpoint_url = nested\r\naws_session_token=a#b==\r\n\r\n[default]\r\nregion=y\r\n";
  EXPECT_THAT(ParseSection(text, "profile", "search"),
              ElementsAre(Pair("aws_session_token", "a#b=="), Pair("region", "eu-west-1"),
                          Pair("s3.endpoint_url", "nested")));
  EXPECT_THAT(ParseSection(text, "profile", "default"), ElementsAre(Pair("region", "y")));
}

TEST(S3ConfigTest, DefaultEndpointHasTheSuffixOfTheRegionsPartition) {
  EXPECT_EQ(FormatDefaultEndpoint("s3", "eu-west-1"), "https://s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(FormatDefaultEndpoint("s3", "cn-north-1"), "https://s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(FormatDefaultEndpoint("sts", "eusc-de-east-1"),
            "https://sts.eusc-de-east-1.amazonaws.eu");
}

}  // namespace
}  // namespace lockstep::store
