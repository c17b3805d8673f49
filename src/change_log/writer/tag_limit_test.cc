#include "change_log/writer/tag_limit.h"

#include "change_log/change_values.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;
using index::kMaxTagCount;

v1::Change MakeUpdate(const std::string& id, int64_t added_count, int64_t removed_count = 0) {
  v1::Change change;
  v1::UpdateItem& update = *change.mutable_update();
  update.set_id(id);
  for (int64_t i = 0; i < added_count; ++i) update.add_add_tags(fmt::format("added-{}", i));
  for (int64_t i = 0; i < removed_count; ++i) update.add_remove_tags(fmt::format("removed-{}", i));
  return change;
}

TEST(TagLimiterTest, RefusesALongListByItsName) {
  TagLimiter limiter;
  EXPECT_OK(limiter.CheckChange(MakeUpdate("a", kMaxTagCount, kMaxTagCount)));
  EXPECT_THAT(limiter.CheckChange(MakeUpdate("b", 0, kMaxTagCount + 1)),
              HasError(StatusCode::kInvalidArgument, "remove_tags has 10001 elements"));
}

TEST(TagLimiterTest, CountsTheTagsThatOneWriteAddsToEachItem) {
  TagLimiter limiter;
  EXPECT_OK(limiter.CheckChange(MakeUpdate("a", kMaxTagCount - 1)));
  EXPECT_THAT(limiter.CheckChange(MakeUpdate("a", 2)),
              HasError(StatusCode::kInvalidArgument, "at least 10001 tags"));
  EXPECT_OK(limiter.CheckChange(MakeUpdate("b", 2)));
  EXPECT_OK(limiter.CheckChange(MakeUpdate("a", 2, 1)));
}

TEST(TagLimiterTest, ClearedFieldOffsetsOnlyTheAdditionsOfThatField) {
  const auto check_replacements = [](const std::string& cleared_field) -> absl::Status {
    TagLimiter limiter;
    for (int64_t i = 0; i <= 2 * kMaxTagCount; ++i) {
      v1::Change change = MakeUpdate("a", 0);
      change.mutable_update()->add_clear_tag_fields(cleared_field);
      change.mutable_update()->add_add_tags(fmt::format("region={}", i));
      LOCKSTEP_RETURN_IF_ERROR(limiter.CheckChange(change));
    }
    return absl::OkStatus();
  };
  EXPECT_OK(check_replacements("region"));
  EXPECT_THAT(check_replacements("promotion"),
              HasError(StatusCode::kInvalidArgument, "at least 10001 tags"));
}

TEST(TagLimiterTest, ItemAtTheLimitTakesTagsOnlyInPlaceOfAllOthers) {
  const std::vector<uint64_t> ids = {ConvertId("SKU-1", v1::ID_TYPE_STRING).value_or(0)};
  TagLimiter limiter(ids);
  v1::Change addition = MakeUpdate("SKU-1", 1);
  EXPECT_FALSE(limiter.CheckChange(addition).ok());
  EXPECT_FALSE(limiter.CheckChange(MakeUpdate("SKU-1", 1, 1)).ok());
  EXPECT_OK(limiter.CheckChange(MakeUpdate("SKU-1", 0, 1)));
  addition.mutable_update()->add_clear_tag_fields("promotion");
  EXPECT_FALSE(limiter.CheckChange(addition).ok());
  addition.mutable_update()->set_clear_tags(true);
  EXPECT_OK(limiter.CheckChange(addition));
  EXPECT_OK(limiter.CheckChange(MakeUpdate("SKU-1", 1)));
}

}  // namespace
}  // namespace lockstep::change_log
