#include "common/text.h"

#include <gtest/gtest.h>
#include <utf8proc.h>

#include <array>
#include <cstdlib>
#include <memory>
#include <random>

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

TEST(TextTest, TagsKeepTheCodePointsThatSelectAGlyph) {
  for (const char* text : {"\u2764\ufe0f", "1\ufe0f\u20e3", "\U0001f469\u200d\U0001f4bb",
                           "\U0001f3f4\U000e0067\U000e0062\U000e007f", "\u0645\u06cc\u200c\u0631",
                           "\u845b\U000e0100", "\u0d28\u0d4d\u200d"}) {
    EXPECT_EQ(NormalizeText(std::string("\ufeff\u200f ") + text + "\u200b"), text);
  }
  EXPECT_EQ(NormalizeText("\u200dsa\u200cle\ufe0f"), "sale");
}

TEST(TextTest, CompositionEqualsThatOfUtf8proc) {
  const std::array parts = {"a",      "\u00e9", "\u0301", "\u0316",    "\u0327", "\u0344",
                            "\u0345", "\u0958", "\u0f73", "\u1100",    "\u1161", "\u11a8",
                            "\u1f82", "\u212b", "\uac01", "\U0001d160"};
  std::mt19937 random(1);
  for (int trial = 0; trial < 10'000; ++trial) {
    std::string text;
    for (int count = 0; count < trial % 20; ++count) text += parts[random() % parts.size()];
    const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> expected(
        utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), &std::free);
    ASSERT_EQ(NormalizeText(text), reinterpret_cast<const char*>(expected.get()));
  }
}

// In quadratic time this takes hours.
TEST(TextTest, OrdersAMillionCombiningMarks) {
  std::string above;
  std::string below;
  for (int count = 0; count < 500'000; ++count) {
    above += "\u0301";
    below += "\u0316";
  }
  EXPECT_TRUE(NormalizeText("q" + above + below) == "q" + below + above);
}

TEST(TextTest, NumbersKeepEveryDigitOfA64BitInteger) {
  EXPECT_EQ(ParseNumber("9007199254740993.00"), 9007199254740993.0L);
  EXPECT_EQ(ParseNumber("+18446744073709551615"), 18446744073709551615.0L);
  EXPECT_EQ(ParseNumber("-9.223372036854775807e18"), -9223372036854775807.0L);
  EXPECT_EQ(ParseNumber("0.1"), 0.1);
  for (const char* text : {"", "+-1", "0x10", "1,5", "1e999"})
    EXPECT_FALSE(ParseNumber(text)) << text;
}

TEST(TextTest, TrimmingRemovesOnlyOuterWhitespaceAndByteOrderMarks) {
  EXPECT_EQ(TrimText(" \u200ba\ufe0f\u200d "), "\u200ba\ufe0f\u200d");
  EXPECT_EQ(TrimText("\ufeff a\u200bb\u00a0c\u00a0\r"), "a\u200bb\u00a0c");
  EXPECT_EQ(TrimText(" \xFF "), "\xFF");
  EXPECT_EQ(TrimText("\ufeff"), "");
}

}  // namespace
}  // namespace lockstep
