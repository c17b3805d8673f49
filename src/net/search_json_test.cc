#include "net/search_json.h"

#include <bit>
#include <cmath>
#include <random>

#include "common/testing/assertions.h"
#include "net/json.h"

namespace lockstep {
namespace {

constexpr std::string_view kRequest =
    R"({"vectors":[{"space":"aé\"","values":[0.1,-2,3,1e-3,-0.0,16777216]},{"space":"b"}],)"
    R"("k":300,"min_epoch":"2","timeout_ms":250,"allow_partial":true,"item_id":"0",)"
    R"("exclude_ids":["18446744073709551615",9007199254740993],"filter":{"any_of":["x","y"]}})";

template <typename Request = v1::SearchRequest>
void ExpectSameParse(std::string_view text) {
  Request expected;
  Request actual;
  const absl::Status expected_status = ParseJson(text, expected);
  const absl::Status status = ParseSearchJson(text, actual);
  if constexpr (std::is_same_v<Request, v1::SearchRequest>) {
    // MovesIdsAndBoundsToTheFieldThatHoldsThem covers these.
    if (status.ok() && (actual.has_string_item_id() || !actual.exclude_string_ids().empty()))
      return;
  }
  ASSERT_EQ(status, expected_status) << text;
  if (!expected_status.ok()) return;
  EXPECT_EQ(actual.SerializeAsString(), expected.SerializeAsString()) << text;
}

TEST(SearchJsonTest, ParsesLikeProtobuf) {
  ExpectSameParse(kRequest);
  ExpectSameParse<v1::BatchSearchRequest>(
      fmt::format(R"({{"requests":[{0},{{}},{0}]}})", kRequest));
  for (const std::string_view text :
       {"", "[]", "1", "null", "{} x", R"({"item_id":1,"item_id":2})", R"({"minEpoch":"1"})",
        R"({"minEpoch":1,"min_epoch":2})", R"({"MinEpoch":1})", R"({"unknown":1})"}) {
    ExpectSameParse(text);
  }
  ExpectSameParse(std::string_view("{}\0x", 4));
  ExpectSameParse(R"({"vectors":)" + std::string(100'000, '['));
}

TEST(SearchJsonTest, ParsesEveryKindOfValueInEveryFieldLikeProtobuf) {
  for (const char* const value : {"0",
                                  "-0",
                                  "-1",
                                  "1.0",
                                  "1.5",
                                  "1e2",
                                  "1e-50",
                                  "3.4028235e38",
                                  "1e39",
                                  "16777217",
                                  "-16777217",
                                  "4294967296",
                                  "18446744073709551616",
                                  R"("")",
                                  R"("7")",
                                  R"("007")",
                                  R"("-1")",
                                  R"("7 ")",
                                  R"("1e2")",
                                  R"("NaN")",
                                  R"("18446744073709551616")",
                                  "true",
                                  "null",
                                  "{}",
                                  "[]",
                                  "[1]",
                                  "[[1]]",
                                  "[{}]",
                                  "[null]",
                                  R"(["1"])"}) {
    for (const char* const field : {"vectors", "k", "min_epoch", "timeout_ms", "allow_partial",
                                    "exclude_ids", "item_id", "filter"}) {
      ExpectSameParse(fmt::format(R"({{"{}":{}}})", field, value));
      ExpectSameParse(fmt::format(R"({{"{}":[{}]}})", field, value));
    }
    ExpectSameParse(fmt::format(R"({{"vectors":[{{"values":[{}]}}]}})", value));
    ExpectSameParse(
        fmt::format(R"({{"filter":{{"ranges":[{{"min":{0},"integer_max":{0}}}]}}}})", value));
    ExpectSameParse(fmt::format(R"({{"filter":{{"all_of":[{}]}}}})", value));
  }
}

TEST(SearchJsonTest, MovesIdsAndBoundsToTheFieldThatHoldsThem) {
  v1::SearchRequest actual;
  v1::SearchRequest expected;
  ASSERT_OK(ParseSearchJson(
      R"({"item_id":"007","exclude_ids":[7,"8",-9,"a b"],"group_limit":null,)"
      R"("filter":{"ranges":[{"min":9007199254740993,"max":"-9007199254740993"}]}})",
      actual));
  ASSERT_OK(
      ParseJson(R"({"string_item_id":"007","exclude_ids":[7,8],"exclude_string_ids":["-9","a b"],)"
                R"("filter":{"ranges":[{"integer_min":"9007199254740993",)"
                R"("integer_max":"-9007199254740993"}]}})",
                expected));
  EXPECT_EQ(actual.DebugString(), expected.DebugString());
}

TEST(SearchJsonTest, ParsesEverySingleCharacterEditLikeProtobuf) {
  for (size_t position = 0; position < kRequest.size(); ++position) {
    for (const char* const replacement : {"", "0", "-", ".", "e", "\"", "\\", ",", "[", "}", " "}) {
      ExpectSameParse(std::string(kRequest).replace(position, 1, replacement));
    }
  }
}

TEST(SearchJsonTest, FormatsEveryFieldLikeProtobuf) {
  v1::BatchSearchResponse batch;
  EXPECT_EQ(FormatSearchJson(batch), FormatJson(batch));
  batch.add_responses();
  batch.add_responses()->add_scores(INFINITY);
  ASSERT_OK(ParseJson(
      R"({"ids":["18446744073709551615","0"],"scores":[0.83,-1e20],"epoch":"3","version":"<\"é\n",)"
      R"("version_epoch":"2","space":"\\","missing_shards":[1,5]})",
      *batch.add_responses()));
  ASSERT_OK(
      ParseJson(R"({"ids":["7"],"scores":[1],"id_type":"ID_TYPE_STRING","string_ids":["\"é"],)"
                R"("attributes":[{"attribute":"a","strings":["b",""],"integers":["-1"]},)"
                R"({"floats":[19.99],"doubles":[0.1],"missing_indexes":[0]}]})",
                *batch.add_responses()));
  v1::BatchSearchResponse parsed;
  ASSERT_OK(ParseJson(FormatSearchJson(batch), parsed));
  EXPECT_EQ(parsed.DebugString(), batch.DebugString());
  EXPECT_EQ(FormatSearchJson(v1::SearchResponse()),
            R"({"ids":[],"scores":[],"epoch":"0","version":"","version_epoch":"0","space":"",)"
            R"("missing_shards":[]})");
}

TEST(SearchJsonTest, PreservesTheBitsOfScores) {
  std::mt19937 random(1);
  v1::SearchResponse response;
  while (response.scores_size() < 20'000) {
    const auto score = std::bit_cast<float>(static_cast<uint32_t>(random()));
    if (std::isfinite(score)) response.add_scores(score);
  }
  v1::SearchResponse parsed;
  ASSERT_OK(ParseJson(FormatSearchJson(response), parsed));
  EXPECT_EQ(parsed.SerializeAsString(), response.SerializeAsString());
}

}  // namespace
}  // namespace lockstep
