#include "cluster/blobs/blob_cache.h"

#include <future>

#include "absl/synchronization/notification.h"
#include "cluster/blobs/blob_receiver.h"
#include "cluster/peer_service.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "net/grpc.h"
#include "store/store.h"

namespace lockstep::cluster {
namespace {

namespace fs = std::filesystem;

class BlobCacheTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < content_.size(); ++index) {
      content_[index] = static_cast<char>(index % 251);
    }
    ASSERT_OK(store_->CreateIfAbsent());
    blob_ = *store::PutBlob(*store_, content_);
    peer_server_ = *StartGrpcServer({}, {}, Audience::kCluster, [this](auto& builder) {
      builder.RegisterService(&peer_service_);
    });
  }

  fs::path GetPath(const char* name) const { return directory_.GetPath() / name; }
  std::string GetPeerAddress() const { return FormatAddress({.port = peer_server_.port}); }

  void CorruptFile(const fs::path& path) const {
    std::string bytes = content_;
    bytes[5] ^= 1;
    ASSERT_OK(WriteFileAtomically(path, bytes));
  }

  void ExpectLoad(const BlobRequest& request, bool expected_fetched) {
    const absl::StatusOr<LoadedBlob> loaded = cache_.LoadBlob(request);
    ASSERT_OK(loaded);
    EXPECT_TRUE(loaded->buffer.GetStringView() == content_);
    EXPECT_EQ(loaded->fetched, expected_fetched);
  }

  TemporaryDirectory directory_;
  std::string content_ = std::string((2 * BlobReceiver::kRangeBytes) + 2'500'000, 0);
  internal::BlobReference blob_;
  std::unique_ptr<store::Store> store_ = *store::OpenStore(GetPath("store"));
  BlobCache cache_{GetPath("cache"), *store_, {}};
  BlobCache peer_cache_{GetPath("peer"), *store_, {}};
  PeerService peer_service_{nullptr, peer_cache_};
  GrpcServer peer_server_;
};

TEST_F(BlobCacheTest, SecondLoadNeedsNoStore) {
  ExpectLoad({blob_}, true);
  fs::remove_all(GetPath("store"));
  ExpectLoad({blob_}, false);
}

TEST_F(BlobCacheTest, CachesABlobFromTheStoreOrAPeer) {
  ASSERT_OK(peer_cache_.CacheBlob({blob_}));
  fs::remove_all(GetPath("store"));
  EXPECT_TRUE(absl::IsUnavailable(cache_.CacheBlob({blob_})));
  ASSERT_OK(cache_.CacheBlob({blob_, {GetPeerAddress()}}));
  ASSERT_OK(cache_.CacheBlob({blob_}));
  ExpectLoad({blob_}, false);
}

TEST_F(BlobCacheTest, CachesNoCorruptOrCancelledBlob) {
  const auto cancel = [](size_t size_bytes) {
    return size_bytes > 0 ? absl::CancelledError("cancelled") : absl::OkStatus();
  };
  EXPECT_TRUE(absl::IsCancelled(cache_.CacheBlob({blob_, {GetPeerAddress()}, cancel})));
  CorruptFile(GetPath("peer") / blob_.digest());
  EXPECT_TRUE(absl::IsCancelled(cache_.CacheBlob({blob_, {GetPeerAddress()}, cancel})));
  EXPECT_THAT(cache_.CacheBlob({blob_, {GetPeerAddress()}}),
              HasError(absl::StatusCode::kDataLoss, "checksum"));
  EXPECT_TRUE(fs::is_empty(GetPath("cache")));
}

TEST_F(BlobCacheTest, ReplacesACorruptCachedFile) {
  CorruptFile(GetPath("cache") / blob_.digest());
  ExpectLoad({blob_}, true);
  ExpectLoad({blob_}, false);
}

TEST_F(BlobCacheTest, LoadsWithAnUnusableDisk) {
  ASSERT_OK(WriteFileAtomically(GetPath("cache"), "not a directory"));
  ExpectLoad({blob_}, true);
}

TEST_F(BlobCacheTest, FetchesFromAPeerDuringAStoreOutage) {
  ASSERT_OK(peer_cache_.LoadBlob({blob_}));
  fs::remove_all(GetPath("store"));
  EXPECT_TRUE(absl::IsUnavailable(cache_.LoadBlob({blob_}).status()));
  ExpectLoad({blob_, {GetPeerAddress()}}, true);
}

TEST_F(BlobCacheTest, FallsBackFromACorruptPeerToTheStore) {
  CorruptFile(GetPath("peer") / blob_.digest());
  ExpectLoad({blob_, {GetPeerAddress()}}, true);
}

TEST_F(BlobCacheTest, CorruptOrMissingStoreCopyIsDataLoss) {
  const fs::path path = GetPath("store") / store::GetBlobKey(blob_.digest());
  CorruptFile(path);
  EXPECT_THAT(cache_.LoadBlob({blob_}), HasError(absl::StatusCode::kDataLoss, "checksum"));
  fs::remove(path);
  EXPECT_THAT(cache_.LoadBlob({blob_}), HasError(absl::StatusCode::kDataLoss, "missing"));
  EXPECT_FALSE(cache_.OpenCachedBlob(blob_.digest()).ok());
}

TEST_F(BlobCacheTest, StoreCopyOfAnotherLengthIsDataLoss) {
  const fs::path path = GetPath("store") / store::GetBlobKey(blob_.digest());
  ASSERT_OK(WriteFileAtomically(path, content_ + "x"));
  EXPECT_THAT(cache_.LoadBlob({blob_}), HasError(absl::StatusCode::kDataLoss, "longer"));
  ASSERT_OK(WriteFileAtomically(path, content_.substr(0, BlobReceiver::kRangeBytes + 7)));
  EXPECT_THAT(cache_.LoadBlob({blob_}), HasError(absl::StatusCode::kDataLoss, "it has 16777223"));
}

TEST_F(BlobCacheTest, ReadsFromAPeerThatIsStillFetching) {
  absl::Notification has_first_chunk;
  // The peer's load cannot finish before the other one has received a chunk from it.
  const BlobRequest peer_request{.blob = blob_,
                                 .on_chunk =
                                     [&](size_t chunk_bytes) {
                                       if (chunk_bytes == 0) {
                                         has_first_chunk.WaitForNotification();
                                       }
                                       return absl::OkStatus();
                                     },
                                 .offers_memory = true};
  const auto unmounted_store = *store::OpenStore(GetPath("unmounted"));
  BlobCache cache(GetPath("cache"), *unmounted_store, {});
  std::once_flag once;
  auto load = std::async([&] {
    return cache.LoadBlob({.blob = blob_,
                           .peer_addresses = {GetPeerAddress()},
                           .on_chunk =
                               [&](size_t) {
                                 std::call_once(once, [&] { has_first_chunk.Notify(); });
                                 return absl::OkStatus();
                               },
                           .store_delay = std::chrono::minutes(1)});
  });
  const absl::StatusOr<LoadedBlob> peer_blob = peer_cache_.LoadBlob(peer_request);
  ASSERT_OK(peer_blob);
  const absl::StatusOr<LoadedBlob> loaded = load.get();
  ASSERT_OK(loaded);
  EXPECT_TRUE(loaded->buffer.GetStringView() == content_);
}

TEST_F(BlobCacheTest, ResumesFromTheStoreWhenAPeerWithdrawsItsMemory) {
  LoadedBlob peer_blob = *peer_cache_.LoadBlob({.blob = blob_, .offers_memory = true});
  fs::remove_all(GetPath("peer"));
  std::atomic<size_t> received_bytes = 0;
  std::once_flag once;
  const auto count_chunk = [&](size_t chunk_bytes) {
    received_bytes += chunk_bytes;
    std::call_once(once, [&] { peer_blob.offer.reset(); });
    return absl::OkStatus();
  };
  ExpectLoad({blob_, {GetPeerAddress()}, count_chunk}, true);
  EXPECT_EQ(received_bytes, content_.size());
  EXPECT_EQ(peer_cache_.FindResidentBlob(blob_.digest()), nullptr);
}

TEST_F(BlobCacheTest, ReadsFromSeveralSourcesAtOnceWhicheverOfThemFail) {
  const auto expect_load = [&] {
    fs::remove_all(GetPath("cache"));
    ExpectLoad({.blob = blob_,
                .peer_addresses = {GetPeerAddress(), GetPeerAddress()},
                .complete_peer_count = 2,
                .adds_store_to_peers = true},
               true);
  };
  expect_load();
  ASSERT_OK(
      WriteFileAtomically(GetPath("peer") / blob_.digest(), std::string(content_.size(), 'x')));
  expect_load();
  ASSERT_OK(WriteFileAtomically(GetPath("peer") / blob_.digest(), content_));
  expect_load();
  fs::remove_all(GetPath("store"));
  expect_load();
}

TEST_F(BlobCacheTest, CancellationKeepsTheCachedFile) {
  ExpectLoad({blob_}, true);
  const BlobRequest request{blob_, {}, [](size_t) { return absl::CancelledError("unassigned"); }};
  EXPECT_THAT(cache_.LoadBlob(request), HasError(absl::StatusCode::kCancelled, "unassigned"));
  ExpectLoad({blob_}, false);
}

TEST_F(BlobCacheTest, PeerServesOnlyDigests) {
  const auto consume = [](std::string_view) { return absl::OkStatus(); };
  EXPECT_THAT(PeerBlobReader({}).ReadBlob(GetPeerAddress(), "../store/blobs/" + blob_.digest(), {},
                                          consume),
              HasError(absl::StatusCode::kNotFound, "invalid digest"));
}

TEST_F(BlobCacheTest, TrimsTheOldestSpareFiles) {
  std::vector<std::string> digests;
  for (const char* bytes : {"kept", "old.", "new."}) {
    const internal::BlobReference blob = *store::PutBlob(*store_, bytes);
    ASSERT_OK(cache_.LoadBlob({blob}));
    digests.push_back(blob.digest());
    fs::last_write_time(GetPath("cache") / blob.digest(),
                        fs::file_time_type::clock::now() + std::chrono::hours(digests.size()));
  }
  cache_.TrimCache({digests[0]}, 4);
  EXPECT_OK(cache_.OpenCachedBlob(digests[0]));
  EXPECT_FALSE(cache_.OpenCachedBlob(digests[1]).ok());
  EXPECT_OK(cache_.OpenCachedBlob(digests[2]));
}

// Blocks each read until `outage_end`, as a hard-mounted NFS directory does.
class BlockedStore final : public store::Store {
 public:
  const std::string& GetUri() const override { return uri_; }
  absl::Status ReadObject(const std::string&, store::ByteRange,
                          const store::ChunkConsumer&) override {
    std::call_once(once_, [this] { first_read.Notify(); });
    outage_end.WaitForNotification();
    return error_;
  }
  absl::Status CreateIfAbsent() override { return error_; }
  absl::Status PutObject(const std::string&, std::string_view, store::PutMode) override {
    return error_;
  }
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string&) override { return error_; }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string&) override {
    return error_;
  }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjectsAfter(const std::string&,
                                                                  const std::string&) override {
    return error_;
  }
  absl::Status DeleteObject(const std::string&) override { return error_; }
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point) override {
    return error_;
  }

  absl::Notification first_read;
  absl::Notification outage_end;

 private:
  const std::string uri_ = "blocked";
  const absl::Status error_ = absl::UnavailableError("the store is down");
  std::once_flag once_;
};

TEST_F(BlobCacheTest, FetchesFromAPeerWhileReadsOfTheStoreBlock) {
  ASSERT_OK(peer_cache_.LoadBlob({blob_}));
  BlockedStore store;
  BlobCache cache(GetPath("cache"), store, {});
  // The peer cannot deliver every range before the store has been asked for one.
  const auto wait_for_store_read = [&](size_t chunk_bytes) {
    if (chunk_bytes > 0) store.first_read.WaitForNotification();
    return absl::OkStatus();
  };
  auto load = std::async(std::launch::async, [&] {
    return cache.LoadBlob({.blob = blob_,
                           .peer_addresses = {GetPeerAddress()},
                           .on_chunk = wait_for_store_read,
                           .complete_peer_count = 1,
                           .adds_store_to_peers = true});
  });
  store.first_read.WaitForNotification();
  const bool is_loaded = load.wait_for(std::chrono::minutes(1)) == std::future_status::ready;
  store.outage_end.Notify();
  EXPECT_OK(load.get());
  EXPECT_TRUE(is_loaded);
}

}  // namespace
}  // namespace lockstep::cluster
