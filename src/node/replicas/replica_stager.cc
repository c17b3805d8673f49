#include "node/replicas/replica_stager.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <system_error>
#include <utility>

#include "absl/random/random.h"
#include "common/memory_headroom.h"
#include "common/metrics.h"
#include "common/process.h"
#include "common/units.h"
#include "node/core/segment_sources.h"
#include "node/replicas/replica_probe.h"

namespace lockstep::node {
namespace {

// Bounds the CPU time that a replica uses while it stays cold on an idle node.
constexpr Duration kColdRoundPause = std::chrono::milliseconds(20);
// Interference can fail a few windows of a warm replica. One that needs more rounds is cold.
constexpr size_t kUnpausedRoundCount = 16;
// Memory is used as it is written, so other loads and processes can take the headroom during a
// fetch.
constexpr uint64_t kHeadroomCheckIntervalBytes = 8 << 20;
// A prefetch waits this long for a mirror's copy. If the mirror is slow because the store is, a
// second read of the store would delay both.
constexpr Duration kPrefetchStoreDelay = std::chrono::minutes(1);

void CountGateOutcome(const std::string& outcome) {
  GetCounter("lockstep_node_warm_gate_total", "Replicas that left the warm gate, by outcome.",
             {{"outcome", outcome}})
      .Increment();
}

// The steps before a replica serves, each paced by the node's staging rate.
class ReplicaStager {
 public:
  ReplicaStager(const ReplicaEnvironment& environment, const LoadAction& action,
                std::stop_token stop_token)
      : environment_(environment), action_(action), stop_token_(std::move(stop_token)) {}

  absl::StatusOr<std::unique_ptr<OwnedReplica>> RunSteps(const StateCallback& on_state) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto version, environment_.versions.LoadVersion(
                                                      action_.manifest, *environment_.get_table()));
    const TimePoint start_time = Clock::now();
    LOCKSTEP_ASSIGN_OR_RETURN(cluster::LoadedBlob blob, FetchSegment(*version));
    spdlog::info("read {} from {} in {:.3f} s", DescribeLoad(action_),
                 blob.fetched ? "the network" : "the disk cache",
                 ToSeconds(Clock::now() - start_time));
    GetCounter("lockstep_node_segment_reads_total", "Verified segments by their source.",
               {{"source", blob.fetched ? "remote" : "disk_cache"}})
        .Increment();
    on_state(internal::REPLICA_STATE_LOADING, blob.fetched);
    auto owned = std::make_unique<OwnedReplica>();
    owned->buffer = std::move(blob.buffer);
    owned->offer = std::move(blob.offer);
    auto segment = index::Segment::Open(owned->buffer.GetBytes());
    if (!segment.ok()) return absl::DataLossError(segment.status().message());
    owned->segment = *std::move(segment);
    LOCKSTEP_RETURN_IF_ERROR(CheckSegmentMatches(*owned->segment, *version, action_.shard));
    owned->replica.bytes = owned->buffer.GetBytes();
    owned->replica.segment = owned->segment.get();
    owned->replica.quantizer = version->quantizer;
    owned->replica.load_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(CheckExpectedAnswers(*version, owned->replica,
                                                  version->samples.segment_answers(action_.shard)));
    on_state(internal::REPLICA_STATE_WARMING, false);
    LOCKSTEP_RETURN_IF_ERROR(WaitUntilWarm(*version, owned->replica));
    return owned;
  }

  absl::Status CacheSegment(const Prefetch& prefetch) {
    cluster::BlobRequest request = {
        .peer_addresses = prefetch.peer_addresses,
        .on_chunk = [this](size_t chunk_bytes) { return PaceChunk(chunk_bytes); },
        .on_store_read = [this] { return YieldToAppend(); }};
    request.blob.set_digest(action_.segment.digest());
    request.blob.set_size_bytes(action_.segment.size_bytes());
    if (!prefetch.reads_store) request.store_delay = kPrefetchStoreDelay;
    absl::Status status;
    RunFetch([&] { return status = environment_.blob_cache.CacheBlob(request); });
    return status;
  }

 private:
  absl::StatusOr<cluster::LoadedBlob> FetchSegment(const LoadedVersion& version) {
    const auto& segments = version.manifest.segments();
    const internal::BlobReference* blob =
        std::cmp_less(action_.shard, segments.size()) ? &segments[action_.shard].blob() : nullptr;
    if (blob == nullptr || blob->digest() != action_.segment.digest() ||
        blob->size_bytes() != action_.segment.size_bytes()) {
      return absl::DataLossError("the routing table and the manifest name different segments");
    }
    const cluster::TablePointer table = environment_.get_table();
    // If peers serve a segment of the staged version, this load is what delays the rollout.
    const bool is_awaited =
        action_.repair || cluster::ContainsManifest(table->staged_versions(), version.digest);
    SegmentSources sources = ChooseSegmentSources(
        *table, environment_.node_name, action_.segment.digest(), action_.shard, absl::BitGen()());
    const cluster::BlobRequest request = {
        .blob = *blob,
        .peer_addresses = std::move(sources.peer_addresses),
        .on_chunk = [this](size_t chunk_bytes) { return PaceChunk(chunk_bytes); },
        .on_store_read = [this] { return YieldToAppend(); },
        .allocate_buffer = std::bind_front(&PagePool::AllocateBuffer, &environment_.page_pool),
        .release_buffer = std::bind_front(&PagePool::RecycleBuffer, &environment_.page_pool),
        .store_delay = sources.store_delay,
        .complete_peer_count = sources.serving_peer_count,
        .adds_store_to_peers = is_awaited,
        .offers_memory = true};
    absl::StatusOr<cluster::LoadedBlob> loaded;
    RunFetch([&] { return (loaded = environment_.blob_cache.LoadBlob(request)).status(); });
    return loaded;
  }

  // Calls `fetch` at the priority that the pacer chooses, and again if it has starved.
  void RunFetch(const std::function<absl::Status()>& fetch) {
    has_idle_priority_ = !action_.repair && environment_.pacer.ShouldUseIdlePriority(Clock::now());
    if (has_idle_priority_) {
      // A thread cannot raise its priority again, so this one stays in reserve for a starved fetch.
      auto status = std::async(std::launch::async, [&] {
        SetIdleThreadPriority();
        return fetch();
      });
      if (!absl::IsAborted(status.get())) return;
      has_idle_priority_ = false;
    }
    fetch().IgnoreError();
  }

  absl::Status PauseThread(Duration pause) const {
    return SleepFor(pause, stop_token_) ? absl::OkStatus()
                                        : absl::CancelledError("the load was cancelled");
  }

  // A repair is exempt.
  absl::Status YieldToAppend() const {
    while (!action_.repair) {
      const Duration pause = environment_.pacer.YieldToAppend(Clock::now());
      if (pause == Duration()) break;
      GetCounter("lockstep_node_fetch_pause_seconds_total",
                 "Time for which streams from the store have yielded to the change log.")
          .Increment(ToSeconds(pause));
      LOCKSTEP_RETURN_IF_ERROR(PauseThread(pause));
    }
    return absl::OkStatus();
  }

  // Called by every thread of the fetch, each of which ends with the load.
  absl::Status PaceChunk(size_t chunk_bytes) {
    const uint64_t fetched_bytes = fetched_bytes_ += chunk_bytes;
    if (fetched_bytes % kHeadroomCheckIntervalBytes < chunk_bytes) {
      LOCKSTEP_RETURN_IF_ERROR(CheckMemoryHeadroom(chunk_bytes));
    }
    if (has_idle_priority_ && environment_.pacer.DetectStarvation(
                                  GetThreadCpuTime(), GetThreadRunQueueTime(), Clock::now())) {
      return absl::AbortedError("no core is idle");
    }
    thread_local Duration charged_cpu_time{};
    return PauseThread(
        std::max(environment_.pacer.ChargeWork(StagingPacer::kLoadBytes, chunk_bytes, Clock::now()),
                 ChargeCpuTime(StagingPacer::kLoadCpuSeconds, charged_cpu_time)));
  }

  // Charges the thread's CPU time beyond `charged_cpu_time`, and advances that. A repair is exempt.
  Duration ChargeCpuTime(StagingPacer::Resource resource, Duration& charged_cpu_time) const {
    const Duration start_cpu_time = std::exchange(charged_cpu_time, GetThreadCpuTime());
    if (action_.repair) return {};
    return environment_.pacer.ChargeWork(resource, ToSeconds(charged_cpu_time - start_cpu_time),
                                         Clock::now());
  }

  absl::Status WaitUntilWarm(const LoadedVersion& version, const Replica& replica) const {
    const WarmUpOptions& options = environment_.warm_up;
    const TimePoint start_time = Clock::now();
    Duration charged_cpu_time = GetThreadCpuTime();
    WarmGate gate;
    for (size_t round_count = 1;; ++round_count) {
      gate.AddRound(MeasureWarmRound(replica, environment_.faults));
      const Duration elapsed = Clock::now() - start_time;
      if (gate.IsWarm()) {
        CountGateOutcome("passed");
        spdlog::info("{} is warm after {} rounds in {:.3f} s", DescribeLoad(action_), round_count,
                     ToSeconds(elapsed));
        return absl::OkStatus();
      }
      const std::string cost =
          fmt::format("the reference scan costs {:.2f}x its warm cost", gate.GetScanRatio());
      if (elapsed >= std::min(options.sole_replica_timeout, options.timeout) &&
          IsSoleReplica(*environment_.get_table(), environment_.node_name,
                        action_.segment.digest())) {
        CountGateOutcome("admitted_cold");
        spdlog::warn("{} is admitted cold as the only replica of its shard: {}",
                     DescribeLoad(action_), cost);
        return absl::OkStatus();
      }
      // The round count keeps a pause of this process from failing a replica that was not measured.
      if (round_count <= kUnpausedRoundCount) continue;
      if (elapsed >= options.timeout) {
        CountGateOutcome("timed_out");
        return absl::DataLossError(fmt::format("the warm gate did not pass within {}: {}",
                                               FormatDuration(options.timeout), cost));
      }
      ReplaySamples(version, replica, environment_.faults);
      LOCKSTEP_RETURN_IF_ERROR(PauseThread(std::max(
          kColdRoundPause, ChargeCpuTime(StagingPacer::kWarmUpCpuSeconds, charged_cpu_time))));
    }
  }

  const ReplicaEnvironment& environment_;
  const LoadAction& action_;
  const std::stop_token stop_token_;
  bool has_idle_priority_ = false;
  std::atomic<uint64_t> fetched_bytes_ = 0;
};

template <typename Task>
auto CatchResourceErrors(const Task& task) -> decltype(task()) {
  try {
    return task();
  } catch (const std::bad_alloc&) {
    return absl::ResourceExhaustedError("out of memory: an allocation failed");
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(fmt::format("cannot start a thread: {}", error.what()));
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<OwnedReplica>> StageReplica(const ReplicaEnvironment& environment,
                                                           const LoadAction& action,
                                                           const StateCallback& on_state,
                                                           const std::stop_token& stop_token) {
  return CatchResourceErrors(
      [&] { return ReplicaStager(environment, action, stop_token).RunSteps(on_state); });
}

absl::Status PrefetchSegment(const ReplicaEnvironment& environment, const Prefetch& prefetch,
                             const std::stop_token& stop_token) {
  return CatchResourceErrors(
      [&] { return ReplicaStager(environment, prefetch.load, stop_token).CacheSegment(prefetch); });
}

}  // namespace lockstep::node
