#include "node/replicas/search_timer.h"

#include "common/testing/assertions.h"
#include "node/testing/test_version.h"

namespace lockstep::node {
namespace {

class SearchTimerTest : public testing::Test {
 protected:
  void AddQuery(const std::vector<uint32_t>& shards = {0}) {
    AddSubQuery(replica_snapshot_, replica_snapshot_->versions[0], shards,
                version_.MakeQuery(sample_.query_count, {}), sample_);
  }

  const TestVersion version_{"a"};
  const std::shared_ptr<const ReplicaSnapshot> replica_snapshot_ = version_.MakeSnapshot({0});
  FaultInjector faults_;
  SearchSample sample_;
};

TEST_F(SearchTimerTest, AQueryWithoutShardsCostsNothing) {
  AddQuery({0});
  AddQuery({});
  EXPECT_EQ(TimeSearches({&sample_, 1}, faults_).value()[0].scanned_row_count, 100);
}

TEST_F(SearchTimerTest, PassesContinueWhileTheCostFalls) {
  constexpr size_t kQueryCount = 16;
  for (size_t i = 0; i < kQueryCount; ++i) AddQuery();
  // The slowdown ends early in the third pass, which would otherwise be the last.
  internal::FaultSettings settings;
  settings.set_cold_slowdown(100);
  settings.set_cold_query_count(2 * kQueryCount);
  ASSERT_OK(faults_.ApplySettings(settings, TimePoint()));
  ASSERT_OK(TimeSearches({&sample_, 1}, faults_).status());
  EXPECT_GE(replica_snapshot_->versions[0].replicas[0]->query_count, 4 * kQueryCount);
}

}  // namespace
}  // namespace lockstep::node
