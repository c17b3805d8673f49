#include "common/digest.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(DigestTest, MatchesTheSha256TestVector) {
  EXPECT_EQ(ComputeDigest("abc"),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(DigestTest, RecognizesOnlyLowercaseHexadecimal) {
  EXPECT_TRUE(IsDigest(ComputeDigest("")));
  EXPECT_FALSE(IsDigest(std::string(63, 'a')));
  EXPECT_FALSE(IsDigest("../" + std::string(61, 'a')));
}

}  // namespace
}  // namespace lockstep
