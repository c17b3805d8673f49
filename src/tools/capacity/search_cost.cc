#include "tools/capacity/search_cost.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "common/page_buffer.h"
#include "common/parallel.h"
#include "common/process.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/merged_lists.h"
#include "index/quantizer.h"
#include "node/replicas/search_timer.h"
#include "node/serving/scheduling/circular_scan.h"
#include "query/attribute_query.h"
#include "query/query_filter.h"
#include "router/core/queries/hit_selector.h"
#include "version/manifest.h"

namespace lockstep::capacity {
namespace {

// The cost of a further host comes from a query that is split this many ways.
constexpr uint32_t kSplitHostCount = 4;
// A saturated node forms such batches however long they take.
constexpr uint32_t kMinFullBatchSize = 32;

absl::StatusOr<PageBuffer> ReadIntoPages(store::Store& store, const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, PageBuffer::Allocate(blob.size_bytes()));
  std::span<std::byte> unfilled = buffer.GetBytes();
  LOCKSTEP_RETURN_IF_ERROR(store::StreamBlob(store, blob, [&](std::string_view chunk) {
    const size_t size_bytes = std::min(chunk.size(), unfilled.size());
    std::memcpy(unfilled.data(), chunk.data(), size_bytes);
    unfilled = unfilled.subspan(size_bytes);
    return absl::OkStatus();
  }));
  return buffer;
}

class CostMeter {
 public:
  CostMeter(index::MatrixView queries, const CostOptions& options)
      : queries_(queries), options_(options) {}

  absl::Status LoadVersion(store::Store& store, const internal::Manifest& manifest) {
    const auto loaded = std::make_shared<node::LoadedVersion>();
    loaded->manifest = manifest;
    loaded->schema = version::GetSchema(manifest);
    LOCKSTEP_RETURN_IF_ERROR(PrepareSubQuery(manifest));
    if (manifest.has_quantizer()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                                store::ReadBlob(store, manifest.quantizer()));
      LOCKSTEP_ASSIGN_OR_RETURN(loaded->quantizer, index::Quantizer::Parse(bytes));
      LOCKSTEP_ASSIGN_OR_RETURN(const auto calibration,
                                index::ParseCalibration(manifest.calibration()));
      loaded->calibration = std::make_shared<const index::CalibratedParameters>(calibration);
    }
    replica_snapshot_->blocklist = std::make_shared<cluster::Blocklist>();
    version_.loaded = loaded;
    version_.replicas.resize(manifest.segments_size());
    buffers_.resize(manifest.segments_size());
    segments_.resize(manifest.segments_size());
    return RunInParallel(segments_.size(), [&](size_t shard) -> absl::Status {
      LOCKSTEP_ASSIGN_OR_RETURN(buffers_[shard],
                                ReadIntoPages(store, manifest.segments(shard).blob()));
      LOCKSTEP_ASSIGN_OR_RETURN(segments_[shard], index::Segment::Open(buffers_[shard].GetBytes()));
      const auto replica = std::make_shared<node::Replica>();
      replica->segment = segments_[shard].get();
      version_.replicas[shard] = replica;
      return absl::OkStatus();
    });
  }

  // Gives each host an equal part of the shards, with merged lists of its own.
  absl::Status SplitShards(size_t host_count) {
    hosts_.assign(host_count, {});
    version_.merged_lists.clear();
    for (size_t shard = 0; shard < segments_.size(); ++shard) {
      hosts_[shard * host_count / segments_.size()].push_back(shard);
    }
    for (const std::vector<uint32_t>& shards : hosts_) {
      std::vector<const index::Segment*> segments(shards.size());
      std::ranges::transform(shards, segments.begin(),
                             [&](uint32_t shard) { return segments_[shard].get(); });
      LOCKSTEP_ASSIGN_OR_RETURN(const auto lists, index::MergedLists::MergeAll(
                                                      segments, version_.loaded->quantizer.get()));
      std::ranges::copy(lists, std::back_inserter(version_.merged_lists));
    }
    return absl::OkStatus();
  }

  // The threads take as many different queries as fill the duration, so that their repetition finds
  // little in the caches.
  absl::StatusOr<BatchCost> MeasureBatchSize(uint32_t batch_size) const {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(TimeQueries(0, batch_size, batch_size).status());
    const size_t query_count =
        batch_size *
        std::clamp<size_t>(options_.duration_per_batch_size / (Clock::now() - start_time), 1,
                           queries_.GetRowCount() / batch_size + 1);
    std::vector<BatchCost> costs(options_.thread_count);
    LOCKSTEP_RETURN_IF_ERROR(RunInParallel(costs.size(), [&](size_t thread) -> absl::Status {
      LOCKSTEP_ASSIGN_OR_RETURN(costs[thread],
                                TimeQueries(thread * query_count, query_count, batch_size));
      return absl::OkStatus();
    }));
    BatchCost mean{.batch_size = batch_size};
    for (const BatchCost& cost : costs) {
      mean.search_time += cost.search_time / options_.thread_count;
    }
    return mean;
  }

 private:
  // With a group limit, that of the router's first pass.
  absl::Status PrepareSubQuery(const internal::Manifest& manifest) {
    v1::SearchRequest request = options_.request;
    request.set_k(options_.k);
    LOCKSTEP_ASSIGN_OR_RETURN(auto attributes,
                              query::MakeAttributeQuery(request, manifest.columns()));
    const router::HitSelector selector({request, manifest.columns(), std::move(attributes)});
    sub_query_.set_limit(selector.GetPassK());
    *sub_query_.mutable_attribute_query() = selector.GetAttributeQuery();
    if (request.has_filter()) *sub_query_.mutable_filter() = request.filter();
    return absl::OkStatus();
  }

  absl::StatusOr<BatchCost> TimeQueries(size_t first_row, int64_t query_count,
                                        uint32_t batch_size) const {
    BatchCost cost;
    std::vector<node::SearchSample> samples(hosts_.size());
    for (size_t row = first_row; row < first_row + query_count; ++row) {
      const std::span<const float> vector = queries_.GetRow(row % queries_.GetRowCount());
      internal::SubQuery query = sub_query_;
      query.mutable_vector()->Add(vector.begin(), vector.end());
      const Duration start_time = GetThreadCpuTime();
      if (hosts_.size() > 1) node::AddPlan(*version_.loaded, query);
      cost.search_time += GetThreadCpuTime() - start_time;
      for (size_t host = 0; host < hosts_.size(); ++host) {
        samples[host].batch_size = batch_size;
        node::AddSubQuery(replica_snapshot_, version_, hosts_[host], query, samples[host]);
      }
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const auto results,
                              node::TimeSearches(samples, node::FaultInjector()));
    for (const node::SearchCost& result : results)
      cost.search_time += FromSeconds(result.cpu_seconds);
    return cost;
  }

  const index::MatrixView queries_;
  const CostOptions& options_;
  internal::SubQuery sub_query_;
  // By shard.
  std::vector<PageBuffer> buffers_;
  std::vector<std::unique_ptr<index::Segment>> segments_;
  const std::shared_ptr<node::ReplicaSnapshot> replica_snapshot_ =
      std::make_shared<node::ReplicaSnapshot>();
  node::ServedVersion version_;
  // The shards of each.
  std::vector<std::vector<uint32_t>> hosts_;
};

}  // namespace

uint64_t CountIndexBytes(const internal::Manifest& manifest) {
  uint64_t size_bytes = 0;
  for (const auto& segment : manifest.segments()) {
    size_bytes += segment.blob().size_bytes() + segment.merged_size_bytes();
  }
  return size_bytes;
}

absl::StatusOr<VersionCost> MeasureCost(store::Store& store, const internal::Manifest& manifest,
                                        index::MatrixView queries, const CostOptions& options) {
  if (queries.dimension != manifest.dimension() || queries.values.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("there are {} queries of dimension {}, expected at least 1 of dimension {}",
                    queries.GetRowCount(), queries.dimension, manifest.dimension()));
  }
  if (!std::ranges::all_of(queries.values, [](float value) { return std::isfinite(value); })) {
    return absl::InvalidArgumentError("a query has a value that is not finite");
  }
  if (CountIndexBytes(manifest) > GetAvailableMemoryBytes()) {
    return absl::ResourceExhaustedError(
        fmt::format("version {:?} has {} bytes, but this machine has {} bytes of memory",
                    manifest.name(), CountIndexBytes(manifest), GetAvailableMemoryBytes()));
  }
  CostMeter meter(queries, options);
  LOCKSTEP_RETURN_IF_ERROR(meter.LoadVersion(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(meter.SplitShards(1));
  const int host_count = std::min<int>(kSplitHostCount, manifest.segments_size());
  VersionCost cost;
  // The threads of all hosts of that split share a revolution.
  const Duration max_batch_time =
      host_count * options.thread_count * node::CircularScan::kMaxRevolutionTime;
  for (const uint32_t batch_size : {1, 8, 32, 128, 256}) {
    if (batch_size > kMinFullBatchSize &&
        batch_size * cost.batches.back().search_time > max_batch_time) {
      break;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const BatchCost batch, meter.MeasureBatchSize(batch_size));
    cost.batches.push_back(batch);
  }
  if (host_count == 1) return cost;
  LOCKSTEP_RETURN_IF_ERROR(meter.SplitShards(host_count));
  const BatchCost& whole = cost.batches.back();
  LOCKSTEP_ASSIGN_OR_RETURN(const BatchCost split, meter.MeasureBatchSize(whole.batch_size));
  cost.sub_query_time =
      std::max(Duration(), split.search_time - whole.search_time) / (host_count - 1);
  return cost;
}

}  // namespace lockstep::capacity
