#include "tools/bench/change_stream.h"

#include <algorithm>
#include <cmath>

#include "common/process.h"

namespace lockstep::bench {
namespace {

constexpr Duration kMinRequestInterval = std::chrono::milliseconds(20);
// A producer that is behind its schedule catches up in requests of this size.
constexpr uint64_t kMaxRequestChangeCount = 5000;

}  // namespace

ChangeStream::ChangeStream(StreamOptions options, const client::WriteClientOptions& client,
                           const SpaceSources& sources, uint64_t seed, TimePoint start_time,
                           Duration duration, const std::stop_token& stop_token)
    : options_(std::move(options)),
      client_options_(client),
      sources_(sources),
      seed_(seed),
      start_time_(start_time),
      duration_(duration) {
  for (uint32_t index = 0; index < options_.producer_count; ++index) {
    producers_.emplace_back([this, index, stop_token] { RunProducer(index, stop_token); });
  }
}

void ChangeStream::RunProducer(uint32_t index, const std::stop_token& stop_token) {
  client::WriteClient client(client_options_);
  ChangeGenerator generator(sources_, options_.price_attribute, seed_, index,
                            options_.producer_count);
  const double rate = options_.changes_per_second / options_.producer_count;
  const double phase = static_cast<double>(index) / options_.producer_count;
  uint64_t sent_count = 0;
  for (TimePoint time = start_time_; SleepFor(time - Clock::now(), stop_token);) {
    time = Clock::now() + kMinRequestInterval;
    const Duration elapsed = std::min(Clock::now() - start_time_, duration_);
    const auto due_count = std::min(static_cast<uint64_t>(rate * ToSeconds(elapsed) + phase),
                                    sent_count + kMaxRequestChangeCount);
    v1::WriteRequest request;
    std::vector<VectorEvent> events;
    for (; sent_count < due_count; ++sent_count) {
      if (const absl::Status status = generator.AddChange(request, events); !status.ok()) {
        const absl::MutexLock lock(&mutex_);
        ++result_.failed_change_count;
        result_.first_error = status.ToString();
        return;
      }
    }
    if (!request.changes().empty()) SendChanges(std::move(request), std::move(events), client);
    if (elapsed == duration_) return;
  }
}

void ChangeStream::SendChanges(v1::WriteRequest request, std::vector<VectorEvent> events,
                               client::WriteClient& client) {
  request.mutable_probes()->Add(options_.probes.begin(), options_.probes.end());
  request.set_all_or_nothing(true);
  const uint64_t change_count = request.changes_size();
  const uint64_t retry_count = client.GetRetryCount();
  absl::ReleasableMutexLock start_lock(&mutex_);
  const uint64_t first_position =
      acknowledgement_times_.empty() ? 0 : acknowledgement_times_.rbegin()->first + 1;
  start_lock.Release();
  const TimePoint send_time = Clock::now();
  const absl::StatusOr<v1::WriteResponse> response = client.Write(std::move(request));
  const TimePoint now = Clock::now();
  const bool was_repeated = client.GetRetryCount() != retry_count;
  const absl::MutexLock lock(&mutex_);
  if (!response.ok()) {
    result_.failed_change_count += change_count;
    if (result_.first_error.empty()) result_.first_error = response.status().ToString();
    if (was_repeated || absl::IsUnavailable(response.status())) {
      unknown_ranges_.push_back({.start = first_position});
    }
    return;
  }
  const uint64_t position = response->log_position();
  if (was_repeated) unknown_ranges_.push_back({first_position, position});
  result_.acknowledged_change_count += change_count;
  result_.acknowledgement_latency.AddLatency(now - send_time);
  const auto later = acknowledgement_times_.lower_bound(position);
  if (later == acknowledgement_times_.end()) acknowledgement_times_.emplace(position, now);
  for (VectorEvent& event : events) event.log_position = position;
  events_.insert(events_.end(), events.begin(), events.end());
}

Duration ChangeStream::GetStaleness(uint64_t log_position, TimePoint now) const {
  const absl::MutexLock lock(&mutex_);
  const auto missing = acknowledgement_times_.upper_bound(log_position);
  if (missing == acknowledgement_times_.end()) return {};
  return std::max(now - missing->second, Duration());
}

StreamResult ChangeStream::FinishStream() {
  producers_.clear();
  const absl::MutexLock lock(&mutex_);
  return result_;
}

std::vector<VectorEvent> ChangeStream::ListEvents() const {
  const absl::MutexLock lock(&mutex_);
  return events_;
}

bool ChangeStream::IsKnownPosition(uint64_t log_position) const {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::none_of(unknown_ranges_, [&](const PositionRange& range) {
    return range.ContainsPosition(log_position);
  });
}

}  // namespace lockstep::bench
