#include "change_log/writer/tag_limit.h"

#include "change_log/change_values.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;
using index::kMaxTagCount;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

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

// Returns the indexes of the changes that are refused in one write.
std::vector<size_t> ListRefusedChanges(const std::vector<v1::Change>& changes) {
  TagLimiter limiter;
  for (const v1::Change& change : changes) limiter.CountAdditions(change);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < changes.size(); ++index) {
    const absl::Status status = limiter.CheckChange(changes[index]);
    if (status.ok()) continue;
    EXPECT_THAT(status, HasError(StatusCode::kInvalidArgument, "at least 10001 tags"));
    indexes.push_back(index);
  }
  return indexes;
}

v1::Change MakeReplacement(const std::string& added_tag, const std::string& removed_tag) {
  v1::Change change = MakeUpdate("a", 0);
  change.mutable_update()->add_add_tags(added_tag);
  change.mutable_update()->add_remove_tags(removed_tag);
  return change;
}

TEST(TagLimiterTest, CountsTheDistinctTagsThatOneWriteAddsToEachItem) {
  EXPECT_THAT(ListRefusedChanges({MakeUpdate("a", kMaxTagCount), MakeReplacement("new", "absent"),
                                  MakeUpdate("b", 2), MakeUpdate("a", 2),
                                  MakeReplacement("new", "added-0"), MakeUpdate("a", 2)}),
              ElementsAre(1, 5));
}

TEST(TagLimiterTest, RepeatedTagsCountOnce) {
  EXPECT_THAT(ListRefusedChanges(std::vector(600, MakeUpdate("a", 20))), IsEmpty());
}

TEST(TagLimiterTest, ClearedFieldOffsetsOnlyTheAdditionsOfThatField) {
  const auto check_replacements = [](const std::string& cleared_field) {
    std::vector<v1::Change> changes;
    for (int64_t i = 0; i <= kMaxTagCount; ++i) {
      v1::UpdateItem& update = *changes.emplace_back(MakeUpdate("a", 0)).mutable_update();
      update.add_clear_tag_fields(cleared_field);
      update.add_add_tags(fmt::format("region={}", i));
    }
    return ListRefusedChanges(changes);
  };
  EXPECT_THAT(check_replacements("region"), IsEmpty());
  EXPECT_THAT(check_replacements("promotion"), ElementsAre(kMaxTagCount));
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
