#include "router/reporter.h"

#include "cluster/etcd/keys.h"
#include "common/headroom_sampler.h"
#include "common/metrics.h"
#include "net/listener/refusals.h"
#include "router/metrics.h"

namespace lockstep::router {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

WorkerObserver Reporter::MakeObserver(size_t worker_index) {
  return {.on_status =
              [this, worker_index](const EngineStatus& status) {
                {
                  const absl::MutexLock lock(&mutex_);
                  builder_.SetStatus(worker_index, status);
                }
                NotifyChange();
              },
          .on_statistics =
              [this](const Statistics& statistics, Duration hedge_delay) {
                ExportStatistics(statistics, hedge_delay);
                query_monitor_.AddObservations(statistics.observations, Clock::now());
                slow_query_log_.LogQueries(statistics.slow_queries, Clock::now());
                const absl::MutexLock lock(&mutex_);
                builder_.AddStatistics(statistics, Clock::now());
              }};
}

void Reporter::NotifyChange() {
  const absl::MutexLock lock(&mutex_);
  has_changed_ = true;
  changed_.NotifyAll();
}

void Reporter::AnnounceStop() {
  const absl::MutexLock lock(&mutex_);
  is_stopping_ = has_changed_ = true;
  changed_.NotifyAll();
}

bool Reporter::HasReachableNode() const {
  const absl::MutexLock lock(&mutex_);
  return builder_.HasReachableNode();
}

void Reporter::PublishReports(const internal::RouterReport& identity, RoutesSource& routes_source,
                              cluster::Member& member, const std::stop_token& stop_token) {
  prometheus::Gauge& epoch_gauge = GetGauge("lockstep_router_epoch", "The router's epoch.");
  prometheus::Gauge& table_gauge =
      GetGauge("lockstep_router_table_number", "The number of the router's routing table.");
  uint64_t refused_count = 0;
  HeadroomSampler headroom_sampler;
  while (!stop_token.stop_requested()) {
    if (member.IsInitialized()) routes_source.FollowEmptyTable();
    const RoutesSource::Snapshot snapshot = routes_source.GetSnapshot();
    const change_log::FollowerStatusPointer log = shared_pins_.GetLogStatus();
    const uint64_t headroom_bytes = headroom_sampler.SampleBytes(Clock::now());
    const absl::MutexLock lock(&mutex_);
    const uint64_t earlier_count = std::exchange(refused_count, GetRefusedRequestCount());
    builder_.AddRefusals(refused_count - earlier_count);
    if (snapshot.routes != nullptr) {
      const internal::RoutingTable& table = *snapshot.routes->table;
      internal::RouterReport report = identity;
      report.MergeFrom(builder_.BuildReport(table, log->MakeReport(), Clock::now()));
      report.set_stopping(is_stopping_);
      report.set_memory_headroom_bytes(headroom_bytes);
      member.PublishReport(cluster::kRouterKeyPrefix, report.SerializeAsString());
      epoch_gauge.Set(table.epoch());
      table_gauge.Set(table.number());
    }
    changed_.WaitUntil(mutex_, stop_token, Clock::now() + kPollInterval,
                       [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
                         return std::exchange(has_changed_, false);
                       });
  }
}

}  // namespace lockstep::router
