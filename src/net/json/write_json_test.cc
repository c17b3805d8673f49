#include "net/json/write_json.h"

#include <google/protobuf/text_format.h>
#include <google/protobuf/util/message_differencer.h>

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(WriteJsonTest, ReadsBareValuesAndIdsOfEveryType) {
  v1::WriteRequest request;
  const auto unreadable_changes = ParseWriteJson(
      R"({"changes": [
        {"put": {"id": "SKU-1", "vectors": [{"space": "a", "values": [0.5, 2], "tags": ["t=1"]}],
                 "attributes": {"price": 9.5, "stock": -9223372036854775808, "brand": "12",
                                "serial": 9007199254740993, "mass": 9223372036854775808},
                 "tags": ["shoes"]}},
        {"update": {"id": 18446744073709551615, "attributes": {}, "clearAttributes": ["brand"]}},
        {"add_vector": {"id": -3, "vector": {"space": "b"}, "if_unchanged_since": "0"}},
        {"delete": {"id": "007"}, "put": null}],
        "probes": [{"space": "a", "values": [1]}], "producer_id": "p", "sequence": "41"})",
      request);
  ASSERT_OK(unreadable_changes);
  EXPECT_THAT(*unreadable_changes, testing::IsEmpty());
  v1::WriteRequest expected;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"(changes { put { id: "SKU-1" vectors { space: "a" values: [0.5, 2] tags: "t=1" }
                         tags: "shoes"
                         attributes { key: "price" value { float_value: 9.5 } }
                         attributes { key: "stock" value { integer_value: -9223372036854775808 } }
                         attributes { key: "brand" value { string_value: "12" } }
                         attributes { key: "serial" value { integer_value: 9007199254740993 } }
                         attributes { key: "mass" value { string_value: "9223372036854775808" } } } }
         changes { update { id: "18446744073709551615" clear_attributes: "brand" }
                   has_integer_id: true }
         changes { add_vector { id: "-3" vector { space: "b" } if_unchanged_since: 0 } }
         changes { delete { id: "007" } }
         probes { space: "a" values: 1 } producer_id: "p" sequence: 41)",
      &expected));
  EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(request, expected))
      << request.DebugString();
}

TEST(WriteJsonTest, BooleanIsAnIntegerAndNullIsAbsent) {
  v1::WriteRequest request;
  const auto result = ParseWriteJson(
      R"({"changes": [{"put": {"attributes": {"a": null, "b": true, "d": false}}}]})", request);
  ASSERT_OK(result);
  EXPECT_TRUE(result->empty());
  const auto& attributes = request.changes(0).put().attributes();
  ASSERT_EQ(attributes.size(), 2);
  EXPECT_EQ(attributes.at("b").ShortDebugString(), "integer_value: 1");
  EXPECT_EQ(attributes.at("d").ShortDebugString(), "integer_value: 0");
}

TEST(WriteJsonTest, ChangeThatDoesNotFitTheSchemaIsEmptyAndLeavesTheOthers) {
  for (const auto& [change, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"({"upsert": {"id": 1, "tags": [{"changes": []}]}})", R"(unknown field "upsert")"},
           {R"({"delete": {"id": 1}, "put": {"id": 1}})", "another field has already set"},
           {R"({"delete": {"id": 1.5}})", "delete: id: expected type string"},
           {R"({"delete": {"id": 18446744073709551616}})", "delete: id: expected type string"},
           {R"({"put": {"vectors": [{"values": [1e39, 1]}]}})", "values: expected type float"},
           {R"({"update": {"attributes": {"a": [1]}}})",
            R"("a": expected a string or a number, got an array)"},
           {R"({"update": {"attributes": {"a": {"float_value": 1}}}})", "got an object"},
           {R"({"update": {"attributes": {"a": 1, "a": 2}}})", "the attribute is repeated"},
           {R"({"update": {"attributes": [{"key": "a"}]}})", "got an array"},
           {R"({"update": {"attributes": 5}})", "attributes: expected type message"}}) {
    const std::string changes = fmt::format(
        R"("changes": [{{"delete": {{"id": 7}}}}, {}, {{"delete": {{"id": 8}}}}])", change);
    v1::WriteRequest request;
    const auto result = ParseWriteJson("{" + changes + R"(, "sequence": 2})", request);
    ASSERT_OK(result) << change;
    EXPECT_THAT(*result, ElementsAre(Pair(1, HasSubstr(cause))));
    ASSERT_EQ(request.changes_size(), 3);
    EXPECT_EQ(request.changes(1).operation_case(), v1::Change::OPERATION_NOT_SET);
    EXPECT_EQ(request.changes(2).delete_().id(), "8");
    EXPECT_EQ(request.sequence(), 2);

    request.Clear();
    EXPECT_THAT(ParseWriteJson("{" + changes + R"(, "all_or_nothing": true})", request),
                HasError(absl::StatusCode::kInvalidArgument, "change 1: "));
  }
}

TEST(WriteJsonTest, ErrorOutsideAChangeFailsTheRequest) {
  for (const char* text : {"", "[]", "5", R"({"changes": [5]})", R"({"change": []})",
                           R"({"changes": [{"delete": {"id": 1}]})", R"({"sequence": -1})",
                           R"({"sequence": "x"})", R"({"changes": [], "changes": []})",
                           R"({"probes": [{"values": [true]}]})", R"({"changes": [{"x": 1,}]})"}) {
    v1::WriteRequest request;
    EXPECT_THAT(ParseWriteJson(text, request),
                HasError(absl::StatusCode::kInvalidArgument, "invalid JSON for WriteRequest"))
        << text;
  }
}

TEST(WriteJsonTest, ResponseHasTheCausesOfUnreadableChanges) {
  v1::WriteResponse response;
  response.set_log_position(815);
  for (const uint32_t index : {0, 4}) {
    v1::ChangeError& error = *response.add_errors();
    error.set_index(index);
    error.set_message("invalid");
  }
  EXPECT_EQ(FormatWriteJson(response, {{4, "cause"}}),
            R"({"log_position":"815","last_sequence":"0","errors":[)"
            R"({"index":0,"message":"invalid","kind":"CHANGE_ERROR_KIND_INVALID"},)"
            R"({"index":4,"message":"cause","kind":"CHANGE_ERROR_KIND_INVALID"}],)"
            R"("skipped":false,"producer_state":""})");
}

}  // namespace
}  // namespace lockstep
