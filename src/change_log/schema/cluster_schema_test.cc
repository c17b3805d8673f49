#include "change_log/schema/cluster_schema.h"

#include <google/protobuf/text_format.h>

#include <thread>

#include "change_log/compaction.h"
#include "change_log/log_fold.h"
#include "change_log/testing/test_log.h"
#include "change_log/writer/write_validator.h"
#include "common/testing/assertions.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;
using testing::SizeIs;

constexpr const char* kStringPut =
    R"(changes { put { id: "x" vectors { space: "a" values: [1, 2] } } })";

// Replaces the version of TestLog, which has string ids, by one with integer ids.
internal::LogCommands MakeIntegerActivation() {
  internal::RoutingTable table;
  LOCKSTEP_CHECK(google::protobuf::TextFormat::ParseFromString(
      R"(name: "v2" space: "a" dimension: 2 activation_epoch: 2)", table.add_active_versions()));
  internal::LogCommands commands;
  commands.set_table(table.SerializeAsString());
  commands.set_changes_versions(true);
  return commands;
}

auto HasKind(v1::ChangeErrorKind kind) { return Property(&v1::ChangeError::kind, kind); }

class ClusterSchemaTest : public testing::Test {
 protected:
  TestLog log_;
  std::shared_ptr<LogWriter> writer_ = log_.StartLeader();
};

TEST_F(ClusterSchemaTest, ActivationIsRefusedAfterAChangeThatItCannotHold) {
  ASSERT_THAT(writer_->AppendWrite(ParseWrite(kStringPut))->errors(), IsEmpty());
  log_.ReplaceLeader(writer_);
  EXPECT_THAT(writer_->AppendCommands(MakeIntegerActivation()),
              HasError(StatusCode::kFailedPrecondition, "log position 2: id \"x\""));
  EXPECT_THAT(writer_->AppendWrite(ParseWrite(kStringPut))->errors(), IsEmpty());
}

TEST_F(ClusterSchemaTest, ActivationIsRefusedAfterMoreRemovalsOfVectorsThanItAllows) {
  internal::LogCommands creation;
  creation.add_spaces()->set_name("new");
  ASSERT_OK(writer_->AppendCommands(creation));
  const auto activate_version = [&](uint64_t max_removal_count) {
    internal::RoutingTable table;
    internal::VersionEntry& version = *table.add_active_versions();
    version.set_space("new");
    version.set_activation_epoch(2);
    version.mutable_columns()->set_id_type(v1::ID_TYPE_STRING);
    version.set_max_vector_removal_count(max_removal_count);
    internal::LogCommands commands;
    commands.set_table(table.SerializeAsString());
    commands.set_changes_versions(true);
    return writer_->AppendCommands(commands);
  };
  for (int i = 0; i < 2; ++i)
    ASSERT_THAT(writer_->AppendWrite(ParseWrite(kStringPut))->errors(), IsEmpty());
  log_.ReplaceLeader(writer_);
  EXPECT_THAT(activate_version(1),
              HasError(StatusCode::kFailedPrecondition, "--max-missing-vectors"));
  EXPECT_OK(activate_version(2));
}

TEST_F(ClusterSchemaTest, QueuedWriteIsValidatedAgainAfterAnActivation) {
  v1::WriteRequest request =
      ParseWrite(std::string(kStringPut) + R"(changes { delete { id: "1" } })");
  ValidatedWrite write =
      ValidateWrite(request, ChangeList::TakeChanges(request), *writer_->GetState()).value();
  ValidatedWrite atomic_write = write;
  atomic_write.is_all_or_nothing = true;
  ASSERT_OK(writer_->AppendCommands(MakeIntegerActivation()));
  EXPECT_OK(RevalidateWrite(write, *writer_->GetState()));
  EXPECT_THAT(write.errors, ElementsAre(HasKind(v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH)));
  EXPECT_THAT(write.indexes, ElementsAre(1));
  EXPECT_THAT(RevalidateWrite(atomic_write, *writer_->GetState()),
              HasError(StatusCode::kInvalidArgument, "nothing was written"));
}

TEST(ClusterSchemaRaceTest, ExactlyOneOfAWriteAndAConflictingActivationSucceeds) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    TestLog log;
    const std::shared_ptr<LogWriter> writer = log.StartLeader();
    bool is_activated = false;
    std::jthread leader(
        [&] { is_activated = writer->AppendCommands(MakeIntegerActivation()).ok(); });
    std::this_thread::sleep_for(std::chrono::microseconds(25 * attempt));
    const bool is_written = writer->AppendWrite(ParseWrite(kStringPut))->errors().empty();
    leader.join();
    EXPECT_NE(is_written, is_activated);
  }
}

TEST_F(ClusterSchemaTest, ErrorsTellWhetherACommandCanCureThem) {
  const auto response = writer_->AppendWrite(ParseWrite(R"(
    changes { update { id: "a" attributes { key: "price" value { float_value: 9.5 } } } }
    changes { update { id: "b" attributes { key: "brand" value { string_value: "x" } } } }
    changes { put { id: "c" vectors { space: "z" values: [1, 2] } } }
    changes { update { id: "d" attributes { key: "price" value { string_value: "x" } } } }
    changes { update { id: "e" clear_attributes: "brand" vectors { space: "a" values: 1 } } })"));
  const auto is_mismatch = HasKind(v1::CHANGE_ERROR_KIND_SCHEMA_MISMATCH);
  const auto is_invalid = HasKind(v1::CHANGE_ERROR_KIND_INVALID);
  EXPECT_THAT(response->errors(),
              ElementsAre(is_mismatch, is_mismatch, is_mismatch, is_invalid, is_invalid));
}

TEST_F(ClusterSchemaTest, CheckpointWithoutASchemaGetsOneFromItsTable) {
  const uint64_t position = writer_->AppendWrite(ParseWrite(kStringPut))->log_position();
  internal::LogCheckpoint checkpoint;
  *checkpoint.mutable_state() = *writer_->GetState();
  checkpoint.mutable_state()->clear_schema();
  (*checkpoint.mutable_state()->mutable_attributes())["price"] = "float64";
  const internal::LogState state = LogFold(checkpoint).GetState();
  EXPECT_EQ(state.schema().unfit_start_position(), position);
  v1::WriteRequest request = ParseWrite(std::string(kStringPut) + R"(
    changes { update { id: "a" attributes { key: "price" value { float_value: 9.5 } } } }
    changes { update { id: "b" clear_tag_fields: "color" } })");
  EXPECT_EQ(ValidateWrite(request, ChangeList::TakeChanges(request), state)->changes.GetCount(), 3);
}

TEST(DerivedTagFieldsTest, CompactionKeepsWhatALaterChangeSpares) {
  const v1::WriteRequest request = ParseWrite(R"(
    changes { update { id: "x" vectors { space: "a" values: 1 tags: "mood=1" } }
              derived_tag_fields { space: "a" fields: "mood" } }
    changes { update { id: "x" add_tags: ["topic=1", "color=red"] } }
    changes { update { id: "x" vectors { space: "a" values: 2 } clear_tags: true }
              derived_tag_fields { space: "a" fields: "topic" }
              derived_tag_fields { fields: "color" } })");
  std::vector<internal::ChangeRecord> records;
  for (const v1::Change& change : request.changes()) {
    *records.emplace_back().mutable_change() = change;
  }
  CompactRecords(records);
  ASSERT_THAT(records, SizeIs(3));
  EXPECT_THAT(records[0].change().update().vectors(), SizeIs(1));
  EXPECT_THAT(records[1].change().update().add_tags(), ElementsAre("topic=1"));
}

}  // namespace
}  // namespace lockstep::change_log
