#include "cluster/etcd/coordinator.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 100ms;

}  // namespace

Backoff Coordinator::MakeBackoff() { return {2s, 16s}; }

Duration Coordinator::ChooseRetryDelay(Backoff& backoff) const {
  return kMinRetryDelay +
         DrawDelay(GetScheduler(), std::min(backoff.TakeDelay(), 2 * spread_period_.load()));
}

Duration DrawDelay(TaskScheduler& scheduler, Duration bound) {
  if (bound <= Duration::zero()) return {};
  return Duration(scheduler.DrawRandomBits() % bound.count());
}

}  // namespace lockstep::cluster
