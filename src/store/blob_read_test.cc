#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "store/store.h"

namespace lockstep::store {
namespace {

TEST(ReadBlobIntoTest, VerifiesABlobOfSeveralRanges) {
  const TemporaryDirectory directory;
  const auto store = OpenStore(directory.GetPath()).value();
  ASSERT_OK(store->CreateIfAbsent());
  std::string bytes((40 << 20) + 1, 'a');
  for (size_t offset = 0; offset < bytes.size(); offset += 4099)
    bytes[offset] = static_cast<char>(offset);
  const internal::BlobReference blob = PutBlob(*store, bytes).value();
  std::string output(bytes.size(), 'b');
  const auto read_blob = [&] {
    return ReadBlobInto(*store, blob, std::as_writable_bytes(std::span(output)));
  };
  ASSERT_OK(read_blob());
  EXPECT_TRUE(output == bytes);

  bytes[20 << 20] ^= 1;
  for (const size_t size : {bytes.size(), bytes.size() - 1}) {
    ASSERT_OK(
        store->PutObject(GetBlobKey(blob.digest()), bytes.substr(0, size), PutMode::kReplace));
    EXPECT_TRUE(absl::IsDataLoss(read_blob()));
  }
}

}  // namespace
}  // namespace lockstep::store
