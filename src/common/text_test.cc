#include "common/text.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(TextTest, TagsThatLookTheSameHaveOneForm) {
  for (const char* text :
       {"café au lait", " café au lait\t\r", "\ufeffcafé au lait", "café\u00a0au lait\u3000",
        "cafe\u0301 au lait", "\u200e café au la\u00adit\u200b", "café au lait \u2060"}) {
    EXPECT_EQ(NormalizeText(text), "café au lait") << QuoteText(text);
  }
  EXPECT_EQ(NormalizeText("Café ²"), "Café ²");
  EXPECT_EQ(NormalizeText(" \u200b"), "");
  EXPECT_EQ(NormalizeText("caf\xE9"), "caf\xE9");
}

TEST(TextTest, TrimmingKeepsTheInside) {
  EXPECT_EQ(TrimText("\ufeff a\u200bb\u00a0c\u00a0\r"), "a\u200bb\u00a0c");
  EXPECT_EQ(TrimText(" \xFF "), "\xFF");
  EXPECT_EQ(TrimText("\ufeff"), "");
}

}  // namespace
}  // namespace lockstep
