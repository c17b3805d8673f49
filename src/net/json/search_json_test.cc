#include "net/json/search_json.h"

#include <bit>
#include <cmath>
#include <random>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "common/testing/assertions.h"
#include "net/json/json.h"

namespace lockstep {
namespace {

constexpr std::string_view kRequest =
    R"({"vectors":[{"space":"aé\"","values":[0.1,-2,3,1e-3,-0.0,16777216]},{"space":"b"}],)"
    R"("k":300,"min_epoch":"2","timeout_ms":250,"allow_partial":true,"item_id":"0",)"
    R"("exclude_ids":["18446744073709551615",9007199254740993],"filter":{"any_of":["x","y"]}})";

// Protobuf also accepts text that is not JSON, so a request that only it accepts is no failure.
template <typename Request = v1::SearchRequest>
bool ExpectSameParse(std::string_view text) {
  Request expected;
  Request actual;
  const absl::Status expected_status = ParseJson(text, expected);
  if (!ParseSearchJson(text, actual).ok()) return false;
  if constexpr (std::is_same_v<Request, v1::SearchRequest>) {
    // IdsAndBoundsDoNotDependOnTheSpellingOfOtherFields covers these.
    if (actual.has_string_item_id() || !actual.exclude_string_ids().empty()) return true;
  }
  if (expected_status.ok()) {
    EXPECT_EQ(actual.SerializeAsString(), expected.SerializeAsString()) << text;
  }
  return true;
}

TEST(SearchJsonTest, AcceptsEverySpellingOfProtobufsMapping) {
  EXPECT_TRUE(ExpectSameParse(kRequest));
  EXPECT_TRUE(ExpectSameParse<v1::BatchSearchRequest>(
      fmt::format(R"({{"requests":[{0},{{}},{0}]}})", kRequest)));
  for (
      const std::string_view text :
      {R"({"minEpoch":"1","k":"10","timeoutMs":4294967295})", R"({"k":1e2,"item_id":7.0})",
       R"({"k":-1,"allow_partial":"true","filter":null})", R"({"exclude_ids":5})",
       R"({"vectors":[{"values":[["0.5","NaN","-Infinity",16777217,1e-50]]}]})",
       R"({"filter":{"ranges":[{"min":"1.5","integer_max":"-3"},{"min":1,"integer_min":null}]}})"}) {
    v1::SearchRequest request;
    EXPECT_OK(ParseJson(text, request));
    EXPECT_TRUE(ExpectSameParse(text)) << text;
  }
}

std::vector<std::string> ListRequestsWithValue(std::string_view value) {
  std::vector<std::string> texts = {
      fmt::format(R"({{"vectors":[{{"values":[{}]}}]}})", value),
      fmt::format(R"({{"filter":{{"ranges":[{{"min":{0},"integer_max":{0}}}]}}}})", value),
      fmt::format(R"({{"filter":{{"all_of":[{}]}}}})", value)};
  for (const char* const field :
       {"vectors", "k", "min_epoch", "min_log_position", "max_staleness_ms", "timeout_ms",
        "allow_partial", "exclude_ids", "item_id", "filter"}) {
    texts.push_back(fmt::format(R"({{"{}":{}}})", field, value));
    texts.push_back(fmt::format(R"({{"{}":[{}]}})", field, value));
  }
  return texts;
}

// Follows protobuf, apart from the intended differences. `value` is the only value in `text`.
bool IsValidRequest(const std::string& text, const std::string& value) {
  // Protobuf skips a null in an array.
  if (text.find("[null]") != std::string::npos) return false;
  const auto is_valid_with = [&](const char* replacement) {
    v1::SearchRequest request;
    return ParseJson(absl::StrReplaceAll(text, {{value, replacement}}), request).ok();
  };
  const bool is_id = text.starts_with(R"({"item_id")") || text.starts_with(R"({"exclude_ids")");
  const bool is_string_id = is_id && (value.starts_with('"') || value.starts_with('-'));
  // A quoted number may have whitespace or an exponent.
  const bool is_number = value == R"("7 ")" || value == R"("1e2")";
  return is_valid_with(is_string_id || is_number ? R"("7")" : value.c_str());
}

TEST(SearchJsonTest, ParsesEveryKindOfValueInEveryFieldLikeProtobuf) {
  constexpr absl::string_view kValues =
      R"(0|-0|-1|1.0|1.5|1e2|1e-50|3.4028235e38|1e39|16777217|-16777217|4294967296|)"
      R"(18446744073709551616|""|"7"|"007"|"-1"|"7 "|"1e2"|"NaN"|"18446744073709551616"|true|null|)"
      R"({}|[]|[1]|[[1]]|[{}]|[null]|["1"])";
  for (const absl::string_view value : absl::StrSplit(kValues, '|')) {
    for (const std::string& text : ListRequestsWithValue(std::string(value))) {
      EXPECT_EQ(ExpectSameParse(text), IsValidRequest(text, std::string(value))) << text;
    }
  }
}

TEST(SearchJsonTest, ErrorNamesTheFieldAndTheCause) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"", "unexpected end of input"},
           {"[]", "expected type message, got an array"},
           {"null", "got null"},
           {"{} \xFF", "parse error at line 1, column 4"},
           {std::string("{}\0x", 4), "null character"},
           {R"({"vectors":)" + std::string(100'000, '['), "unexpected end of input"},
           {R"({"MinEpoch":1})", "unknown field \"MinEpoch\""},
           {R"({"minEpoch":1,"min_epoch":2})", "min_epoch: the field is repeated"},
           {R"({"item_id":"a","string_item_id":"b"})", "already set"},
           {R"({"filter":{"ranges":[{"min":1,"integer_min":1}]}})", "already set"},
           {R"({"k":1.5})", "k: expected type int32, got \"1.5\""},
           {R"({"k":2147483648})", "got 2147483648"},
           {R"({"k":[1]})", "got an array"},
           {R"({"k":true})", "got true"},
           {R"({"min_epoch":-1})", "expected type uint64"},
           {R"({"item_id":1.152921504606847e18})", "item_id: expected type uint64"},
           {R"({"exclude_ids":[18446744073709551616]})", "exclude_ids: expected type uint64"},
           {R"({"vectors":[{"values":[1e39]}]})", "vectors: values: expected type float"},
           {R"({"vectors":[{"values":[null]}]})", "got null"},
           {R"({"filter":{"none_of":[7]}})", "filter: none_of: expected type string, got 7"}}) {
    v1::SearchRequest request;
    EXPECT_THAT(ParseSearchJson(text, request),
                HasError(absl::StatusCode::kInvalidArgument, cause));
  }
}

TEST(SearchJsonTest, IdsAndBoundsDoNotDependOnTheSpellingOfOtherFields) {
  v1::SearchRequest expected;
  ASSERT_OK(ParseJson(
      R"({"k":10,"string_item_id":"007","exclude_ids":[7,8,9007199254740993],)"
      R"("exclude_string_ids":["-9","a b"],"filter":{"ranges":[{"integer_min":"9007199254740993",)"
      R"("integer_max":"-9007199254740993"},{"integer_min":"9007199254740993"}]}})",
      expected));
  for (const char* const k : {"10", R"("10")", "10.0", "1e1"}) {
    v1::SearchRequest actual;
    ASSERT_OK(ParseSearchJson(
        std::string(R"({"k":)") + k +
            R"(,"item_id":"007","exclude_ids":[7,"8",-9,"a b",9007199254740993.0],"group_limit":null,)"
            R"("filter":{"ranges":[{"min":9007199254740993,"max":"-9007199254740993"},)"
            R"({"min":9007199254740992.5}]}})",
        actual));
    EXPECT_EQ(actual.DebugString(), expected.DebugString()) << k;
  }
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
            R"("missing_shards":[],"log_position":"0","staleness_ms":0})");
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
