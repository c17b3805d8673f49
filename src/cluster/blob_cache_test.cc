#include "cluster/blob_cache.h"

#include "cluster/blocklist_follower.h"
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
  std::string content_ = std::string(2'500'000, 0);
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

TEST_F(BlobCacheTest, CancellationKeepsTheCachedFile) {
  ExpectLoad({blob_}, true);
  const BlobRequest request{blob_, {}, [](size_t) { return absl::CancelledError("unassigned"); }};
  EXPECT_THAT(cache_.LoadBlob(request), HasError(absl::StatusCode::kCancelled, "unassigned"));
  ExpectLoad({blob_}, false);
}

TEST_F(BlobCacheTest, PeerServesOnlyDigests) {
  const auto consume = [](std::string_view) { return absl::OkStatus(); };
  EXPECT_THAT(ReadPeerBlob(GetPeerAddress(), {}, "../store/blobs/" + blob_.digest(), 0, consume),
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

TEST_F(BlobCacheTest, BlocklistFollowerRetriesUntilTheBlobExists) {
  const std::vector<uint64_t> ids = {3, uint64_t{1} << 60};
  auto table = std::make_shared<internal::RoutingTable>();
  *table->mutable_blocklist() = store::MakeBlobReference(SerializeBlockedIds(ids));
  std::atomic<bool> has_ids = false;
  BlocklistFollower follower(cache_, "node",
                             [&](const auto& blocklist) { has_ids = blocklist->ids == ids; });
  follower.FollowTable(table);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_FALSE(has_ids);
  ASSERT_OK(store::PutBlob(*store_, SerializeBlockedIds(ids)));
  EXPECT_TRUE(WaitUntil([&] { return has_ids.load(); }));
}

}  // namespace
}  // namespace lockstep::cluster
