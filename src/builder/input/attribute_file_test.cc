#include "builder/input/attribute_file.h"

#include <gmock/gmock.h>

#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::builder {
namespace {

using index::ValueType;

absl::StatusOr<index::Attribute> ReadText(std::string_view text, std::optional<ValueType> type = {},
                                          const char* file_name = "values.txt") {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / file_name;
  LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(path, text));
  return ReadAttributeFile({"a", path, type});
}

TEST(AttributeFileTest, TextIsNumericOnlyIfThatMergesNoCodes) {
  for (const auto& [text, expected_type] : std::vector<std::pair<std::string, ValueType>>{
           {"\ufeff1\r\n\r\n-20\r\n", ValueType::kInt64},
           {"1\n19.99\nNaN\n1e-05", ValueType::kFloat64},
           {"1.0\n2.0\n", ValueType::kFloat64},
           {"1.0\n9007199254740993.0\n", ValueType::kInt64},
           {"1\n\"\"\n", ValueType::kInt64},
           {"49\n+49\n", ValueType::kString},
           {"7\n007\n", ValueType::kString},
           {"12E4\n120000\n", ValueType::kString},
           {"1\n123456789012345678901\n", ValueType::kString},
           {"19,99\n", ValueType::kString},
           {"\n\n", ValueType::kString}}) {
    const absl::StatusOr<index::Attribute> attribute = ReadText(text);
    ASSERT_OK(attribute);
    EXPECT_EQ(attribute->type, expected_type) << text;
  }
}

TEST(AttributeFileTest, ValueThatDoesNotFitTheTypeNamesItsRow) {
  EXPECT_THAT(ReadText("1\n1.5\n", ValueType::kInt64).status().ToString(),
              testing::HasSubstr("row 1: 1.5 is not a finite value of type int64"));
  EXPECT_THAT(ReadText("1\n70000\n", ValueType::kFloat16).status().ToString(),
              testing::HasSubstr("row 1: 70000"));
  EXPECT_THAT(ReadText("price\n1\n", ValueType::kFloat64).status().ToString(),
              testing::HasSubstr("row 0: \"price\" is not a number"));
}

TEST(AttributeFileTest, IntegerAboveTheRangeOfADoubleIsExactOrRefused) {
  const absl::StatusOr<index::Attribute> attribute =
      ReadText("-9007199254740993.0\n", ValueType::kInt64);
  ASSERT_OK(attribute);
  EXPECT_EQ(index::DecodeInteger(attribute->values.GetValue(0)), -9007199254740993);
  EXPECT_THAT(ReadText("1.5\n9007199254740993\n").status().ToString(),
              testing::HasSubstr("row 1: type float64 would round the integer 9007199254740993"));
  EXPECT_THAT(ReadText("1.23457E+18\n", ValueType::kInt64).status().ToString(),
              testing::HasSubstr("row 0: the float 1.23457e+18 may be a rounded integer"));
}

TEST(AttributeFileTest, OnlyACsvFileHasQuotedValuesAndColumns) {
  const std::string text = R"(" a, ""b""",)";
  EXPECT_EQ(ReadText(text, {}, "values.csv")->values.GetValue(0), R"( a, "b")");
  EXPECT_EQ(ReadText(text)->values.GetValue(0), text);
  EXPECT_THAT(ReadText("0,19.99\n", {}, "values.csv").status().ToString(),
              testing::HasSubstr("has several columns"));
}

}  // namespace
}  // namespace lockstep::builder
