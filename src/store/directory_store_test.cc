#include <sys/inotify.h>
#include <unistd.h>

#include <array>

#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::store {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

std::string ReadRange(Store& store, const std::string& key, ByteRange range) {
  std::string bytes;
  EXPECT_OK(store.ReadObject(key, range, [&](std::string_view chunk) {
    EXPECT_LE(chunk.size(), kMaxChunkBytes);
    bytes.append(chunk);
    return absl::OkStatus();
  }));
  return bytes;
}

// Returns the names in the inotify events of `directory` during `action`; its own name is empty.
std::vector<std::string> RecordEvents(const std::filesystem::path& directory, uint32_t event_mask,
                                      const std::function<void()>& action) {
  const int descriptor = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  EXPECT_GE(inotify_add_watch(descriptor, directory.c_str(), event_mask), 0);
  action();
  alignas(inotify_event) std::array<char, 4096> buffer{};
  const ssize_t size_bytes = read(descriptor, buffer.data(), buffer.size());
  close(descriptor);
  std::vector<std::string> names;
  for (size_t offset = 0; std::cmp_less(offset, size_bytes);) {
    const auto* event = reinterpret_cast<const inotify_event*>(&buffer[offset]);
    names.emplace_back(event->len > 0 ? event->name : "");
    offset += sizeof(inotify_event) + event->len;
  }
  return names;
}

// That is what makes an NFS client drop its cache of absent names.
TEST(DirectoryStoreTest, OpensTheDirectoryBeforeItReportsAMissingObject) {
  const TestStore store;
  ASSERT_OK(store->PutObject("log/1", "", PutMode::kIfAbsent));
  const auto read_object = [&] {
    EXPECT_THAT(ReadWholeObject(*store, "log/2", 1), HasError(StatusCode::kNotFound, "log/2"));
  };
  EXPECT_THAT(RecordEvents(store.GetPath("log"), IN_OPEN, read_object), ElementsAre(""));
  const auto get_info = [&] { EXPECT_FALSE(store->GetObjectInfo("log/2").ok()); };
  EXPECT_THAT(RecordEvents(store.GetPath("log"), IN_OPEN, get_info), ElementsAre(""));
}

TEST(DirectoryStoreTest, MissingObjectOpensNoOtherDirectory) {
  const TestStore store;
  ASSERT_OK(store->PutObject("clusters/a/log/1", "", PutMode::kIfAbsent));
  const auto get_info = [&] { EXPECT_FALSE(store->GetObjectInfo("clusters/a/log/2").ok()); };
  EXPECT_THAT(RecordEvents(store.GetPath("clusters"), IN_OPEN, get_info), IsEmpty());
}

TEST(DirectoryStoreTest, WriteProbeCreatesNoFileThatABackupCouldList) {
  const TestStore store;
  const auto put_probe = [&] {
    EXPECT_OK(store->PutObject("objects/write-probe", "x", PutMode::kReplace));
  };
  EXPECT_THAT(RecordEvents(store.GetPath("objects"), IN_CREATE | IN_MOVED_TO, put_probe),
              IsEmpty());
}

TEST(DirectoryStoreTest, LogHasNoTemporaryFileThatABackupCouldList) {
  const TestStore store;
  ASSERT_OK(store->PutObject("clusters/a/log/1", "", PutMode::kIfAbsent));
  const auto put_objects = [&] {
    EXPECT_OK(store->PutObject("clusters/a/log/2", "x", PutMode::kIfAbsent));
    EXPECT_OK(store->PutObject("clusters/a/log/3", "x", PutMode::kReplace));
  };
  EXPECT_THAT(RecordEvents(store.GetPath("clusters/a/log"), IN_CREATE | IN_MOVED_TO, put_objects),
              ElementsAre("2", "3"));
}

TEST(DirectoryStoreTest, VersionsHaveNoTemporaryFileThatABackupCouldList) {
  const TestStore store;
  const auto put_object = [&] {
    EXPECT_OK(store->PutObject("objects/a", "x", PutMode::kIfAbsent));
  };
  EXPECT_THAT(RecordEvents(store.GetPath("objects"), IN_CREATE | IN_MOVED_TO, put_object),
              ElementsAre("a"));
}

TEST(DirectoryStoreTest, DeletesOnlyItsOwnAbandonedFilesFromTheRoot) {
  const TestStore store;
  for (const char* name : {".0123456789abcdef.tmp", ".notes.tmp"})
    ASSERT_OK(store->PutObject(name, "x", PutMode::kReplace));
  ASSERT_OK(store->DeleteAbandonedWrites(std::chrono::system_clock::time_point::max()));
  EXPECT_FALSE(store->GetObjectInfo(".0123456789abcdef.tmp").ok());
  EXPECT_OK(store->GetObjectInfo(".notes.tmp"));
}

TEST(DirectoryStoreTest, ListsTheObjectsAfterAKey) {
  const TestStore store;
  for (const char* key : {"log/1", "log/2", "log/3"}) {
    ASSERT_OK(store->PutObject(key, "", PutMode::kIfAbsent));
  }
  EXPECT_THAT(*store->ListObjectsAfter("log/", "log/2"),
              ElementsAre(Field(&ObjectInfo::key, "log/3")));
}

TEST(DirectoryStoreTest, ReadsRanges) {
  const TestStore store;
  const std::string bytes = std::string(2 * kMaxChunkBytes, 'a') + "tail";
  ASSERT_OK(store->PutObject("a/b", bytes, PutMode::kIfAbsent));
  EXPECT_EQ(ReadRange(*store, "a/b", {}), bytes);
  EXPECT_EQ(ReadRange(*store, "a/b", {.offset = bytes.size() - 5, .size_bytes = 3}), "ata");
  EXPECT_EQ(ReadRange(*store, "a/b", {.offset = bytes.size() - 2}), "il");
  EXPECT_EQ(ReadRange(*store, "a/b", {.offset = bytes.size() + 1}), "");
  EXPECT_THAT(ReadWholeObject(*store, "a/b", 10), HasError(StatusCode::kOutOfRange, "10 bytes"));
}

TEST(DirectoryStoreTest, ConditionalPutKeepsTheExistingObject) {
  const TestStore store;
  ASSERT_OK(store->PutObject("key", "first", PutMode::kIfAbsent));
  EXPECT_THAT(store->PutObject("key", "second", PutMode::kIfAbsent),
              HasError(StatusCode::kAlreadyExists, "key"));
  EXPECT_EQ(ReadRange(*store, "key", {}), "first");
}

TEST(DirectoryStoreTest, ListsRecursivelyInKeyOrder) {
  const TestStore store;
  for (const char* key : {"a/z", "a/b/c", "a/deleted", "other/x"}) {
    ASSERT_OK(store->PutObject(key, "bytes", PutMode::kReplace));
  }
  EXPECT_OK(store->DeleteObject("a/deleted"));
  EXPECT_OK(store->DeleteObject("a/deleted"));
  EXPECT_THAT(store->ListObjects("a/").value(),
              ElementsAre(Field(&ObjectInfo::key, "a/b/c"), Field(&ObjectInfo::key, "a/z")));
  EXPECT_THAT(store->ListObjects("absent/").value(), IsEmpty());
}

TEST(DirectoryStoreTest, UnmountedStoreIsUnavailableAndStaysEmpty) {
  const TestStore store;
  const internal::BlobReference blob = PutBlob(*store, "bytes").value();
  EXPECT_THAT(store->GetObjectInfo("absent"), HasError(StatusCode::kNotFound, "absent"));

  std::filesystem::remove_all(store.GetPath("objects"));
  const auto is_unavailable = HasError(StatusCode::kUnavailable, "not mounted");
  EXPECT_THAT(ReadBlob(*store, blob), is_unavailable);
  EXPECT_THAT(PutBlob(*store, "bytes"), is_unavailable);
  EXPECT_THAT(store->GetObjectInfo("absent"), is_unavailable);
  EXPECT_THAT(store->ListObjects("manifests/"), is_unavailable);
  EXPECT_THAT(store->DeleteObject("absent"), is_unavailable);
  EXPECT_TRUE(std::filesystem::is_empty(store.GetPath("")));
}

TEST(BlobTest, DamageIsDataLossAndPutRepairsIt) {
  const TestStore store;
  const internal::BlobReference blob = PutBlob(*store, "bytes").value();
  const std::string key = GetBlobKey(blob.digest());
  for (const char* damaged : {"bytez", "byte", "bytes+"}) {
    ASSERT_OK(store->PutObject(key, damaged, PutMode::kReplace));
    EXPECT_THAT(ReadBlob(*store, blob), HasError(StatusCode::kDataLoss, "corrupt"));
  }
  ASSERT_OK(PutBlob(*store, "bytes"));
  EXPECT_EQ(ReadBlob(*store, blob).value(), "bytes");
  EXPECT_THAT(StreamBlob(*store, blob, [](std::string_view) { return absl::NotFoundError("own"); }),
              HasError(StatusCode::kNotFound, "own"));
  ASSERT_OK(store->DeleteObject(key));
  EXPECT_THAT(ReadBlob(*store, blob), HasError(StatusCode::kDataLoss, "missing"));
}

TEST(OpenStoreTest, RefusesUnknownSchemes) {
  EXPECT_THAT(OpenStore("gs://bucket"), HasError(StatusCode::kInvalidArgument, "gs://bucket"));
}

}  // namespace
}  // namespace lockstep::store
