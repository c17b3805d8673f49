#include "tools/capacity/search_cost.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>

#include "common/page_buffer.h"
#include "common/parallel.h"
#include "common/process.h"
#include "index/filter/filter_matcher.h"
#include "index/merged_lists.h"
#include "index/quantizer.h"
#include "index/query_planner.h"
#include "index/searcher.h"
#include "index/segment/segment.h"
#include "manifest/manifest.h"
#include "router/core/options.h"
#include "router/core/sub_query.h"

namespace lockstep::capacity {

struct LoadedVersion {
  std::shared_ptr<const index::Quantizer> quantizer;
  std::unique_ptr<index::QueryPlanner> planner;
  // By shard.
  std::vector<PageBuffer> buffers;
  std::vector<std::unique_ptr<index::Segment>> owned_segments;
  std::vector<const index::Segment*> segments;
};

namespace {

// What one host of a query searches.
struct HostShards {
  std::span<const index::Segment* const> segments;
  std::vector<std::shared_ptr<const index::MergedLists>> merged_lists;
  uint32_t limit = 0;
};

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

absl::StatusOr<LoadedVersion> LoadVersion(store::Store& store, const internal::Manifest& manifest) {
  LoadedVersion version;
  if (manifest.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                              store::ReadBlob(store, manifest.quantizer()));
    LOCKSTEP_ASSIGN_OR_RETURN(version.quantizer, index::Quantizer::Parse(bytes));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      version.planner, index::QueryPlanner::Create(manifest::GetSchema(manifest), version.quantizer,
                                                   manifest.calibration()));
  const size_t shard_count = manifest.segments_size();
  version.buffers.resize(shard_count);
  version.owned_segments.resize(shard_count);
  version.segments.resize(shard_count);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_count, [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(version.buffers[shard],
                              ReadIntoPages(store, manifest.segments(shard).blob()));
    LOCKSTEP_ASSIGN_OR_RETURN(version.owned_segments[shard],
                              index::Segment::Open(version.buffers[shard].GetBytes()));
    version.segments[shard] = version.owned_segments[shard].get();
    return absl::OkStatus();
  }));

  return version;
}

// Adds the CPU time of the whole batch to `total`.
absl::Status RunBatch(const LoadedVersion& version, std::span<const HostShards> hosts,
                      std::span<const index::PlanRequest> requests, index::Searcher& searcher,
                      BatchCost& total) {
  const Duration start_time = GetThreadCpuTime();
  const std::vector<index::QueryPlan> plans = version.planner->PlanQueries(requests);
  const Duration plan_end_time = GetThreadCpuTime();
  std::vector<index::SearchQuery> queries(requests.size());
  for (const HostShards& host : hosts) {
    for (size_t index = 0; index < requests.size(); ++index) {
      queries[index] = {.segments = host.segments,
                        .vector = requests[index].vector,
                        .plan = plans[index].bytes,
                        .limit = host.limit,
                        .filter = requests[index].filter};
      queries[index].merged_lists = host.merged_lists;
    }
    for (const auto& result : searcher.Search(queries, version.quantizer.get())) {
      LOCKSTEP_RETURN_IF_ERROR(result.status());
    }
  }
  total.plan_time += plan_end_time - start_time;
  total.search_time += GetThreadCpuTime() - plan_end_time;
  return absl::OkStatus();
}

absl::StatusOr<BatchCost> MeasureBatchSize(const LoadedVersion& version,
                                           std::span<const HostShards> hosts,
                                           index::MatrixView queries, const CostOptions& options,
                                           uint32_t batch_size) {
  const index::TagFilter* filter =
      index::HasConditions(&options.filter) ? &options.filter : nullptr;
  const TimePoint end_time = Clock::now() + options.duration_per_batch_size;
  std::atomic<uint64_t> next_row = 0;
  std::atomic<int64_t> query_count = 0;
  std::vector<BatchCost> totals(options.thread_count);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(options.thread_count, [&](size_t thread) {
    index::Searcher searcher;
    std::vector<index::PlanRequest> requests(batch_size, {.k = options.k, .filter = filter});
    // The first batch allocates the searcher's memory, and does not count.
    BatchCost warm_up;
    for (int batch = 0; batch < 2 || Clock::now() < end_time; ++batch) {
      for (index::PlanRequest& request : requests) {
        request.vector = queries.GetRow(next_row++ % queries.GetRowCount());
      }
      LOCKSTEP_RETURN_IF_ERROR(
          RunBatch(version, hosts, requests, searcher, batch == 0 ? warm_up : totals[thread]));
      if (batch > 0) query_count += batch_size;
    }
    return absl::OkStatus();
  }));
  BatchCost cost{.batch_size = batch_size};
  for (const BatchCost& total : totals) {
    cost.plan_time += total.plan_time / query_count.load();
    cost.search_time += total.search_time / query_count.load();
  }
  return cost;
}

}  // namespace

absl::StatusOr<CostMeter> CostMeter::Open(store::Store& store, const std::string& version,
                                          index::MatrixView queries) {
  LOCKSTEP_ASSIGN_OR_RETURN(const manifest::StoredManifest stored,
                            manifest::ReadManifest(store, version));
  const internal::Manifest& manifest = stored.manifest;
  if (queries.dimension != manifest.dimension() || queries.values.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("there are {} queries of dimension {}, expected at least 1 of dimension {}",
                    queries.GetRowCount(), queries.dimension, manifest.dimension()));
  }
  if (!std::ranges::all_of(queries.values, [](float value) { return std::isfinite(value); })) {
    return absl::InvalidArgumentError("a query has a value that is not finite");
  }
  CostMeter meter;
  meter.queries_ = queries;
  VersionSize& size = meter.size_;
  size = {manifest::GetRowCount(manifest), static_cast<uint32_t>(manifest.segments_size())};
  for (const auto& segment : manifest.segments()) {
    size.size_bytes += segment.blob().size_bytes() + segment.merged_size_bytes();
  }
  if (size.size_bytes > GetAvailableMemoryBytes()) {
    return absl::ResourceExhaustedError(
        fmt::format("version \"{}\" has {} bytes, but this machine has {} bytes of memory", version,
                    size.size_bytes, GetAvailableMemoryBytes()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedVersion loaded, LoadVersion(store, manifest));
  meter.version_ = std::make_shared<const LoadedVersion>(std::move(loaded));
  return meter;
}

absl::StatusOr<std::vector<BatchCost>> CostMeter::MeasureCost(const CostOptions& options,
                                                              uint32_t host_count) const {
  std::vector<HostShards> hosts(host_count);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(host_count, [&](size_t index) -> absl::Status {
    const size_t first = index * size_.shard_count / host_count;
    const size_t count = (index + 1) * size_.shard_count / host_count - first;
    HostShards& host = hosts[index];
    host.segments = std::span(version_->segments).subspan(first, count);
    host.limit = router::ComputeLimit(options.k, static_cast<double>(count) / size_.shard_count,
                                      router::EngineOptions().truncation_margin);
    LOCKSTEP_ASSIGN_OR_RETURN(host.merged_lists, index::MergedLists::MergeAll(host.segments));
    return absl::OkStatus();
  }));
  std::vector<BatchCost> costs;
  for (const uint32_t batch_size : {1, 4, 16, 64}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const BatchCost batch,
                              MeasureBatchSize(*version_, hosts, queries_, options, batch_size));
    if (batch_size > 1 && batch_size * batch.GetQueryTime() > host_count * options.max_batch_time)
      break;
    costs.push_back(batch);
  }
  return costs;
}

}  // namespace lockstep::capacity
