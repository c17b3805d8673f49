#include "client/attempt_policy.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace lockstep::client {
namespace {

constexpr double kMaxBudget = 100;
constexpr Duration kInitialHedgeDelay = std::chrono::milliseconds(20);
constexpr Duration kProbeInterval = std::chrono::milliseconds(100);
// A router's estimate rises faster than it falls, so a long tail counts for more than its mean.
constexpr double kRisingSmoothing = 1.0 / 8;
constexpr double kFallingSmoothing = 1.0 / 16;
constexpr double kMeanSmoothing = 1.0 / 32;
// Without new samples an estimate returns to the mean, so that a slow router is tried again. A
// host that stalls does so for seconds. See journal/noisy-hosts.md.
constexpr double kEstimateHalfLifeSeconds = 1;
// When all queues grow, the mean follows sooner than the quantile does, and hedges would only
// lengthen them. The hedge delay is therefore at least this multiple of the mean.
constexpr double kMinDelayPerMeanLatency = 2;

}  // namespace

bool IsTransient(absl::StatusCode code) {
  // gRPC reports a connection that breaks during a call with any of the first four codes. A
  // router that is cut off from the cluster refuses new spaces and new items with the last two.
  return code == absl::StatusCode::kUnavailable || code == absl::StatusCode::kCancelled ||
         code == absl::StatusCode::kInternal || code == absl::StatusCode::kUnknown ||
         code == absl::StatusCode::kResourceExhausted ||
         code == absl::StatusCode::kFailedPrecondition || code == absl::StatusCode::kNotFound;
}

int GetErrorRank(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kOk:
      return 0;
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kNotFound:
      return 2;
    case absl::StatusCode::kResourceExhausted:
      return 3;
    default:
      return 1;
  }
}

AttemptPolicy::AttemptPolicy(size_t router_count, const HedgingOptions& options)
    : options_(options),
      routers_(router_count),
      budget_(kMaxBudget),
      hedge_delay_seconds_(
          ToSeconds(std::clamp(kInitialHedgeDelay, options.min_delay, options.max_delay))) {}

size_t AttemptPolicy::ChooseFirstRouter(TimePoint now, size_t call_count) {
  budget_ = std::min(kMaxBudget, budget_ + options_.budget_ratio * static_cast<double>(call_count));
  const size_t router = *FindBestRouter({}, now);
  // Continuing after the chosen router keeps the one after an avoided router from taking its turns.
  rotation_ = router + 1;
  return router;
}

std::optional<size_t> AttemptPolicy::ChooseProbeRouter(size_t first_router, TimePoint now) const {
  for (size_t index = 0; index < routers_.size(); ++index) {
    const Router& router = routers_[index];
    if (index != first_router && IsSuspect(router, now) && router.outstanding_count == 0 &&
        now - router.last_attempt_time >= kProbeInterval) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<size_t> AttemptPolicy::ChooseHedgeRouter(std::span<const size_t> used_routers,
                                                       TimePoint now) {
  const std::optional<size_t> router = FindBestRouter(used_routers, now);
  if (!options_.enabled || !router) return std::nullopt;
  // Leaving a silent router for a responsive one is failover, which the budget must not limit.
  const bool is_failover = !IsSuspect(routers_[*router], now) &&
                           std::ranges::all_of(used_routers, [&](size_t used_router) {
                             return IsSuspect(routers_[used_router], now);
                           });
  if (!is_failover && !ConsumeBudget()) return std::nullopt;
  return router;
}

std::optional<size_t> AttemptPolicy::ChooseRetryRouter(std::span<const size_t> used_routers,
                                                       absl::StatusCode code, TimePoint now) {
  const std::optional<size_t> router = FindBestRouter(used_routers, now);
  if (!router || !IsTransient(code)) return std::nullopt;
  if (code == absl::StatusCode::kResourceExhausted && !ConsumeBudget()) return std::nullopt;
  return router;
}

void AttemptPolicy::RecordAttemptStart(size_t router_index, TimePoint now) {
  Router& router = routers_[router_index];
  ++router.outstanding_count;
  router.last_attempt_time = now;
  if (!router.silent_since) router.silent_since = now;
}

void AttemptPolicy::RecordAttemptResult(size_t router_index, absl::StatusCode code,
                                        Duration latency, TimePoint now) {
  Router& router = routers_[router_index];
  --router.outstanding_count;
  const bool has_reply =
      code != absl::StatusCode::kCancelled && code != absl::StatusCode::kDeadlineExceeded;
  const double estimate = EstimateLatency(router, now);
  // The age of an attempt without an answer is only a lower bound of the router's latency.
  if (const double sample = ToSeconds(latency);
      sample > estimate || code == absl::StatusCode::kOk) {
    router.latency_seconds =
        std::lerp(estimate, sample, sample > estimate ? kRisingSmoothing : kFallingSmoothing);
    router.sample_time = now;
    mean_latency_seconds_ = std::lerp(mean_latency_seconds_, sample, kMeanSmoothing);
  }
  if (!has_reply) return;
  router.unavailable = code == absl::StatusCode::kUnavailable;
  router.silent_since = router.outstanding_count > 0 ? std::optional(now) : std::nullopt;
}

Duration AttemptPolicy::GetHedgeDelay() const {
  const double seconds =
      std::max(hedge_delay_seconds_, kMinDelayPerMeanLatency * mean_latency_seconds_);
  return std::min(FromSeconds(seconds), options_.max_delay);
}

double AttemptPolicy::EstimateLatency(const Router& router, TimePoint now) const {
  if (router.latency_seconds == 0) return mean_latency_seconds_;
  const double age_seconds = ToSeconds(now - router.sample_time);
  return std::lerp(mean_latency_seconds_, router.latency_seconds,
                   std::exp2(-age_seconds / kEstimateHalfLifeSeconds));
}

bool AttemptPolicy::IsStalled(const Router& router, TimePoint now) const {
  return router.silent_since && now - *router.silent_since >= GetHedgeDelay();
}

bool AttemptPolicy::IsSuspect(const Router& router, TimePoint now) const {
  return router.unavailable || IsStalled(router, now);
}

std::optional<size_t> AttemptPolicy::FindBestRouter(std::span<const size_t> used_routers,
                                                    TimePoint now) const {
  // Outstanding calls grow with the latency too, so its full weight would leave routers idle.
  const auto get_cost = [&](size_t index) {
    const Router& router = routers_[index];
    return std::tuple(router.unavailable, IsStalled(router, now),
                      (router.outstanding_count + 1) * std::sqrt(EstimateLatency(router, now)));
  };
  std::optional<size_t> best;
  for (size_t offset = 0; offset < routers_.size(); ++offset) {
    const size_t router = (rotation_ + offset) % routers_.size();
    if (std::ranges::find(used_routers, router) != used_routers.end()) continue;
    if (!best || get_cost(router) < get_cost(*best)) best = router;
  }
  return best;
}

bool AttemptPolicy::ConsumeBudget() {
  if (budget_ < 1) return false;
  budget_ -= 1;
  return true;
}

// Stochastic approximation of a quantile: the steps up and down cancel when the fraction of
// latencies above the delay is 1 - delay_quantile. Early steps are larger, to leave the initial
// value quickly.
void AttemptPolicy::RecordCallLatency(Duration latency) {
  const double step = std::max(0.02, 1 / std::sqrt(static_cast<double>(++sample_count_)));
  const double direction = ToSeconds(latency) > hedge_delay_seconds_ ? 1 : 0;
  hedge_delay_seconds_ *= 1 + step * (direction - (1 - options_.delay_quantile));
  hedge_delay_seconds_ = std::clamp(hedge_delay_seconds_, ToSeconds(options_.min_delay),
                                    ToSeconds(options_.max_delay));
}

}  // namespace lockstep::client
