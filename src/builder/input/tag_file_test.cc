#include "builder/input/tag_file.h"

#include <gmock/gmock.h>

#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::builder {
namespace {

using testing::ElementsAre;

absl::StatusOr<index::RowTags> ReadText(std::string_view text, std::optional<char> separator = {}) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "tags.txt";
  LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(path, text));
  return ReadTagFile(path, separator);
}

TEST(TagFileTest, UndeclaredSeparatorIsRefusedWithItsLine) {
  for (const auto& [text, advice] : std::vector<std::pair<std::string, std::string>>{
           {"\nshoes;country=de\nbags;country=fr\n", "';'"},
           {"shoes\nshoes; sale\nbags\nhats\nshoes\n", "';'"},
           {"\nshoes;country=de;size=42,5\n", "';'"},
           {"\nAction|Comedy\nDrama\n", "'|'"},
           {"shoes\nshoes\tcountry=de\n", "tab"}}) {
    const absl::Status status = ReadText(text).status();
    EXPECT_THAT(status, HasError(absl::StatusCode::kInvalidArgument, "tags.txt: row 1 (line 2)"));
    EXPECT_THAT(status.ToString(), testing::HasSubstr("--tag-separator " + advice));
  }
}

TEST(TagFileTest, DeclaredSeparatorIsTheOnlyOne) {
  EXPECT_THAT(ReadText("a,b; \"c;d\";\n", ';')->names, ElementsAre("a,b", "c;d"));
  EXPECT_THAT(ReadText("a\t\"b c\"\t\td\r\n", '\t')->names, ElementsAre("a", "b c", "d"));
  EXPECT_THAT(ReadText("shoes;country=de\n", ',')->names, ElementsAre("shoes;country=de"));
  EXPECT_THAT(ReadText("\"a,b\"\n", ',')->names, ElementsAre("a,b"));
}

TEST(TagFileTest, OrdinaryFileMayHaveOtherPunctuation) {
  for (const std::string_view text :
       {"", "\n\n", "shoes\nTom &amp; Jerry\nbags\n", "path=home|kitchen,sale\npath=home,new\n",
        "running shoes\nsize=42.5\n"}) {
    EXPECT_OK(ReadText(text)) << text;
  }
}

}  // namespace
}  // namespace lockstep::builder
