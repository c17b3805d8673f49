#include "node/replicas/replica_probe.h"

#include <sys/resource.h>

#include <algorithm>

#include "common/process.h"
#include "manifest/manifest.h"

namespace lockstep::node {
namespace {

constexpr size_t kRoundQueryCount = 4;
constexpr size_t kReplayQueryCount = 64;
constexpr size_t kCostQueryCount = 32;
constexpr size_t kCostRoundCount = 3;
constexpr size_t kMaxCostSegmentCount = 12;
// A sub-query asks for about this many hits per shard at the warm-up k.
constexpr uint32_t kHitsPerShard = 12;
// The reference scan reads this many bytes, in windows at random offsets.
constexpr size_t kScanBytes = 128 << 10;
constexpr size_t kScanWindowBytes = 4 << 10;
constexpr size_t kCacheLineBytes = 64;

rusage GetThreadUsage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage;
}

// A serial hash, whose speed does not depend on the bytes.
uint64_t ScanWindow(std::span<const std::byte> window, uint64_t hash) {
  for (const std::byte value : window)
    hash = (hash ^ std::to_integer<uint64_t>(value)) * 0x100000001b3;
  return hash;
}

// Returns a serving replica of `schema` whose row count is within a factor of 2 of `row_count`.
std::pair<const LoadedVersion*, const Replica*> FindComparableReplica(const Catalog& catalog,
                                                                      const index::Schema& schema,
                                                                      size_t row_count) {
  for (const ServedVersion& version : catalog.versions) {
    if (version.loaded->schema != schema) continue;
    for (const auto& replica : version.replicas) {
      if (!replica) continue;
      const size_t other_count = replica->segment->GetRowCount();
      if (other_count < 2 * row_count && row_count < 2 * other_count) {
        return {version.loaded.get(), replica.get()};
      }
    }
  }
  return {};
}

// The segments on which the cost of a version is measured, largest first.
struct CostSample {
  const LoadedVersion* version = nullptr;
  std::vector<const index::Segment*> segments;
};

// The first sample is that of `version`, whose `segment` is not in `catalog` yet.
std::vector<CostSample> ChooseCostSamples(const LoadedVersion& version,
                                          const index::Segment& segment, const Catalog& catalog) {
  std::vector<CostSample> samples = {{&version, {&segment}}};
  for (const ServedVersion& served : catalog.versions) {
    CostSample& sample = served.loaded->digest == version.digest
                             ? samples.front()
                             : samples.emplace_back(CostSample{served.loaded.get()});
    for (const auto& replica : served.replicas) {
      if (replica) sample.segments.push_back(replica->segment);
    }
  }
  // Where the segments of a sub-query share its fixed cost, their number must be equal.
  size_t segment_count = kMaxCostSegmentCount;
  for (const CostSample& sample : samples) {
    if (sample.version->GetSearchTraits().scans_all_rows) continue;
    segment_count = std::min(segment_count, sample.segments.size());
  }
  for (CostSample& sample : samples) {
    std::ranges::sort(sample.segments, std::greater(), &index::Segment::GetRowCount);
    sample.segments.resize(sample.version->GetSearchTraits().scans_all_rows ? 1 : segment_count);
  }
  return samples;
}

// Returns the sample's size in shards of its version's average size. A search of a tiny segment is
// mostly fixed cost, so a segment counts as a quarter of a shard at least.
double CountAverageShards(const CostSample& sample) {
  const internal::Manifest& manifest = sample.version->manifest;
  const double average_row_count =
      std::max<double>(1, manifest::GetRowCount(manifest)) / manifest.segments_size();
  double shard_count = 0;
  for (const index::Segment* segment : sample.segments) {
    shard_count += std::max(0.25, segment->GetRowCount() / average_row_count);
  }
  return shard_count;
}

index::SearchQuery MakeSampleQuery(const LoadedVersion& version, size_t sample_index,
                                   std::span<const index::Segment* const> segments) {
  return {.segments = segments,
          .vector = version.GetSampleQueries().GetRow(sample_index),
          .plan = version.warm_up_plans[sample_index].bytes,
          .limit = static_cast<uint32_t>(kHitsPerShard * segments.size())};
}

}  // namespace

ReplicaProbe::ReplicaProbe(const LoadedVersion& version, const Replica& replica,
                           const FaultInjector& faults)
    : version_(version),
      replica_(replica),
      faults_(faults),
      warm_bytes_(std::min(replica.bytes.size(), 2 * kScanWindowBytes)) {}

absl::Status ReplicaProbe::CheckExpectedAnswers(const internal::SegmentAnswers& expected) {
  std::vector<std::vector<index::Hit>> answers;
  for (const internal::ExpectedAnswer& answer : expected.answers()) {
    std::vector<index::Hit>& hits = answers.emplace_back(answer.ids_size());
    for (int rank = 0; rank < answer.ids_size(); ++rank)
      hits[rank] = {answer.ids(rank), answer.scores(rank)};
  }
  index::Searcher searcher = searchers_->TakeSearcher();
  absl::Status status =
      version_.canary.CheckSegment(searcher, *replica_.segment, version_.quantizer.get(), answers);
  searchers_->ReturnSearcher(std::move(searcher));
  return status;
}

WarmRound ReplicaProbe::MeasureRound(const Catalog& catalog) {
  WarmRound round;
  const rusage start_usage = GetThreadUsage();
  round.search_cost = MeasureSearchCost(version_, replica_);
  const double slowdown = faults_.ChargeReplica(replica_, 0, Clock::now());
  const rusage scan_start_usage = GetThreadUsage();
  round.scan_cost = MeasureScanCost(replica_.bytes, slowdown);
  const rusage end_usage = GetThreadUsage();
  // A search also has minor faults from its own allocations, which say nothing about the replica.
  round.had_page_fault = end_usage.ru_majflt > start_usage.ru_majflt ||
                         end_usage.ru_minflt > scan_start_usage.ru_minflt;
  round.warm_scan_cost = MeasureScanCost(warm_bytes_, 1);
  const auto [serving_version, serving_replica] =
      FindComparableReplica(catalog, version_.schema, replica_.segment->GetRowCount());
  if (serving_replica != nullptr) {
    round.serving_search_cost = MeasureSearchCost(*serving_version, *serving_replica);
  }
  next_sample_index_ += kRoundQueryCount;
  return round;
}

void ReplicaProbe::ReplaySamples() {
  SearchSamples(version_, {&replica_.segment, 1}, kReplayQueryCount,
                faults_.ChargeReplica(replica_, kReplayQueryCount, Clock::now()));
  next_sample_index_ += kReplayQueryCount;
}

void ReplicaProbe::MeasureQueryCosts(const Catalog& catalog) {
  const std::vector<CostSample> samples = ChooseCostSamples(version_, *replica_.segment, catalog);
  // The rounds repeat one batch, because live traffic keeps only the serving version in the caches.
  // The minimum leaves out the first round's cache misses, and interference.
  std::vector<double> min_seconds(samples.size(), std::numeric_limits<double>::infinity());
  for (size_t round = 0; round < kCostRoundCount; ++round) {
    for (size_t i = 0; i < samples.size(); ++i) {
      min_seconds[i] =
          std::min(min_seconds[i], MeasureQuerySeconds(*samples[i].version, samples[i].segments));
    }
  }
  for (size_t i = 0; i < samples.size(); ++i) {
    samples[i].version->cpu_seconds_per_shard_query =
        min_seconds[i] / CountAverageShards(samples[i]);
  }
}

double ReplicaProbe::MeasureQuerySeconds(const LoadedVersion& version,
                                         std::span<const index::Segment* const> segments) {
  if (version.warm_up_shards.empty())
    return SearchSamples(version, segments, kCostQueryCount, 1).cpu_seconds / kCostQueryCount;
  // A shard of cells costs nothing for the queries that skip it, though their search would be the
  // longest.
  std::vector<std::vector<const index::Segment*>> searched_segments(version.warm_up_shards.size());
  std::vector<index::SearchQuery> queries;
  size_t count = 0;
  for (; count < searched_segments.size() && queries.size() < kCostQueryCount; ++count) {
    std::ranges::copy_if(
        segments, std::back_inserter(searched_segments[count]), [&](const index::Segment* segment) {
          return std::ranges::binary_search(version.warm_up_shards[count], segment->GetShard());
        });
    if (!searched_segments[count].empty())
      queries.push_back(MakeSampleQuery(version, count, searched_segments[count]));
  }
  return queries.empty() ? 0 : RunQueries(version, queries, 1).cpu_seconds / count;
}

ReplicaProbe::BatchCost ReplicaProbe::SearchSamples(const LoadedVersion& version,
                                                    std::span<const index::Segment* const> segments,
                                                    size_t query_count, double slowdown) {
  std::vector<index::SearchQuery> queries;
  for (size_t i = 0; i < query_count && !version.warm_up_plans.empty(); ++i) {
    const size_t sample_index = (next_sample_index_ + i) % version.warm_up_plans.size();
    queries.push_back(MakeSampleQuery(version, sample_index, segments));
  }
  return RunQueries(version, queries, slowdown);
}

ReplicaProbe::BatchCost ReplicaProbe::RunQueries(const LoadedVersion& version,
                                                 std::span<const index::SearchQuery> queries,
                                                 double slowdown) {
  BatchCost cost;
  index::Searcher searcher = searchers_->TakeSearcher();
  const Duration start_time = GetThreadCpuTime();
  {
    const SlowdownScope scope(slowdown);
    for (const auto& result : searcher.Search(queries, version.quantizer.get())) {
      if (result.ok()) cost.scanned_row_count += result->scanned_row_count;
    }
  }
  cost.cpu_seconds = ToSeconds(GetThreadCpuTime() - start_time);
  searchers_->ReturnSearcher(std::move(searcher));
  return cost;
}

double ReplicaProbe::MeasureSearchCost(const LoadedVersion& version, const Replica& replica) {
  const BatchCost cost =
      SearchSamples(version, {&replica.segment, 1}, kRoundQueryCount,
                    faults_.ChargeReplica(replica, kRoundQueryCount, Clock::now()));
  return cost.cpu_seconds / std::max<uint64_t>(1, cost.scanned_row_count);
}

double ReplicaProbe::MeasureScanCost(std::span<const std::byte> bytes, double slowdown) {
  const size_t window_bytes = std::min(bytes.size(), kScanWindowBytes);
  std::uniform_int_distribution<size_t> draw_index(0, bytes.size() / window_bytes - 1);
  scan_windows_.resize(kScanBytes / window_bytes);
  for (auto& window : scan_windows_) {
    window = bytes.subspan(draw_index(random_) * window_bytes, window_bytes);
    // A warm replica is larger than the caches too, so cache misses must not count. A prefetch does
    // not fault, so a page that is not mapped still costs its fault in full.
    for (size_t offset = 0; offset < window_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(&window[offset]);
    }
  }
  const Duration start_time = GetThreadCpuTime();
  {
    const SlowdownScope scope(slowdown);
    uint64_t hash = 0;
    for (const auto& window : scan_windows_) hash = ScanWindow(window, hash);
    // Keeps the compiler from removing the scan.
    [[maybe_unused]] const volatile uint64_t result = hash;
  }
  return ToSeconds(GetThreadCpuTime() - start_time);
}

}  // namespace lockstep::node
