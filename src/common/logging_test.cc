#include "common/logging.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(EscapeControlCharactersTest, KeepsOrdinaryTextAndEscapesTheRest) {
  EXPECT_EQ(EscapeControlCharacters("é 商品 {} %s \"\\"), "é 商品 {} %s \"\\");
  EXPECT_EQ(EscapeControlCharacters("a\n\x1b[2J\u009b\u2028"), R"(a\u{a}\u{1b}[2J\u{9b}\u{2028})");
  EXPECT_EQ(EscapeControlCharacters("\xc3\n\x9b\xe2\x80"), R"(\xc3\u{a}\x9b\xe2\x80)");
}

}  // namespace
}  // namespace lockstep
