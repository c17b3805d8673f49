#include "node/replicas/version_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "index/ivf/planning/search_parameters.h"
#include "index/kernels/score.h"
#include "index/quantizer.h"
#include "node/core/assigned_segments.h"

namespace lockstep::node {
namespace {

// Returns the number of sample queries that have an expected answer for some shard.
absl::StatusOr<size_t> ValidateSamples(const LoadedVersion& version) {
  const internal::SampleQueries& samples = version.samples;
  if (samples.query_values_size() % version.schema.dimension != 0 ||
      samples.segment_answers_size() != version.manifest.segments_size() ||
      samples.answer_k() < 1 || samples.answer_k() > index::kMaxK) {
    return absl::DataLossError(fmt::format(
        "the sample set ({} query values, {} shards, answer_k {}) does not fit its manifest",
        samples.query_values_size(), samples.segment_answers_size(), samples.answer_k()));
  }
  const index::MatrixView queries = version.GetSampleQueries();
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    if (const auto status = index::ValidateVector(version.schema.metric, queries.GetRow(i));
        !status.ok()) {
      return absl::DataLossError(fmt::format("sample query {}: {}", i, status));
    }
  }
  size_t answered_count = 0;
  for (const internal::SegmentAnswers& segment : samples.segment_answers()) {
    answered_count = std::max<size_t>(answered_count, segment.answers_size());
    const auto is_malformed = [](const internal::ExpectedAnswer& answer) {
      return answer.ids_size() != answer.scores_size();
    };
    if (answered_count > queries.GetRowCount() ||
        std::ranges::any_of(segment.answers(), is_malformed)) {
      return absl::DataLossError(
          "the sample set has an expected answer without a query or a score");
    }
  }
  return answered_count;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const LoadedVersion>> MakeLoadedVersion(
    const cluster::LoadedManifest& manifest, std::string_view sample_bytes) {
  auto version = std::make_shared<LoadedVersion>();
  static_cast<cluster::LoadedManifest&>(*version) = manifest;
  if (!version->samples.ParseFromArray(sample_bytes.data(),
                                       static_cast<int>(sample_bytes.size()))) {
    return absl::DataLossError("the sample set does not parse");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t answered_count, ValidateSamples(*version));
  if (manifest.schema.type == index::IndexType::kIvf) {
    if (const absl::Status status =
            index::CheckQuantizer(manifest.quantizer.get(), manifest.schema);
        !status.ok()) {
      return absl::DataLossError(status.message());
    }
    const auto calibration = index::ParseCalibration(manifest.manifest.calibration());
    if (!calibration.ok()) return absl::DataLossError(calibration.status().message());
    version->calibration = std::make_shared<const index::CalibratedParameters>(*calibration);
  }
  const index::MatrixView queries = version->GetSampleQueries();
  version->canary =
      index::Canary(version->calibration.get(),
                    {queries.values.first(answered_count * queries.dimension), queries.dimension},
                    version->samples.answer_k());
  return version;
}

VersionCache::VersionCache(cluster::BlobCache& blob_cache, std::string node_name)
    : blob_cache_(blob_cache), node_name_(std::move(node_name)) {}

absl::StatusOr<std::shared_ptr<const LoadedVersion>> VersionCache::LoadVersion(
    const internal::BlobReference& manifest_blob, const internal::RoutingTable& table) {
  std::shared_ptr<absl::Mutex> load_mutex;
  {
    const absl::MutexLock lock(&mutex_);
    Slot& slot = slots_[manifest_blob.digest()];
    slot.last_listed_time = Clock::now();
    load_mutex = slot.load_mutex;
  }
  const absl::MutexLock load_lock(load_mutex.get());
  if (auto version = FindVersion(manifest_blob.digest())) return version;

  const std::vector<std::string> peers = cluster::ChoosePeers(table, node_name_);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto loaded,
                            cluster::LoadManifest(blob_cache_, manifest_blob, peers));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const cluster::LoadedBlob samples,
      blob_cache_.LoadBlob({.blob = loaded->manifest.samples(), .peer_addresses = peers}));
  LOCKSTEP_ASSIGN_OR_RETURN(auto version,
                            MakeLoadedVersion(*loaded, samples.buffer.GetStringView()));
  const absl::MutexLock lock(&mutex_);
  slots_[manifest_blob.digest()].version = version;
  return version;
}

void VersionCache::RestoreCachedBlobs(const internal::BlobReference& manifest_blob,
                                      const internal::Manifest& manifest,
                                      const internal::RoutingTable& table) {
  for (const auto* blob : {&manifest_blob, &manifest.quantizer(), &manifest.samples()}) {
    if (blob->digest().empty() || blob_cache_.OpenCachedBlob(blob->digest()).ok()) continue;
    const absl::Status status =
        blob_cache_.LoadBlob({*blob, cluster::ChoosePeers(table, node_name_)}).status();
    if (!status.ok()) spdlog::warn("cannot cache blob {}: {}", blob->digest(), status);
  }
}

std::vector<std::shared_ptr<const LoadedVersion>> VersionCache::RetainVersions(
    const internal::RoutingTable& table, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  std::vector<std::shared_ptr<const LoadedVersion>> versions;
  auto remaining_slots = std::exchange(slots_, {});
  const auto retain = [&](const std::string& digest)
                          ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) -> Slot& {
    Slot& slot = slots_.insert(remaining_slots.extract(digest)).position->second;
    if (slot.version) versions.push_back(slot.version);
    return slot;
  };
  for (const internal::VersionEntry* entry : cluster::ListVersions(table)) {
    const std::string& digest = entry->manifest().digest();
    if (remaining_slots.contains(digest)) retain(digest).last_listed_time = now;
  }
  for (size_t i = 0; i < kMaxDepartedCount && !remaining_slots.empty(); ++i) {
    const auto newest = std::ranges::max_element(
        remaining_slots, {}, [](const auto& item) { return item.second.last_listed_time; });
    if (now - newest->second.last_listed_time > kDepartedRetention) break;
    retain(newest->first);
  }
  const internal::NodeEntry* node = cluster::FindNode(table, node_name_);
  if (remaining_slots.empty() || node == nullptr) return versions;
  const std::set<std::string_view> retired_digests = ListRetiredSegments(table, *node);
  const auto is_retired = [&](const internal::SegmentReference& segment) {
    return retired_digests.contains(segment.blob().digest());
  };
  for (auto next = remaining_slots.begin(); next != remaining_slots.end();) {
    const auto& [digest, slot] = *next++;
    if (slot.version && (IsRetiredVersion(table, digest) ||
                         std::ranges::any_of(slot.version->manifest.segments(), is_retired))) {
      retain(digest);
    }
  }
  return versions;
}

std::shared_ptr<const LoadedVersion> VersionCache::FindVersion(
    const std::string& manifest_digest) const {
  const absl::MutexLock lock(&mutex_);
  const auto found = slots_.find(manifest_digest);
  return found == slots_.end() ? nullptr : found->second.version;
}

}  // namespace lockstep::node
