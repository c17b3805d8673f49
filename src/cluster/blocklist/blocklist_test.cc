#include "cluster/blocklist/blocklist.h"

#include <numeric>
#include <random>
#include <set>

#include "common/testing/assertions.h"

namespace lockstep::cluster {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::ElementsAreArray;

BlocklistPointer MakeList(const std::vector<uint64_t>& ids,
                          const std::vector<std::string>& string_ids) {
  internal::Takedown takedown;
  takedown.mutable_added_ids()->Add(ids.begin(), ids.end());
  takedown.mutable_added_string_ids()->Add(string_ids.begin(), string_ids.end());
  return Blocklist().ApplyTakedown(takedown, 1);
}

// The plain set operations by which the log folds takedowns.
struct ReferenceList {
  void ApplyTakedown(const internal::Takedown& takedown) {
    if (takedown.clears_list()) *this = {};
    ids.insert(takedown.added_ids().begin(), takedown.added_ids().end());
    string_ids.insert(takedown.added_string_ids().begin(), takedown.added_string_ids().end());
    for (const uint64_t id : takedown.removed_ids()) ids.erase(id);
    for (const std::string& text : takedown.removed_string_ids()) string_ids.erase(text);
  }

  bool BlocksId(uint64_t id) const {
    return ids.contains(id) || string_ids.contains(fmt::to_string(id)) ||
           string_ids.contains(fmt::to_string(static_cast<int64_t>(id)));
  }

  std::set<uint64_t> ids;
  std::set<std::string> string_ids;
};

TEST(BlocklistTest, RandomTakedownsGiveThePlainSetsAndLeaveEarlierListsUnchanged) {
  std::mt19937_64 random(1);
  // Half are above 2^63, and so have two decimal strings.
  const auto draw_id = [&] { return random() % 20 - 10; };
  const auto draw_string = [&] {
    const uint64_t id = draw_id();
    const std::array texts = {fmt::to_string(id), fmt::to_string(static_cast<int64_t>(id)),
                              fmt::format("sku-{}", id)};
    return texts[random() % texts.size()];
  };
  std::vector<BlocklistPointer> lists = {std::make_shared<Blocklist>()};
  std::vector<ReferenceList> references(1);
  for (uint64_t position = 1; position < 2000; ++position) {
    internal::Takedown takedown;
    takedown.set_clears_list(random() % 50 == 0);
    while (random() % 2 == 0) takedown.add_added_ids(draw_id());
    while (random() % 2 == 0) takedown.add_added_string_ids(draw_string());
    while (random() % 3 != 0) takedown.add_removed_ids(draw_id());
    while (random() % 3 != 0) takedown.add_removed_string_ids(draw_string());
    lists.push_back(lists.back()->ApplyTakedown(takedown, position));
    references.push_back(references.back());
    references.back().ApplyTakedown(takedown);
  }
  for (size_t position = 0; position < lists.size(); ++position) {
    const auto& [list, expected] = std::tie(*lists[position], references[position]);
    ASSERT_EQ(list.GetPosition(), position);
    ASSERT_THAT(list.ListEntries().ids(), ElementsAreArray(expected.ids));
    ASSERT_THAT(list.ListEntries().string_ids(), ElementsAreArray(expected.string_ids));
    ASSERT_EQ(list.CountEntries(), expected.ids.size() + expected.string_ids.size());
    for (int64_t number = -10; number < 10; ++number) {
      const auto id = static_cast<uint64_t>(number);
      ASSERT_EQ(list.BlocksId(id), expected.BlocksId(id)) << position << " " << id;
      const std::string text = fmt::to_string(number);
      const bool is_blocked =
          expected.string_ids.contains(text) || (number < 0 && expected.ids.contains(id));
      ASSERT_EQ(list.BlocksStringId(text), is_blocked) << position << " " << text;
      ASSERT_TRUE(list.MayBlockStringIds() || !is_blocked);
    }
  }
}

TEST(BlocklistTest, RemovalsAmongManyStringsKeepTheOthers) {
  std::vector<std::string> string_ids;
  internal::Takedown removal;
  for (size_t index = 0; index < 100'000; ++index) {
    string_ids.push_back(fmt::format("{}-{}", std::string(index % 40, 'x'), index + 1));
    if (index % 3 == 0) removal.add_removed_string_ids(string_ids.back());
  }
  const BlocklistPointer before = MakeList({}, string_ids);
  const BlocklistPointer after = before->ApplyTakedown(removal, 2);
  EXPECT_EQ(after->ListEntries().string_ids_size(), 66'666);
  for (size_t index = 0; index < string_ids.size(); ++index) {
    ASSERT_TRUE(before->BlocksStringId(string_ids[index]));
    ASSERT_EQ(after->BlocksStringId(string_ids[index]), index % 3 != 0);
  }
}

TEST(BlocklistTest, IntegerBlocksItsStringsAndStringBlocksItsInteger) {
  constexpr uint64_t kHalf = uint64_t{1} << 63;
  const BlocklistPointer list =
      MakeList({kHalf, UINT64_MAX - 2}, {"-1", "007", "18446744073709551614", "42"});
  EXPECT_EQ(list->GetIdSet()->GetSize(), 5);
  for (const uint64_t id : {uint64_t{42}, kHalf, UINT64_MAX - 2, UINT64_MAX - 1, UINT64_MAX}) {
    EXPECT_TRUE(list->BlocksId(id)) << id;
  }
  for (const char* text :
       {"9223372036854775808", "-9223372036854775808", "-3", "18446744073709551613", "-1", "007"}) {
    EXPECT_TRUE(list->BlocksStringId(text)) << text;
  }
  for (const char* text : {"18446744073709551615", "-2", "-03", "-0", "-", "", "7", "-3x", "--3",
                           "09223372036854775808", "-18446744073709551613", "+9223372036854775808",
                           "36893488147419103229"}) {
    EXPECT_FALSE(list->BlocksStringId(text)) << text;
  }
}

TEST(BlocklistTest, RemovalOfEitherFormUnblocksTheId) {
  const BlocklistPointer list =
      MakeList({UINT64_MAX - 1}, {"-1", "18446744073709551614", "18446744073709551615"});
  v1::UpdateBlocklistRequest request;
  request.add_removed_ids(UINT64_MAX);
  request.add_removed_string_ids("-2");
  const v1::ListBlocklistResponse entries =
      list->ApplyTakedown(list->MakeTakedown(request).value(), 2)->ListEntries();
  EXPECT_THAT(entries.ids(), testing::IsEmpty());
  EXPECT_THAT(entries.string_ids(), ElementsAre("18446744073709551614"));
}

TEST(BlocklistTest, ReplacementWithoutUnblockingMustKeepEveryId) {
  const BlocklistPointer list = MakeList({1, 2}, {"3", "a"});
  v1::UpdateBlocklistRequest request;
  request.set_replace_without_unblocking(true);
  request.add_added_ids(3);
  request.add_added_string_ids("1");
  EXPECT_THAT(list->MakeTakedown(request),
              HasError(StatusCode::kFailedPrecondition, "would unblock 2 of the 4"));
  request.add_added_ids(2);
  request.add_added_string_ids("a");
  EXPECT_EQ(list->ApplyTakedown(list->MakeTakedown(request).value(), 2)->CountEntries(), 4);
  request.add_removed_ids(1);
  EXPECT_THAT(list->MakeTakedown(request), HasError(StatusCode::kInvalidArgument, "excludes"));
}

TEST(BlocklistTest, RefusesAnInvalidStringAndAListAboveTheLimit) {
  v1::UpdateBlocklistRequest request;
  request.add_added_string_ids("");
  EXPECT_EQ(Blocklist().MakeTakedown(request).status().code(), StatusCode::kInvalidArgument);

  std::vector<uint64_t> ids(kMaxBlockedIdCount);
  std::iota(ids.begin(), ids.end(), 0);
  const BlocklistPointer list = MakeList(ids, {});
  request.Clear();
  request.add_added_ids(0);
  EXPECT_OK(list->MakeTakedown(request));
  request.add_added_ids(kMaxBlockedIdCount);
  EXPECT_THAT(list->MakeTakedown(request), HasError(StatusCode::kResourceExhausted, "1000001 ids"));
  request.add_removed_ids(1);
  EXPECT_OK(list->MakeTakedown(request));
}

}  // namespace
}  // namespace lockstep::cluster
