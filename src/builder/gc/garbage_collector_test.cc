#include "builder/gc/garbage_collector.h"

#include "builder/split/split_build.h"
#include "builder/testing/test_version.h"
#include "common/file.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"
#include "tools/generator/dataset_writer.h"

namespace lockstep::builder {
namespace {

using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using namespace std::chrono_literals;

// Requests a stop at each deletion.
class InterruptingStore final : public store::Store {
 public:
  InterruptingStore(store::Store& store, std::stop_source stop_source)
      : store_(store), stop_source_(std::move(stop_source)) {}

  const std::string& GetUri() const override { return store_.GetUri(); }
  absl::Status CreateIfAbsent() override { return store_.CreateIfAbsent(); }
  absl::Status ReadObject(const std::string& key, store::ByteRange range,
                          const store::ChunkConsumer& consumer) override {
    return store_.ReadObject(key, range, consumer);
  }
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode) override {
    return store_.PutObject(key, bytes, mode);
  }
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string& key) override {
    return store_.GetObjectInfo(key);
  }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string& prefix) override {
    return store_.ListObjects(prefix);
  }
  absl::Status DeleteObject(const std::string& key) override {
    stop_source_.request_stop();
    return store_.DeleteObject(key);
  }
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point time) override {
    return store_.DeleteAbandonedWrites(time);
  }

 private:
  store::Store& store_;
  std::stop_source stop_source_;
};

class GarbageCollectorTest : public ::testing::Test {
 protected:
  GarbageCollectorTest() {
    // The two versions share their id lists.
    BuildTestVersion(*store_, {.name = "old", .values = MakeGaussianValues(160, 1)});
    BuildTestVersion(*store_, {.name = "active", .values = MakeGaussianValues(160, 2)});
    store_.AgeObjects("", 48h);
    references_.blob_digests = {version::ReadManifest(*store_, "active")->blob.digest()};
  }

  absl::StatusOr<CollectionResult> RunCollector(const ReferenceSource& get_references) {
    const auto locked = store::LockStore(*store_, store::LockRole::kCollector).value();
    return CollectGarbage(*locked, get_references, options_);
  }

  absl::StatusOr<CollectionResult> RunCollector() {
    return RunCollector([&] { return references_; });
  }

  absl::Status ReadWholeVersion(const std::string& name) {
    LOCKSTEP_ASSIGN_OR_RETURN(const version::StoredManifest stored,
                              version::ReadManifest(*store_, name));
    for (const internal::BlobReference& blob : version::ListBlobs(stored.manifest)) {
      LOCKSTEP_RETURN_IF_ERROR(store::ReadBlob(*store_, blob).status());
    }
    return absl::OkStatus();
  }

  store::TestStore store_;
  ClusterReferences references_{.versions = {"active"}};
  CollectionOptions options_;
};

TEST_F(GarbageCollectorTest, LeavesExactlyTheBlobsOfKeptVersions) {
  EXPECT_THAT(RunCollector()->versions, ElementsAre("old"));
  EXPECT_OK(ReadWholeVersion("active"));
  EXPECT_EQ(store_->ListObjects("objects/")->size(),
            version::ListBlobs(version::ReadManifest(*store_, "active")->manifest).size() + 1);
}

TEST_F(GarbageCollectorTest, KeepsNamedAndRecentVersions) {
  options_.kept_versions = {"old"};
  EXPECT_THAT(RunCollector()->blobs, IsEmpty());
  options_ = {.min_age = 72h};
  EXPECT_THAT(RunCollector()->blobs, IsEmpty());
}

TEST_F(GarbageCollectorTest, KeepsAVersionThatIsBeingValidated) {
  references_.validating_versions = {"old", "unpublished", ""};
  EXPECT_THAT(RunCollector()->blobs, IsEmpty());
}

// The state after a collector was killed before it restored a name.
TEST_F(GarbageCollectorTest, DeletesNothingIfAVersionInUseHasNoName) {
  ASSERT_OK(store_->DeleteObject(version::GetVersionKey("active")));
  const size_t blob_count = store_->ListObjects("objects/")->size();
  EXPECT_THAT(RunCollector(), HasError(StatusCode::kNotFound, "the cluster uses version"));
  EXPECT_EQ(store_->ListObjects("objects/")->size(), blob_count);
}

TEST_F(GarbageCollectorTest, KeepsRecentBlobsAndForeignObjects) {
  const auto orphan = store::PutBlob(*store_, "orphan").value();
  const std::string legacy_key = "blobs/" + orphan.digest();
  ASSERT_OK(store_->PutObject(legacy_key, "orphan", store::PutMode::kReplace));
  store_.AgeObjects("", 48h);
  const auto recent = store::PutBlob(*store_, "of a failed build").value();
  options_.min_age = 0s;
  ASSERT_OK(RunCollector());
  EXPECT_OK(store::ReadBlob(*store_, recent));
  EXPECT_OK(store_->GetObjectInfo(legacy_key));
  EXPECT_THAT(store::ReadBlob(*store_, orphan), HasError(StatusCode::kDataLoss, "missing"));
}

TEST_F(GarbageCollectorTest, KeepsTheBlobsOfAReferencedManifestWithoutAName) {
  const version::StoredManifest old = version::ReadManifest(*store_, "old").value();
  references_.blob_digests.insert(old.blob.digest());
  ASSERT_OK(store_->DeleteObject(version::GetVersionKey("old")));
  EXPECT_THAT(RunCollector()->blobs, IsEmpty());
}

TEST_F(GarbageCollectorTest, InterruptionRenewsTheAgeOfNoVersion) {
  BuildTestVersion(*store_, {.name = "older", .values = MakeGaussianValues(160, 3)});
  store_.AgeObjects("", 48h);
  {
    const std::stop_source stop_source;
    // Interrupts the collector between the deletions of the two names.
    InterruptingStore store(*store_, stop_source);
    const auto locked = store::LockStore(store, store::LockRole::kCollector,
                                         store::kDefaultLockTimeout, stop_source.get_token())
                            .value();
    EXPECT_THAT(CollectGarbage(
                    *locked, [&] { return references_; }, options_),
                HasError(StatusCode::kCancelled, "interrupted"));
  }
  EXPECT_THAT(RunCollector()->versions, ElementsAre("older"));
  EXPECT_EQ(store_->ListObjects("objects/")->size(),
            version::ListBlobs(version::ReadManifest(*store_, "active")->manifest).size() + 1);
}

TEST_F(GarbageCollectorTest, RestoresVersionsIfARolloutStartsOrTheClusterDisappears) {
  for (const absl::StatusOr<ClusterReferences>& second_result :
       {absl::StatusOr<ClusterReferences>(ClusterReferences{.versions = {"active", "old"}}),
        absl::StatusOr<ClusterReferences>(
            ClusterReferences{.versions = {"active"}, .validating_versions = {"old"}}),
        absl::StatusOr<ClusterReferences>(absl::UnavailableError("no controller"))}) {
    store_.AgeObjects("", 48h);
    int call_count = 0;
    EXPECT_FALSE(
        RunCollector([&] { return ++call_count == 1 ? references_ : second_result; }).ok());
    EXPECT_OK(ReadWholeVersion("old"));
  }
}

TEST_F(GarbageCollectorTest, DeletesOnlyOldUnfinishedWrites) {
  const std::filesystem::path old_path = store_.GetPath("objects/.0123456789abcdef.tmp");
  ASSERT_OK(WriteFileAtomically(old_path, "bytes"));
  std::filesystem::last_write_time(old_path, std::filesystem::last_write_time(old_path) - 2h);
  auto running_write = AtomicFile::Create(store_.GetPath("objects/blocklist")).value();
  // A lock that is being written is not yet a lock.
  const auto running_lock_write = AtomicFile::Create(store_.GetPath("locks/build-0"));
  ASSERT_OK(RunCollector());
  EXPECT_FALSE(std::filesystem::exists(old_path));
  EXPECT_OK(running_write.CommitReplacing());
}

TEST_F(GarbageCollectorTest, DeletesNothingIfAManifestIsUnreadable) {
  ASSERT_OK(store_->PutObject("manifests/future.json", "{", store::PutMode::kReplace));
  EXPECT_THAT(RunCollector(), HasError(StatusCode::kDataLoss, "manifests/future.json"));
  EXPECT_OK(ReadWholeVersion("old"));
}

TEST_F(GarbageCollectorTest, KeepsASplitBuildUntilItIsAbandoned) {
  const TemporaryDirectory input;
  ASSERT_OK(
      generator::WriteDataset({.generator = {.dimension = 4}, .row_count = 100}, input.GetPath()));
  BuildOptions build{.version = {"abandoned", "model-b", 2},
                     .files = {input.GetPath() / "vectors.npy"}};
  ASSERT_OK(PrepareSplitBuild(*store_, build, std::nullopt));
  build.version.name = "split";
  ASSERT_OK(PrepareSplitBuild(*store_, build, std::nullopt));
  ASSERT_OK(BuildSplitShards(*store_, build, {"0"}));
  store_.AgeObjects("", 48h);
  ASSERT_OK(BuildSplitShards(*store_, build, {"1"}));

  ASSERT_OK(RunCollector());
  ASSERT_OK(PublishSplitBuild(*store_, build));
  EXPECT_OK(ReadWholeVersion("split"));
  EXPECT_THAT(store_->ListObjects("builds/").value(), IsEmpty());
}

}  // namespace
}  // namespace lockstep::builder
