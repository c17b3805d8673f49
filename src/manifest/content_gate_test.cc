#include "manifest/content_gate.h"

#include "builder/testing/test_version.h"
#include "common/testing/assertions.h"
#include "manifest/fingerprint.h"
#include "store/testing/test_store.h"

namespace lockstep::manifest {
namespace {

class ContentGateTest : public ::testing::Test {
 protected:
  // Returns `manifest_` with a summary in which every row has the stored tag `name`.
  internal::Manifest AddTag(const std::string& name) {
    internal::Manifest manifest = manifest_;
    for (internal::SegmentReference& segment : *manifest.mutable_segments()) {
      internal::Fingerprint fingerprint =
          ReadFingerprintBlob(*store_, segment.fingerprint(), manifest.dimension()).value();
      auto& tag = *fingerprint.mutable_summary()->add_tag_counts();
      tag.set_name(name);
      tag.set_row_count(segment.row_count());
      *segment.mutable_fingerprint() =
          store::PutBlob(*store_, fingerprint.SerializeAsString()).value();
    }
    return manifest;
  }

  absl::Status CompareTags(const std::string& active_name, const std::string& candidate_name) {
    return CheckContentLimits(
        CompareContent(*store_, AddTag(active_name), AddTag(candidate_name)).value());
  }

  store::TestStore store_;
  internal::Manifest manifest_ =
      builder::BuildTestVersion(*store_,
                                {.name = "v1", .values = builder::MakeGaussianValues(16'000, 1)})
          .manifest;
};

TEST_F(ContentGateTest, TagThatAnotherReleaseStoredInAnotherFormIsNotLost) {
  EXPECT_OK(CompareTags("cafe\u0301", "caf\u00e9"));
  EXPECT_OK(CompareTags("\u2764", "\u2764\ufe0f"));
  EXPECT_THAT(CompareTags("cafe", "caf\u00e9"),
              HasError(absl::StatusCode::kFailedPrecondition, "lost_tag is 100%"));
}

}  // namespace
}  // namespace lockstep::manifest
