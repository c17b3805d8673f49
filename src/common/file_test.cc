#include "common/file.h"

#include <fcntl.h>

#include <array>

#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep {
namespace {

class FileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.GetPath() / "parent" / "file";
};

TEST_F(FileTest, ReplacesContent) {
  ASSERT_OK(WriteFileAtomically(path_, "first"));
  ASSERT_OK(WriteFileAtomically(path_, "second"));
  EXPECT_EQ(*ReadFile(path_), "second");
}

TEST_F(FileTest, UncommittedFileLeavesNothing) {
  ASSERT_OK(AtomicFile::Create(path_)->AppendBytes("partial"));
  EXPECT_TRUE(std::filesystem::is_empty(path_.parent_path()));
}

TEST_F(FileTest, RemovesOnlyTemporaryFiles) {
  ASSERT_OK(WriteFileAtomically(path_, "committed"));
  const absl::StatusOr<AtomicFile> abandoned_file = AtomicFile::Create(path_);
  RemoveTemporaryFiles(path_.parent_path());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(path_.parent_path())), 1);
  EXPECT_EQ(*ReadFile(path_), "committed");
}

TEST_F(FileTest, CommitIfAbsentKeepsExistingContent) {
  ASSERT_OK(WriteFileAtomically(path_, "first"));
  absl::StatusOr<AtomicFile> file = AtomicFile::Create(path_);
  EXPECT_THAT(file->CommitIfAbsent(), HasError(absl::StatusCode::kAlreadyExists, path_.string()));
  EXPECT_EQ(*ReadFile(path_), "first");
}

TEST_F(FileTest, ErrorsNameThePath) {
  EXPECT_THAT(ReadFile(path_), HasError(absl::StatusCode::kNotFound, path_.string()));
  ASSERT_OK(WriteFileAtomically(path_, "abc"));
  std::array<std::byte, 4> output{};
  EXPECT_THAT(File::Open(path_, O_RDONLY)->ReadAt(0, output),
              HasError(absl::StatusCode::kDataLoss, path_.string() + " is truncated at byte 3"));
}

TEST_F(FileTest, DirectoryLockIsExclusiveUntilClosed) {
  {
    const absl::StatusOr<File> lock = LockDirectory(path_);
    ASSERT_OK(lock);
    EXPECT_THAT(LockDirectory(path_), HasError(absl::StatusCode::kAborted, "in use"));
  }
  EXPECT_OK(LockDirectory(path_));
}

}  // namespace
}  // namespace lockstep
