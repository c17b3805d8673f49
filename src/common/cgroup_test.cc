#include "common/cgroup.h"

#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep {
namespace {

class CgroupTest : public ::testing::Test {
 protected:
  void WriteFiles(const std::map<std::string, std::string>& files) {
    for (const auto& [name, text] : files) ASSERT_OK(WriteFileAtomically(paths_.root / name, text));
  }

  TemporaryDirectory directory_;
  CgroupPaths paths_{directory_.GetPath(), directory_.GetPath() / "membership"};
};

TEST_F(CgroupTest, Version2TakesTheLowestLimitOfAllAncestors) {
  WriteFiles({{"membership", "0::/pod/app\n"},
              {"pod/cpu.max", "150000 100000\n"},
              {"pod/memory.max", "9000\n"},
              {"pod/app/cpu.max", "max 100000\n"},
              {"pod/app/memory.max", "max\n"},
              {"pod/app/memory.high", "7000\n"}});
  EXPECT_EQ(ReadCgroupCoreLimit(paths_), 1.5);
  EXPECT_EQ(ReadCgroupMemoryLimit(paths_), 7000);
}

TEST_F(CgroupTest, Version1HasOneHierarchyForEachController) {
  WriteFiles({{"membership", "5:cpuset:/other\n4:cpu,cpuacct:/app\n3:memory:/docker/hidden\n"},
              {"cpu/cpu.cfs_quota_us", "-1\n"},
              {"cpu/cpu.cfs_period_us", "100000\n"},
              {"cpu/other/cpu.cfs_quota_us", "100000\n"},
              {"cpu/other/cpu.cfs_period_us", "100000\n"},
              {"cpu/app/cpu.cfs_quota_us", "400000\n"},
              {"cpu/app/cpu.cfs_period_us", "100000\n"},
              {"memory/memory.limit_in_bytes", "5000\n"}});
  EXPECT_EQ(ReadCgroupCoreLimit(paths_), 4);
  EXPECT_EQ(ReadCgroupMemoryLimit(paths_), 5000);
}

TEST_F(CgroupTest, NoFileMeansNoLimit) {
  EXPECT_EQ(ReadCgroupCoreLimit(paths_), std::nullopt);
  EXPECT_EQ(ReadCgroupMemoryLimit(paths_), std::nullopt);
}

}  // namespace
}  // namespace lockstep
