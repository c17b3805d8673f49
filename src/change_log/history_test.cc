#include "change_log/history.h"

#include <gtest/gtest.h>

namespace lockstep::change_log {
namespace {

internal::LogPoint MakePoint(uint64_t position, uint64_t term) {
  internal::LogPoint point;
  point.set_position(position);
  point.set_term(term);
  return point;
}

TEST(HistoryTest, ExcludesThePointsOfAForkAndNotThoseOfAContinuation) {
  internal::LogHistory history;
  *history.add_term_starts() = MakePoint(1, 71);
  *history.add_term_starts() = MakePoint(5, 72);
  *history.mutable_end() = MakePoint(8, 72);
  EXPECT_FALSE(ExcludesPoint(history, {}));
  EXPECT_FALSE(ExcludesPoint(history, MakePoint(4, 71)));
  EXPECT_FALSE(ExcludesPoint(history, MakePoint(9, 72)));
  EXPECT_FALSE(ExcludesPoint(history, MakePoint(9, 73)));
  EXPECT_TRUE(ExcludesPoint(history, MakePoint(5, 71)));
  EXPECT_TRUE(ExcludesPoint(history, MakePoint(9, 71)));
  EXPECT_TRUE(ExcludesPoint(history, MakePoint(8, 73)));
}

}  // namespace
}  // namespace lockstep::change_log
