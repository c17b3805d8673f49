#include "common/shared_values.h"

#include <atomic>
#include <thread>
#include <vector>

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

class SharedValuesTest : public testing::Test {
 protected:
  // A loaded value is the number of loads so far.
  std::shared_ptr<const int> GetValue(const std::string& key) {
    return values_.FindOrLoad(key, [&] { return std::make_shared<const int>(++load_count_); })
        .value();
  }

  SharedValues<int> values_;
  std::atomic<int> load_count_ = 0;
};

TEST_F(SharedValuesTest, LoadsAgainOnlyAfterTheLastUserReleasesTheValue) {
  std::shared_ptr<const int> value = GetValue("a");
  EXPECT_EQ(*GetValue("b"), 2);
  EXPECT_EQ(GetValue("a"), value);
  value.reset();
  EXPECT_EQ(*GetValue("a"), 3);
}

TEST_F(SharedValuesTest, DoesNotRememberAnError) {
  EXPECT_FALSE(values_.FindOrLoad("a", [] { return absl::UnavailableError("timeout"); }).ok());
  EXPECT_EQ(*GetValue("a"), 1);
}

TEST_F(SharedValuesTest, ConcurrentCallersLoadOnce) {
  std::vector<std::shared_ptr<const int>> results(8);
  {
    std::vector<std::jthread> threads;
    threads.reserve(results.size());
    for (auto& result : results) threads.emplace_back([&] { result = GetValue("a"); });
  }
  EXPECT_EQ(load_count_, 1);
  EXPECT_THAT(results, testing::Each(results.front()));
}

}  // namespace
}  // namespace lockstep
