#include "builder/input/attribute_file.h"

#include <gmock/gmock.h>

#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::builder {
namespace {

using index::ValueType;

absl::StatusOr<index::Attribute> ReadText(std::string_view text,
                                          std::optional<ValueType> type = {}) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "values.txt";
  LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(path, text));
  return ReadAttributeFile({"a", path, type});
}

TEST(AttributeFileTest, TextIsNumericOnlyIfThatMergesNoCodes) {
  for (const auto& [text, expected_type] : std::vector<std::pair<std::string, ValueType>>{
           {"\ufeff1\r\n\r\n-20\r\n", ValueType::kInt64},
           {"1\n19.99\nNaN\n1e-05", ValueType::kFloat64},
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

}  // namespace
}  // namespace lockstep::builder
