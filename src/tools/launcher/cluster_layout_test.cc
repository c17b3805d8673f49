#include "tools/launcher/cluster_layout.h"

#include "common/testing/assertions.h"

namespace lockstep::launcher {
namespace {

using ::testing::Contains;
using ::testing::IsSupersetOf;
using ::testing::StartsWith;

std::vector<ProcessSpec> LayOutCluster(const ClusterOptions& options) {
  std::vector<ProcessSpec> specs = ListProcessSpecs(options);
  for (size_t index = 0; index < specs.size(); ++index) specs[index].first_port = 20000 + 3 * index;
  CompleteProcessSpecs(options, {}, {.core_count = 32, .memory_bytes = 192'000}, specs);
  return specs;
}

TEST(ClusterLayoutTest, DividesCoresAndMemoryAmongNodes) {
  EXPECT_THAT(LayOutCluster({.node_count = 6}).back().argv,
              IsSupersetOf({"--threads=6", "--index-memory-limit=25600", "--zone=zone-2"}));
  EXPECT_THAT(LayOutCluster({.node_count = 192}).back().argv,
              IsSupersetOf({"--threads=1", "--index-memory-limit=800"}));
}

TEST(ClusterLayoutTest, LimitsDefaultMinReplicasToReplicaCount) {
  const auto specs = LayOutCluster({.replica_count = 1, .etcd_member_count = 1});
  EXPECT_THAT(specs[1].argv, IsSupersetOf({"controller", "--replicas=1", "--min-replicas=1"}));
}

TEST(ClusterLayoutTest, ReplacesOwnFlagWithExtraFlag) {
  const auto argv = LayOutCluster({.node_flags = {"--threads=3"}}).back().argv;
  EXPECT_THAT(argv, Contains(StartsWith("--threads")).Times(1));
  EXPECT_THAT(argv, Contains("--threads=3"));
}

TEST(ClusterLayoutTest, RefusesInconsistentOptions) {
  const auto validate = [](ClusterOptions options) {
    options.store_uri = "/store";
    return ValidateClusterOptions(options);
  };
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  EXPECT_OK(validate({}));
  EXPECT_THAT(validate({.node_count = 2}), HasError(kInvalid, "--nodes 2"));
  EXPECT_THAT(validate({.min_replica_count = 4}), HasError(kInvalid, "--min-replicas 4"));
  EXPECT_THAT(validate({.security = {.certificate = "pem"}}), HasError(kInvalid, "--tls-key"));
}

}  // namespace
}  // namespace lockstep::launcher
