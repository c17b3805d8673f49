// Which alias answers a request.

#include "common/testing/assertions.h"
#include "router/core/reporting/report_builder.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;

// `default` has v1 in space a. Each other version has the name of its space.
class AliasChoiceTest : public testing::Test {
 protected:
  AliasChoiceTest() {
    internal::RoutingTable& table = cluster_.table;
    *table.add_previous_versions() = MakeVersion("b1", "beta");
    *table.add_previous_versions() = MakeVersion("g1", "gamma");
    *table.add_active_versions() = MakeVersion("b2", "beta");
    *table.add_active_versions() = MakeVersion("g2", "gamma");
    *table.add_staged_versions() = MakeVersion("d1", "delta");
    cluster_.PublishTable();
  }

  internal::VersionEntry MakeVersion(const std::string& name, const std::string& alias) {
    internal::VersionEntry version = cluster_.AddVersion(name, name);
    version.set_alias(alias);
    cluster_.table.set_epoch(cluster_.table.epoch() + 1);
    version.set_activation_epoch(cluster_.table.epoch());
    return version;
  }

  // Returns the name of the version that answers.
  absl::StatusOr<std::string> RunSearch(const std::vector<std::string>& spaces,
                                        const std::string& alias = "",
                                        const std::string& version = "") {
    v1::SearchRequest request = MakeRequest(1, spaces.front());
    for (const std::string& space : std::span(spaces).subspan(1))
      *request.add_vectors() = MakeRequest(1, space).vectors(0);
    request.set_alias(alias);
    request.set_version(version);
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::SearchResponse response, cluster_.RunSearch(request));
    return response.version();
  }

  FakeCluster cluster_;
};

TEST_F(AliasChoiceTest, SpaceSelectsTheAlias) {
  EXPECT_EQ(RunSearch({"a"}).value(), "v1");
  EXPECT_EQ(RunSearch({"b1"}).value(), "b1");
  EXPECT_EQ(RunSearch({"b1", "b2", "d1", "unknown"}).value(), "b2");
  EXPECT_THAT(RunSearch({"d1"}), HasError(StatusCode::kUnavailable, "not active yet"));
}

TEST_F(AliasChoiceTest, AliasDecidesAmongSeveralSpaces) {
  EXPECT_EQ(RunSearch({"b2", "a"}).value(), "v1");
  EXPECT_EQ(RunSearch({"a", "b2", "g1"}, "gamma").value(), "g1");
  EXPECT_THAT(RunSearch({"b2", "g1"}), HasError(StatusCode::kInvalidArgument, "set alias"));
}

TEST_F(AliasChoiceTest, NamedAliasIsNeverReplacedByAnother) {
  EXPECT_THAT(RunSearch({"a"}, "beta"), HasError(StatusCode::kFailedPrecondition, "alias \"beta"));
  EXPECT_THAT(RunSearch({"b2"}, "default"), HasError(StatusCode::kFailedPrecondition, "b2"));
  EXPECT_THAT(RunSearch({"a"}, "typo"), HasError(StatusCode::kFailedPrecondition, "no active"));
  EXPECT_THAT(RunSearch({"b2"}, "gamma", "b2"),
              HasError(StatusCode::kFailedPrecondition, "belongs to alias"));
}

TEST_F(AliasChoiceTest, UseOfOnePreviousVersionLeavesTheOtherIdle) {
  const TimePoint start;
  ReportBuilder builder(1, start);
  builder.BuildReport(cluster_.table, {}, start);
  ASSERT_OK(RunSearch({"g1"}));
  builder.AddStatistics(cluster_.engine.TakeStatistics(), start + 20s);
  const internal::RouterReport report = builder.BuildReport(cluster_.table, {}, start + 21s);
  EXPECT_EQ(report.previous_versions(0).idle_seconds(), 21);
  EXPECT_EQ(report.previous_versions(1).idle_seconds(), 1);
}

}  // namespace
}  // namespace lockstep::router
