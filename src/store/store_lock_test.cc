#include "store/store_lock.h"

#include <future>

#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::store {
namespace {

using absl::StatusCode;
using namespace std::chrono_literals;

TEST(StoreLockTest, BuildsShareTheStoreAndExcludeCollectors) {
  const TestStore store;
  {
    const auto first = LockStore(*store, LockRole::kBuild);
    const auto second = LockStore(*store, LockRole::kBuild);
    ASSERT_OK(first);
    ASSERT_OK(second);
    EXPECT_THAT(LockStore(*store, LockRole::kCollector),
                HasError(StatusCode::kAborted, "in use by locks/build-"));
  }
  EXPECT_OK(LockStore(*store, LockRole::kCollector));
  EXPECT_THAT(store->ListObjects("locks/").value(), ::testing::IsEmpty());
}

TEST(StoreLockTest, CollectorExcludesAnotherCollector) {
  const TestStore store;
  const auto collector = LockStore(*store, LockRole::kCollector);
  ASSERT_OK(collector);
  EXPECT_THAT(LockStore(*store, LockRole::kCollector),
              HasError(StatusCode::kAborted, "in use by locks/gc-"));
}

TEST(StoreLockTest, StoppedCollectorOnlyWritesAndKeepsTheLockUntilItIsDestroyed) {
  const TestStore store;
  std::stop_source source;
  auto collector =
      LockStore(*store, LockRole::kCollector, kDefaultLockTimeout, source.get_token()).value();
  source.request_stop();
  EXPECT_OK(collector->PutObject("manifests/v1.json", "", PutMode::kReplace));
  EXPECT_THAT(collector->DeleteObject("manifests/v1.json"), HasError(StatusCode::kCancelled, ""));
  EXPECT_THAT(collector->ListObjects("manifests/"), HasError(StatusCode::kCancelled, ""));
  EXPECT_THAT(LockStore(*store, LockRole::kCollector), HasError(StatusCode::kAborted, "in use"));
  collector.reset();
  EXPECT_OK(LockStore(*store, LockRole::kCollector));
}

TEST(StoreLockTest, BuildWaitsForACollector) {
  const TestStore store;
  auto collector = LockStore(*store, LockRole::kCollector).value();
  auto build = std::async([&] { return LockStore(*store, LockRole::kBuild).status(); });
  EXPECT_EQ(build.wait_for(200ms), std::future_status::timeout);
  collector.reset();
  EXPECT_OK(build.get());
}

TEST(StoreLockTest, LockOfAKilledProcessExpires) {
  const TestStore store;
  ASSERT_OK(store->PutObject("locks/build-0", "", PutMode::kReplace));
  store.AgeObjects("locks/", kDefaultLockTimeout + 1s);
  EXPECT_OK(LockStore(*store, LockRole::kCollector));
  EXPECT_THAT(store->GetObjectInfo("locks/build-0"), HasError(StatusCode::kNotFound, ""));
}

TEST(StoreLockTest, ReleaseOutlastsAShortOutage) {
  const TestStore store;
  auto collector = LockStore(*store, LockRole::kCollector, 1h).value();
  // A directory in place of the lock makes its deletion fail.
  const std::filesystem::path path = store.GetPath(collector->GetLockKey());
  std::filesystem::remove(path);
  std::filesystem::create_directory(path);
  auto release = std::async(std::launch::async, [&] { collector.reset(); });
  EXPECT_EQ(release.wait_for(200ms), std::future_status::timeout);
  std::filesystem::remove(path);
  release.get();
}

TEST(StoreLockTest, HolderThatMissedItsRenewalsChangesNothing) {
  const TestStore store;
  const auto locked = LockStore(*store, LockRole::kCollector, 2s).value();
  std::filesystem::remove(store.GetPath("objects"));
  ASSERT_TRUE(WaitUntil([&] { return absl::IsAborted(locked->DeleteObject("key")); }));
  ASSERT_OK(store->CreateIfAbsent());
  std::this_thread::sleep_for(400ms);
  EXPECT_THAT(PutBlob(*locked, "bytes"), HasError(StatusCode::kAborted, "was not renewed"));
}

}  // namespace
}  // namespace lockstep::store
