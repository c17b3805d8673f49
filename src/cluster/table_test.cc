#include "cluster/table.h"

#include "cluster/membership/table_file.h"
#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::cluster {
namespace {

internal::RoutingTable MakeTable(const char* cluster_id, uint64_t epoch, uint64_t number) {
  internal::RoutingTable table;
  table.set_cluster_id(cluster_id);
  table.set_epoch(epoch);
  table.set_number(number);
  return table;
}

TEST(TableTest, OrdersByEpochThenNumber) {
  EXPECT_TRUE(SupersedesTable(MakeTable("a", 1, 6), MakeTable("a", 1, 5)));
  EXPECT_FALSE(SupersedesTable(MakeTable("a", 1, 5), MakeTable("a", 1, 5)));
  EXPECT_FALSE(SupersedesTable(MakeTable("a", 1, 99), MakeTable("a", 2, 5)));
}

TEST(TableTest, AnotherClusterReplacesOnlyAnEmptyTable) {
  EXPECT_FALSE(SupersedesTable(MakeTable("b", 9, 99), MakeTable("a", 1, 5)));
  EXPECT_FALSE(SupersedesTable(MakeTable("b", 0, 9), MakeTable("a", 0, 5)));
  EXPECT_TRUE(SupersedesTable(MakeTable("b", 0, 1), {}));
  EXPECT_FALSE(SupersedesTable({}, MakeTable("a", 0, 5)));
}

TEST(TableTest, SavedTableRoundTripsAndDetectsCorruption) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(absl::IsNotFound(LoadSavedTable(directory.GetPath()).status()));
  ASSERT_OK(SaveTable(directory.GetPath(), MakeTable("a", 3, 7)));
  EXPECT_EQ(LoadSavedTable(directory.GetPath())->epoch(), 3U);

  const std::filesystem::path path = directory.GetPath() / "routing-table";
  std::string content = *ReadFile(path);
  content.back() ^= 1;
  for (const std::string& corrupt_content : {content, std::string()}) {
    ASSERT_OK(WriteFileAtomically(path, corrupt_content));
    EXPECT_THAT(LoadSavedTable(directory.GetPath()),
                HasError(absl::StatusCode::kDataLoss, "checksum"));
  }
}

}  // namespace
}  // namespace lockstep::cluster
