#include "node/core/disk_retention.h"

#include <gmock/gmock.h>

#include "cluster/testing/default_alias.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using testing::UnorderedElementsAre;

class DiskRetentionTest : public testing::Test {
 protected:
  RetainedBlobs ActivateVersion(const std::string& name) {
    if (HasActive(table_)) {
      *EditDefaultEntry(*table_.mutable_controller()->mutable_rollback_targets())
           .mutable_version() = GetActive(table_);
    }
    EditActive(table_) = MakeVersionEntry(name, {100, 100});
    AssignSegments(table_, {name + "0"});
    internal::Manifest manifest;
    manifest.mutable_samples()->set_digest(name + "-samples");
    manifest.mutable_quantizer()->set_digest("quantizer");
    retention_.RecordManifest(name, manifest);
    return retention_.ListRetainedBlobs(table_).value();
  }

  internal::RoutingTable table_;
  DiskRetention retention_{kTestNodeName};
};

TEST_F(DiskRetentionTest, UnknownAssignmentDeletesNothing) {
  EXPECT_FALSE(retention_.ListRetainedBlobs(table_));
  AssignSegments(table_, {}, "other");
  EXPECT_FALSE(retention_.ListRetainedBlobs(table_));
}

TEST_F(DiskRetentionTest, KeepsTheActiveVersionAndTheOneBefore) {
  ActivateVersion("a");
  ActivateVersion("b");
  const RetainedBlobs retained = ActivateVersion("c");
  EXPECT_THAT(retained.digests, UnorderedElementsAre("c", "c0", "c-samples", "b", "b0", "b1",
                                                     "b-samples", "quantizer"));
  EXPECT_EQ(retained.spare_bytes, 0);
}

TEST_F(DiskRetentionTest, RolloutKeepsTrimmedReplicasForAnAbort) {
  ActivateVersion("a");
  EditStaged(table_) = MakeVersionEntry("b", {100, 100});
  AssignSegments(table_, {"b0"});
  EXPECT_THAT(retention_.ListRetainedBlobs(table_)->digests, testing::IsSupersetOf({"a0", "b0"}));
}

TEST_F(DiskRetentionTest, RestartKeepsTheRollbackTarget) {
  ActivateVersion("a");
  ActivateVersion("b");
  EXPECT_THAT(DiskRetention(kTestNodeName).ListRetainedBlobs(table_)->digests,
              UnorderedElementsAre("b", "b0", "a", "a0", "a1"));
}

TEST_F(DiskRetentionTest, LeavesSpareBytesWithoutARollbackTarget) {
  EXPECT_EQ(ActivateVersion("a").spare_bytes, 150);
}

}  // namespace
}  // namespace lockstep::node
