#include "version/manifest.h"

#include <functional>

#include "builder/testing/test_version.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::version {
namespace {

using absl::StatusCode;
using internal::Manifest;

class ManifestTest : public ::testing::Test {
 protected:
  store::TestStore store_;
  StoredManifest published_ = builder::BuildTestVersion(
      *store_, {.name = "v1", .values = builder::MakeGaussianValues(160, 1)});
};

TEST_F(ManifestTest, VerifiesTheBlobsThatNodesDoNotRead) {
  const internal::SegmentReference& segment = published_.manifest.segments(0);
  ASSERT_OK(store_->DeleteObject(store::GetBlobKey(segment.blob().digest())));
  EXPECT_OK(VerifyRefreshBlobs(*store_, segment));
  ASSERT_OK(store_->DeleteObject(store::GetBlobKey(segment.ids().digest())));
  EXPECT_THAT(VerifyRefreshBlobs(*store_, segment), HasError(StatusCode::kDataLoss, "missing"));
}

TEST_F(ManifestTest, ReadReturnsTheDigestOfThePublishedBlob) {
  const StoredManifest stored = ReadManifest(*store_, "v1").value();
  EXPECT_EQ(stored.blob.digest(), published_.blob.digest());
  EXPECT_EQ(GetRowCount(stored.manifest), 10);
  for (const auto& blob : ListBlobs(stored.manifest)) EXPECT_OK(store::ReadBlob(*store_, blob));
  EXPECT_EQ(store_->ListObjects("objects/")->size(), ListBlobs(stored.manifest).size() + 1);
  EXPECT_THAT(ReadManifest(*store_, "v2"), HasError(StatusCode::kNotFound, "does not exist"));
}

TEST_F(ManifestTest, ManifestThatIsTooLargeToReadIsNotPublished) {
  Manifest manifest = published_.manifest;
  manifest.set_name("v2");
  manifest.set_calibration(std::string(kMaxManifestBytes, 'x'));
  EXPECT_THAT(PublishManifest(*store_, manifest),
              HasError(StatusCode::kResourceExhausted, "the limit is"));
  EXPECT_THAT(ReadManifest(*store_, "v2"), HasError(StatusCode::kNotFound, "does not exist"));
}

TEST_F(ManifestTest, EditedOrCopiedManifestIsDataLoss) {
  Manifest manifest = published_.manifest;
  const auto put_as = [&](const char* name) {
    return store_->PutObject(GetVersionKey(name), SerializeManifest(manifest),
                             store::PutMode::kReplace);
  };
  ASSERT_OK(put_as("copy"));
  EXPECT_THAT(ReadManifest(*store_, "copy"), HasError(StatusCode::kDataLoss, "of version \"v1\""));
  manifest.set_space("model-b");
  ASSERT_OK(put_as("v1"));
  EXPECT_THAT(ReadManifest(*store_, "v1"), HasError(StatusCode::kDataLoss, "edited"));
}

TEST_F(ManifestTest, ParseNamesTheInvalidField) {
  const auto expect_error = [&](const char* text, const std::function<void(Manifest&)>& change) {
    Manifest manifest = published_.manifest;
    change(manifest);
    EXPECT_THAT(ParseManifest(SerializeManifest(manifest)), HasError(StatusCode::kDataLoss, text));
  };
  expect_error("format_version is 3", [](Manifest& manifest) { manifest.set_format_version(3); });
  expect_error("format_version is 5", [](Manifest& manifest) { manifest.set_format_version(5); });
  expect_error("probes", [](Manifest& manifest) { manifest.set_probes("12345678"); });
  expect_error("dimension is 0", [](Manifest& manifest) { manifest.set_dimension(0); });
  expect_error("hamming", [](Manifest& manifest) { manifest.set_metric("hamming"); });
  expect_error("quantizer", [](Manifest& manifest) { manifest.set_index_type("ivf"); });
  expect_error("shard count is 0", [](Manifest& manifest) { manifest.clear_segments(); });
  expect_error("base_manifest_digest", [](Manifest& manifest) { manifest.set_base_name("v0"); });
  expect_error("two shards",
               [](Manifest& manifest) { *manifest.mutable_segments(1) = manifest.segments(0); });
  expect_error("segments[1].id_checks", [](Manifest& manifest) {
    manifest.mutable_segments(1)->mutable_id_checks()->set_digest("../other");
  });
  expect_error("segments[2].blob", [](Manifest& manifest) {
    manifest.mutable_segments(2)->mutable_blob()->set_digest("../manifests/v1.json");
  });
}

TEST(NameTest, EscapedNamesAreDistinctPathComponents) {
  EXPECT_EQ(GetVersionKey("2024-01-02_v1.5"), "manifests/2024-01-02_v1.5.json");
  EXPECT_EQ(EscapeName(".."), "%2E.");
  EXPECT_EQ(EscapeName("a/b"), "a%2Fb");
  EXPECT_EQ(EscapeName("a%2Fb"), "a%252Fb");
}

TEST(NameTest, RefusesNamesThatAreNotOneLineOfText) {
  EXPECT_OK(ValidateName("version", "<b>é/\"x\"</b>"));
  for (const std::string name : {"", "a\nb", "\x1b[2J", "\xff"}) {
    EXPECT_THAT(ValidateName("version", name), HasError(StatusCode::kInvalidArgument, "version"));
  }
  EXPECT_THAT(ValidateName("space", std::string(81, 'a')),
              HasError(StatusCode::kInvalidArgument, "81 bytes"));
}

}  // namespace
}  // namespace lockstep::version
