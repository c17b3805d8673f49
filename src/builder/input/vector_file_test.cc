// Malformed files. tests/test_build.py covers the files that NumPy writes.

#include "builder/input/vector_file.h"

#include <array>

#include "builder/input/npy.h"
#include "common/byte_view.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::builder {
namespace {

using absl::StatusCode;

class VectorFileTest : public ::testing::Test {
 protected:
  absl::StatusOr<std::vector<float>> ReadBytesAs(const char* name, std::string_view bytes) {
    LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(directory_.GetPath() / name, bytes));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto file, OpenVectorFile(directory_.GetPath() / name));
    return file->ReadAllRows();
  }

  TemporaryDirectory directory_;
};

auto IsInvalid(const char* text) { return HasError(StatusCode::kInvalidArgument, text); }

TEST_F(VectorFileTest, OneDimensionalArrayIsOneRow) {
  const std::string header = FormatNpyHeader("|i1", std::array<uint64_t, 1>{2});
  EXPECT_THAT(ReadBytesAs("a.NPY", header + "\x01\xff").value(), ::testing::ElementsAre(1, -1));
}

TEST_F(VectorFileTest, RefusesSizesThatContradictTheHeader) {
  const std::array<uint64_t, 2> overflowing_shape = {uint64_t{1} << 62, 4};
  EXPECT_THAT(ReadBytesAs("a.npy", FormatNpyHeader("<f4", overflowing_shape)),
              IsInvalid("a.npy is truncated at row 0"));
  EXPECT_THAT(ReadBytesAs("a.fbin", ViewBytes(std::array{2, 2, 0, 0, 0})),
              IsInvalid("a.fbin is truncated at row 1"));
  EXPECT_THAT(ReadBytesAs("a.fbin", ViewBytes(std::array{1, 1, 0, 0})), IsInvalid("4 bytes after"));
  EXPECT_THAT(ReadBytesAs("a.fvecs", ViewBytes(std::array{2, 0, 0, 2, 0})),
              IsInvalid("a.fvecs is truncated at row 1"));
  EXPECT_THAT(ReadBytesAs("a.npy", ""), HasError(StatusCode::kDataLoss, "a.npy is truncated"));
}

TEST_F(VectorFileTest, RefusesFvecsRowsOfAnotherDimension) {
  EXPECT_THAT(ReadBytesAs("a.fvecs", ViewBytes(std::array{1, 0, 1, 0, 3, 0})),
              IsInvalid("row 2: the dimension is 3, but row 0 has 1"));
}

TEST_F(VectorFileTest, RefusesOtherFormats) {
  EXPECT_THAT(ReadBytesAs("a.npy", "version https://git-lfs"), IsInvalid("not a .npy file"));
  EXPECT_THAT(ReadBytesAs("a.npy", "7\n8\n"), IsInvalid("not a .npy file"));
  EXPECT_THAT(ReadBytesAs("a.csv", "1,2"), IsInvalid("expected .npy, .fvecs"));
  EXPECT_THAT(ReadBytesAs("a.npy", FormatNpyHeader("|O", std::array<uint64_t, 1>{1})),
              IsInvalid("dtype \"|O\""));
}

}  // namespace
}  // namespace lockstep::builder
