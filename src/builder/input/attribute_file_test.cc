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
           {"38\n40\n42\nM\nXL\n", ValueType::kString},
           {"01234\n12345\nn/a\n", ValueType::kString},
           {"1.2.3\n1.10.0\n2\n", ValueType::kString},
           {"2027-01-08\n08.01.2027\n", ValueType::kString},
           {"acme\nn/a\nacme\n3\n", ValueType::kString},
           {"DE\nNA\n", ValueType::kString},
           {"\n\n", ValueType::kString}}) {
    const absl::StatusOr<index::Attribute> attribute = ReadText(text);
    ASSERT_OK(attribute);
    EXPECT_EQ(attribute->type, expected_type) << text;
  }
}

TEST(AttributeFileTest, NumericTextWithAnIrregularLineNeedsADeclaredType) {
  for (const std::string line : {"n/a", "NULL", "unknown", "1,250.0", "1.250,00", "1 250", "19,99",
                                 "$5", "5 €", "12%", "(3.5)", "+5", "1e3"}) {
    const std::string text = "9.5\n\n" + line + "\n12\n";
    const absl::Status status = ReadText(text).status();
    EXPECT_THAT(status, HasError(absl::StatusCode::kInvalidArgument, "values.txt: row 2 (line 3)"));
    EXPECT_THAT(status.ToString(), testing::HasSubstr("--attribute a:string=FILE")) << line;
    EXPECT_EQ(ReadText(text, ValueType::kString)->values.GetValue(2), line);
  }
  for (const std::string_view text : {"19,99\n5,00\n", "n/a\nn/a\nNULL\n7\n"})
    EXPECT_THAT(ReadText(text), HasError(absl::StatusCode::kInvalidArgument, "(line 1)"));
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
