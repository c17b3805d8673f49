#include "node/replicas/replica_probe.h"

#include <sys/resource.h>

#include <algorithm>
#include <random>

#include "absl/random/random.h"
#include "common/process.h"
#include "index/searcher.h"

namespace lockstep::node {
namespace {

constexpr size_t kReplayQueryCount = 64;
// A sub-query asks for about this many hits per shard at the warm-up k.
constexpr uint32_t kHitsPerShard = 12;
// The reference scan reads this many bytes, in windows at random offsets.
constexpr size_t kScanBytes = 128 << 10;
constexpr size_t kScanWindowBytes = 4 << 10;
constexpr size_t kCacheLineBytes = 64;

int64_t CountThreadPageFaults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

// Returns the CPU seconds of a serial hash, whose speed does not depend on the bytes. It allocates
// nothing, because that could fault.
double MeasureScanCost(std::span<const std::byte> bytes, double slowdown, uint32_t seed) {
  const size_t window_bytes = std::min(bytes.size(), kScanWindowBytes);
  const auto visit_windows = [&](const auto& visit) {
    std::minstd_rand random(seed);
    for (size_t i = 0; i < kScanBytes / window_bytes; ++i) {
      visit(bytes.subspan(random() % (bytes.size() / window_bytes) * window_bytes, window_bytes));
    }
  };
  // A warm replica is larger than the caches too, so cache misses must not count. A prefetch does
  // not fault, so a page that is not mapped still costs its fault in full.
  visit_windows([](std::span<const std::byte> window) {
    for (size_t i = 0; i < window.size(); i += kCacheLineBytes) __builtin_prefetch(&window[i]);
  });
  const Duration start_time = GetThreadCpuTime();
  {
    const SlowdownScope scope(slowdown);
    visit_windows([](std::span<const std::byte> window) {
      uint64_t hash = 0;
      for (const std::byte value : window)
        hash = (hash ^ std::to_integer<uint64_t>(value)) * 0x100000001b3;
      // Keeps the compiler from removing the scan.
      [[maybe_unused]] const volatile uint64_t result = hash;
    });
  }
  return ToSeconds(GetThreadCpuTime() - start_time);
}

}  // namespace

absl::Status CheckExpectedAnswers(const LoadedVersion& version, const Replica& replica,
                                  const internal::SegmentAnswers& expected) {
  std::vector<std::vector<index::Hit>> answers;
  for (const internal::ExpectedAnswer& answer : expected.answers()) {
    std::vector<index::Hit>& hits = answers.emplace_back(answer.ids_size());
    for (int rank = 0; rank < answer.ids_size(); ++rank)
      hits[rank] = {answer.ids(rank), answer.scores(rank)};
  }
  index::Searcher searcher;
  return version.canary.CheckSegment(searcher, *replica.segment, version.quantizer.get(), answers);
}

WarmRound MeasureWarmRound(const Replica& replica, const FaultInjector& faults) {
  const uint32_t seed = absl::Uniform<uint32_t>(absl::InsecureBitGen());
  const std::vector<std::byte> warm_bytes(std::min(replica.bytes.size(), 2 * kScanWindowBytes));
  WarmRound round{.warm_scan_cost = MeasureScanCost(warm_bytes, 1, seed)};
  const double slowdown = faults.ChargeReplica(replica, 0, Clock::now());
  const int64_t page_fault_count = CountThreadPageFaults();
  round.scan_cost = MeasureScanCost(replica.bytes, slowdown, seed);
  round.had_page_fault = CountThreadPageFaults() > page_fault_count;
  return round;
}

void ReplaySamples(const LoadedVersion& version, const Replica& replica,
                   const FaultInjector& faults) {
  absl::InsecureBitGen random;
  std::vector<index::SearchQuery> queries;
  while (queries.size() < kReplayQueryCount && !version.GetSampleQueries().values.empty()) {
    const size_t row = random() % version.GetSampleQueries().GetRowCount();
    queries.push_back({.segments = {&replica.segment, 1},
                       .vector = version.GetSampleQueries().GetRow(row),
                       .calibration = version.calibration.get(),
                       .k = LoadedVersion::kWarmUpK,
                       .limit = kHitsPerShard});
  }
  const SlowdownScope scope(faults.ChargeReplica(replica, kReplayQueryCount, Clock::now()));
  index::Searcher().Search(queries, version.quantizer.get());
}

}  // namespace lockstep::node
