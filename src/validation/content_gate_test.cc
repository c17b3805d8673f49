#include "validation/content_gate.h"

#include "builder/testing/test_version.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"
#include "validation/testing/test_log.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

void SetExportPosition(uint64_t position, internal::Manifest& manifest) {
  for (internal::SegmentReference& segment : *manifest.mutable_segments()) {
    segment.set_log_position(position);
    segment.set_absent_log_position(position);
  }
}

class ContentGateTest : public ::testing::Test {
 protected:
  // Returns `manifest_` with a summary in which every row has the stored tag `name`.
  internal::Manifest AddTag(const std::string& name) {
    internal::Manifest manifest = manifest_;
    for (internal::SegmentReference& segment : *manifest.mutable_segments()) {
      internal::VectorSample vector_sample =
          version::ReadVectorSampleBlob(*store_, segment.fingerprint(), manifest.dimension())
              .value();
      auto& tag = *vector_sample.mutable_summary()->add_tag_counts();
      tag.set_name(name);
      tag.set_row_count(segment.row_count());
      *segment.mutable_fingerprint() =
          store::PutBlob(*store_, vector_sample.SerializeAsString()).value();
    }
    return manifest;
  }

  absl::Status CompareTags(const std::string& active_name, const std::string& candidate_name) {
    return CheckContentLimits(
        CompareContent(*store_, AddTag(active_name), AddTag(candidate_name), MakeTestLog())
            .value());
  }

  // Compares `manifest_` with a version of its first `item_count` items.
  absl::Status CompareTruncated(size_t item_count, std::vector<v1::Change> changes) {
    std::vector<float> values = builder::MakeGaussianValues(16'000, 1);
    values.resize(16 * item_count);
    const auto candidate =
        builder::BuildTestVersion(*store_, {.name = "v2", .values = values}).manifest;
    return CheckContentLimits(
        CompareContent(*store_, manifest_, candidate, MakeTestLog(std::move(changes))).value());
  }

  // The same for an export that includes `changes`.
  absl::Status CompareLaterExport(size_t item_count, std::vector<v1::Change> changes,
                                  size_t max_written_bytes = kMaxWrittenItemBytes) {
    std::vector<float> values = builder::MakeGaussianValues(16'000, 1);
    const std::vector<float> new_values = builder::MakeGaussianValues(16 * item_count, 2);
    values.insert(values.end(), new_values.begin(), new_values.end());
    values.resize(16 * item_count);
    const std::string name = fmt::format("export-{}", item_count);
    auto candidate = builder::BuildTestVersion(*store_, {.name = name, .values = values}).manifest;
    SetExportPosition(1, candidate);
    return CheckContentLimits(CompareContent(*store_, manifest_, candidate,
                                             MakeTestLog(std::move(changes)), max_written_bytes)
                                  .value());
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

TEST_F(ContentGateTest, OnlyItemsThatTheLogDeletedMayBeMissing) {
  const auto has_lost_items = HasError(absl::StatusCode::kFailedPrecondition, "lost_items is 60%");
  EXPECT_THAT(CompareTruncated(400, {}), has_lost_items);
  EXPECT_THAT(CompareTruncated(400, MakeChanges(0, 1000, SetPriceUpdate)), has_lost_items);
  EXPECT_THAT(CompareTruncated(400, MakeChanges(1000, 1600, SetDelete)), has_lost_items);
  EXPECT_OK(CompareTruncated(400, MakeChanges(400, 1000, SetDelete)));
  EXPECT_THAT(
      CompareTruncated(400, MakeChanges(800, 1000, SetDelete)),
      HasError(absl::StatusCode::kFailedPrecondition, "has 800 at the export's log position"));
}

TEST_F(ContentGateTest, ExportMustHaveTheItemsOfItsPosition) {
  const auto has_lost_items = HasError(absl::StatusCode::kFailedPrecondition, "lost_items is 60%");
  EXPECT_THAT(CompareLaterExport(400, MakeChanges(0, 1000, SetPut)), has_lost_items);
  EXPECT_THAT(CompareLaterExport(1000, MakeChanges(1000, 2500, SetPut)), has_lost_items);
  EXPECT_OK(CompareLaterExport(2500, MakeChanges(1000, 2500, SetPut)));
  EXPECT_OK(CompareLaterExport(400, MakeChanges(400, 1000, SetDelete)));
  EXPECT_THAT(CompareLaterExport(1000, MakeChanges(400, 1000, SetDelete)),
              HasError(absl::StatusCode::kFailedPrecondition, "revived_items is 60%"));
}

TEST_F(ContentGateTest, CountsAreEstimatedBeyondTheMemoryLimit) {
  constexpr size_t kMaxBytes = 200'000;
  const std::vector<v1::Change> puts = MakeChanges(500, 20'000, SetPut);
  EXPECT_OK(CompareLaterExport(20'000, puts, kMaxBytes));
  const absl::Status status = CompareLaterExport(10'000, puts, kMaxBytes);
  EXPECT_THAT(status, HasError(absl::StatusCode::kFailedPrecondition, "lost_items is"));
  EXPECT_THAT(status, HasError(absl::StatusCode::kFailedPrecondition, "from one id in 16"));
}

TEST_F(ContentGateTest, ChangesThatBothExportsIncludeExcuseNothing) {
  const std::vector<float> values = builder::MakeGaussianValues(6400, 1);
  internal::Manifest candidate =
      builder::BuildTestVersion(*store_, {.name = "v2", .values = values}).manifest;
  for (internal::Manifest* const manifest : {&manifest_, &candidate}) {
    SetExportPosition(1, *manifest);
  }
  const LogReplayer replay_log = MakeTestLog(MakeChanges(400, 1000, SetDelete));
  EXPECT_THAT(CheckContentLimits(CompareContent(*store_, manifest_, candidate, replay_log).value()),
              HasError(absl::StatusCode::kFailedPrecondition, "lost_items is 60%"));
}

}  // namespace
}  // namespace lockstep::validation
