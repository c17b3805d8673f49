#include "net/parsed_size.h"

#include "common/testing/assertions.h"
#include "lockstep/v1/search.pb.h"
#include "net/json/json.h"

namespace lockstep {
namespace {

using absl::StatusCode;

std::string RepeatText(std::string_view text, size_t count) {
  std::string repeated;
  for (size_t index = 0; index < count; ++index) repeated += text;
  return repeated;
}

absl::StatusOr<size_t> EstimateBatch(std::string_view bytes, size_t max_bytes = SIZE_MAX) {
  return EstimateParsedBytes(*v1::BatchSearchRequest::descriptor(), bytes, max_bytes);
}

TEST(ParsedSizeTest, EstimateFollowsTheMemoryOfEveryKindOfField) {
  std::vector<v1::BatchSearchRequest> batches(4);
  for (int index = 0; index < 10'000; ++index) {
    batches[0].add_requests();
    if (index == 0) {
      for (v1::BatchSearchRequest& batch : batches) batch.add_requests()->add_vectors();
    }
    batches[1].mutable_requests(0)->add_exclude_ids(1);
    batches[2].mutable_requests(0)->mutable_filter()->add_any_of("");
    batches[3].mutable_requests(0)->mutable_vectors(0)->add_values(1);
  }
  std::vector<std::string> encodings = {RepeatText(std::string("\x7a\x00", 2), 10'000),
                                        RepeatText("\x08\x01", 10'000)};
  for (const auto& batch : batches) encodings.push_back(batch.SerializeAsString());
  for (const std::string& bytes : encodings) {
    v1::BatchSearchRequest parsed;
    ASSERT_TRUE(parsed.ParseFromString(bytes));
    const size_t estimate = EstimateBatch(bytes).value();
    EXPECT_GT(estimate, parsed.SpaceUsedLong() / 2);
    EXPECT_LT(estimate, parsed.SpaceUsedLong() * 4);
    EXPECT_THAT(EstimateBatch(bytes, estimate - 1), HasError(StatusCode::kResourceExhausted, ""));
  }
}

TEST(ParsedSizeTest, RefusesMalformedWireFormat) {
  for (const std::string_view bytes : {"\xff\xff", "\x0a\x05x", "\x7b\x7c", "\x0a\x01\x0a"}) {
    EXPECT_THAT(EstimateBatch(bytes), HasError(StatusCode::kInvalidArgument, "not a valid"));
  }
}

TEST(ParsedSizeTest, CountsJsonNestingOutsideStringsOnly) {
  const std::string brackets(33, '[');
  EXPECT_OK(EstimateParsedJsonBytes(brackets.substr(1), SIZE_MAX));
  EXPECT_OK(EstimateParsedJsonBytes(R"({"a": "\")" + brackets + "\"}", SIZE_MAX));
  EXPECT_OK(EstimateParsedJsonBytes(RepeatText("[],", 100), SIZE_MAX));
  for (const char* prefix : {"", "]]]]", R"({"a\\":)", R"({'"':)"}) {
    v1::SearchRequest request;
    EXPECT_THAT(ParseJson(prefix + brackets, request),
                HasError(StatusCode::kInvalidArgument, "nested over 32"));
  }
  EXPECT_THAT(EstimateParsedJsonBytes(RepeatText("{},", 1000), 100'000),
              HasError(StatusCode::kResourceExhausted, "100000 bytes"));
}

TEST(ParsedSizeTest, RefusesJsonListsAndGapsThatNoRequestHas) {
  EXPECT_OK(
      EstimateParsedJsonBytes(RepeatText("[" + RepeatText("1,\n", 100'000) + "1],", 20), SIZE_MAX));
  EXPECT_THAT(EstimateParsedJsonBytes("[" + RepeatText("1,", 2'000'000), SIZE_MAX),
              HasError(StatusCode::kInvalidArgument, "entries in a list"));
  EXPECT_THAT(EstimateParsedJsonBytes(RepeatText("\n\n\n[]", 400'000), SIZE_MAX),
              HasError(StatusCode::kInvalidArgument, "bytes of whitespace"));
}

}  // namespace
}  // namespace lockstep
